// The rule that decides whether to renumber. The unit is the refinement's cost of one patch. See
// journal/renumbering-on-sweeps.md.
#pragma once

#include <algorithm>

namespace dfamin {

/// The gain of sorting an automaton is measured on one in this many of its rows.
inline constexpr unsigned kSampleSpacing = 64;

inline constexpr double kLineCost = 2;
inline constexpr double kSortedPatchCost = 1.25;

/// Compressed rule sets take under 10 bytes a row in their own numbering, and over 20 in a scattered one.
inline constexpr unsigned kMinScatteredRowBytes = 16;

/// For each row. Narrow rows take less to sort, to send and to check.
constexpr double get_renumbering_cost(unsigned symbol_count) {
  return 5 + 3.0 * std::min(symbol_count, 64U) / 64;
}

/// Returns the work that sorting saves the refinement. The arguments and the result are for each row.
constexpr double compute_sorting_gain(double patch_count, double line_count, double sorted_patch_count) {
  return (1 - kSortedPatchCost * sorted_patch_count / patch_count) * (patch_count + kLineCost * line_count);
}

}  // namespace dfamin
