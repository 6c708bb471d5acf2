// The form of the transitions that sweeps read without decoding.
//
// A row is an earlier row of its chunk, its *reference*, with *patches*. A patch has a target and a
// *removal*: a set of symbols, and the one target that the reference has on all of them. So a linear function
// of a row's targets costs one term per patch:
//
//   sum(row) = sum(reference) + weight(symbols) * (value(target) - value(removed target)) + ...
#pragma once

#include "base/serialization.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// An index into an array with an element for each state of a rank, by LocalIndex, and then for each ghost.
using Slot = std::uint32_t;

/// Say how a patch changes the set of distinct targets, if the patches of a row are applied in order.
enum PatchFlag : std::uint8_t { kAddsTarget = 1, kDropsTarget = 2 };

/// In a loop that is at `slots[index]`, prefetches the element of `values` that it will need soon.
inline void prefetch_element(const auto* values, std::span<const Slot> slots, std::size_t index) {
  constexpr std::size_t kDistance = 48;
  __builtin_prefetch(values + slots[std::min(index + kDistance, slots.size() - 1)]);
}

/// Consecutive rows of one chunk, as a view of their bytes.
struct DeltaRows {
  static constexpr unsigned kFlagBits = 2;
  static constexpr unsigned kFlagsPerByte = 8 / kFlagBits;

  /// Requires the result of serialize_rows, at the alignment of a Buffer.
  static DeltaRows view_bytes(ByteSpan bytes);
  Bytes serialize_rows() const;

  const SymbolSet& get_symbols(std::size_t patch) const { return sets[removed_sets[removals[patch]]]; }
  Slot get_removed_target(std::size_t patch) const { return removed_targets[removals[patch]]; }
  bool has_flag(std::size_t patch, PatchFlag flag) const {
    return (flags[patch / kFlagsPerByte] >> patch % kFlagsPerByte * kFlagBits & flag) != 0;
  }

  std::uint32_t first_row = 0;  ///< Within the chunk.
  /// By row: 1 + the offset of the reference in the chunk, or 0 for the *base row*. That has slot 0 on every
  /// symbol, but no distinct target.
  std::span<const std::uint16_t> references;
  std::span<const std::uint16_t> patch_counts;  ///< By row.
  std::span<const Slot> targets;                ///< By patch.
  std::span<const std::uint16_t> removals;      ///< By patch.
  std::span<const std::uint8_t> flags;          ///< By patch.
  std::span<const Slot> removed_targets;        ///< By removal.
  std::span<const std::uint16_t> removed_sets;  ///< By removal.
  std::span<const SymbolSet> sets;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
