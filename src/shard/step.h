#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace dfamin {

/// A position within a phase, for display only. It is valid until the next step, round or phase.
struct Step {
  std::string_view name;
  std::uint64_t done_count = 0;
  std::uint64_t total_count = 0;  ///< 0 if the length of the step is unknown.
  /// The sweeps over the rows that follow this one until the job ends. Unknown until the rounds are over.
  std::optional<std::uint32_t> later_sweep_count;
};

}  // namespace dfamin
