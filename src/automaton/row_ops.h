// SIMD comparisons of up to 64 consecutive targets of a row, with run-time dispatch. Bit i of a mask stands
// for element i. No function reads past `count` elements.
#pragma once

#include <array>
#include <cstdint>

#include "automaton/types.h"

namespace dfamin {

using SymbolMask = std::uint64_t;
inline constexpr std::uint32_t kSymbolsPerMask = 64;

/// Returns the mask of the indexes below `count`.
constexpr SymbolMask get_full_mask(std::uint32_t count) {
  return count >= kSymbolsPerMask ? ~SymbolMask{0} : (SymbolMask{1} << count) - 1;
}

/// Returns the mask of the indexes at which `left` and `right` differ.
SymbolMask find_differences(const StateId* left, const StateId* right, std::uint32_t count);

/// Partitions `mask` into groups of indexes with equal `values`, in order of their lowest index. Writes one
/// mask per group to `groups`, which has room for 64, and returns the number of groups.
std::uint32_t group_equal_values(const StateId* values, std::uint32_t count, SymbolMask mask,
                                 SymbolMask* groups);

}  // namespace dfamin
