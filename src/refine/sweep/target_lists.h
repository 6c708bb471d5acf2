// Lists the distinct targets of delta rows. Most rows have few patches and few selected targets, so no branch
// depends on their number, unless it exceeds a vector.
#pragma once

#include "refine/sweep/delta_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A list of slots for each row of a chunk.
struct RowTargets {
  std::span<const Slot> get_targets(std::size_t row) const {
    return {slots.data() + offsets[row], slots.data() + offsets[row + 1]};
  }

  Buffer<std::uint32_t> offsets;  ///< By row, and then the size of `slots`.
  Buffer<Slot> slots;
  Buffer<std::uint16_t> rows;  ///< The row of each of `slots`.
};

/// Reuses its memory from part to part.
struct TargetLister {
  /// Appends the lists of `part` to `lists`, which restart with the first part of a chunk. If `is_row_listed`
  /// is empty, they have the selected targets. Otherwise they have all targets of the rows with that flag,
  /// none of which may refer to a row without it.
  void list_part(const DeltaRows& part, std::uint32_t symbol_count, std::span<const bool> is_row_listed);

  Buffer<bool> is_target_selected;   ///< By patch of the next part.
  Buffer<bool> is_removal_selected;  ///< By removal of the next part.
  RowTargets lists;

  Buffer<Slot> added_slots;
  Buffer<Slot> dropped_slots;
  Buffer<std::uint64_t> change_counts;  ///< By patch: the pair of the added and the dropped slots before it.
};

/// Sets `patch_rows` to the row of each patch of `part`, within its chunk.
void list_patch_rows(const DeltaRows& part, Buffer<std::uint16_t>& patch_rows);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
