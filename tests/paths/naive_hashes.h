#pragma once

#include <gtest/gtest.h>

#include "automaton/certificate.h"
#include "refine/paths/links.h"

namespace dfamin {

/// The equation has one solution, so this checks a path hash completely.
inline std::uint64_t evaluate_hash_equation(std::uint64_t addend, std::uint64_t successor_value) {
  return static_cast<std::uint64_t>((addend + Uint128{kPathHashMultiplier} * successor_value) %
                                    kPathHashModulus);
}

/// Reach direct doubling, gathering, contraction in slices, withheld subscriptions, and the steps in place.
inline const std::vector<PathLimits> kTestedLimits{
    {.slice_size = 1U << 20, .max_doubled_count = 1U << 20},
    {.slice_size = 1U << 20, .max_doubled_count = 1U << 20, .max_gathered_count = 1U << 20},
    {.slice_size = 1500, .max_doubled_count = 1000, .max_gathered_count = 40, .max_forwarded_count = 1},
    {.slice_size = 1U << 20, .max_doubled_count = 1, .is_memory_short = true}};

}  // namespace dfamin
