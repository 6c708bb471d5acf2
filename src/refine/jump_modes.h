#pragma once

#include <map>
#include <string>

#include "refine/options.h"

namespace dfamin {

/// By the names that users give them.
inline const std::map<std::string, JumpMode>& get_jump_modes() {
  static const std::map<std::string, JumpMode> kModes = {
      {"auto", JumpMode::kAutomatic}, {"off", JumpMode::kOff}, {"forced", JumpMode::kForced}};
  return kModes;
}

}  // namespace dfamin
