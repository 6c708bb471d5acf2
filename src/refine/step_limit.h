// Bounds the collective loops that end only if the exchanged records are intact.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

#include "base/errors.h"

namespace dfamin {

/// Ample for a loop in which paths of up to 2^40 states double their lengths in every second step.
constexpr std::uint64_t kMaxDoublingStepCount = 256;

/// Fails the attempt if `step_count` exceeds `max_step_count`. Both must be equal on all ranks.
inline void check_step_count(std::string_view loop_name, std::uint64_t step_count,
                             std::uint64_t max_step_count) {
  if (step_count <= max_step_count) return;
  throw VerificationError(
      fmt::format("corrupt computation: {} has not ended after {} steps", loop_name, max_step_count));
}

}  // namespace dfamin
