#pragma once

#include <cstdint>
#include <string_view>

namespace dfamin {

enum class Phase : std::uint32_t { kLoad, kReachability, kIndex, kRounds, kOutput, kVerification, kDone };

/// Returns "load", "reachability", "index", "rounds", "output", "verification" or "done".
std::string_view get_phase_name(Phase phase);

}  // namespace dfamin
