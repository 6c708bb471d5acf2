// The terms of is_sorting_profitable. The unit is the refinement's cost of one patch. See
// journal/renumbering.md.
#pragma once

namespace dfamin {

inline constexpr double kLineCost = 2;
inline constexpr double kRenumberingCostPerRow = 4.5;
inline constexpr double kSortedPatchCost = 1.25;

}  // namespace dfamin
