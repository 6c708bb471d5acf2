#include "api/phase.h"

#include <array>

namespace dfamin {

std::string_view get_phase_name(Phase phase) {
  constexpr std::array kNames = {"load", "reachability", "index", "rounds", "output", "verification", "done"};
  return kNames.at(static_cast<std::size_t>(phase));
}

}  // namespace dfamin
