#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace dfamin {

enum class JumpMode : std::uint32_t {
  kAutomatic,
  /// For measuring what jumps gain or cost (journal/jump-rounds.md). A deep input then takes one round per
  /// level, so this is never the default.
  kOff,
  /// Jumps often from round 1 on, however little that gains. For tests.
  kForced,
};

/// By the names that users give them.
inline const std::map<std::string, JumpMode>& get_jump_modes() {
  static const std::map<std::string, JumpMode> kModes = {
      {"auto", JumpMode::kAutomatic}, {"off", JumpMode::kOff}, {"forced", JumpMode::kForced}};
  return kModes;
}

}  // namespace dfamin
