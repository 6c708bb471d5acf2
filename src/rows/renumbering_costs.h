// The terms of is_renumbering_profitable. The unit is the refinement's cost of one patch. See
// journal/renumbering-on-sweeps.md.
#pragma once

namespace dfamin {

/// The gain of sorting an automaton is measured on one in this many of its rows.
inline constexpr unsigned kSampleSpacing = 64;

inline constexpr double kLineCost = 2;
inline constexpr double kRenumberingCostPerRow = 8;
inline constexpr double kSortedPatchCost = 1.25;

/// Compressed rule sets take under 10 bytes a row in their own numbering, and over 20 in a scattered one.
inline constexpr unsigned kMinScatteredRowBytes = 16;

}  // namespace dfamin
