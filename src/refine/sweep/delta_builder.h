#pragma once

#include <absl/functional/function_ref.h>

#include "refine/sweep/delta_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Turns pieces into delta rows: it splits each patch by the targets that it replaces.
class DeltaBuilder {
 public:
  using PartVisitor = absl::FunctionRef<void(const DeltaRows&)>;

  /// The memory that pieces reuse.
  struct Buffers {
    Buffer<SymbolSet> packed_sets;     ///< Of list_symbol_sets.
    Buffer<std::uint16_t> last_users;  ///< By row: the last row that refers to it, or itself.
    Buffer<std::uint16_t> row_frames;  ///< By row: the index of its expanded targets in `frames`.
    Buffer<std::uint16_t> free_frames;
    Buffer<Slot> frames;
    // The columns of the current part, with a byte for the flags of each patch.
    Buffer<std::uint16_t> references, patch_counts, removals, removed_sets;
    Buffer<Slot> targets, removed_targets;
    Buffer<std::uint8_t> flags;
    Buffer<SymbolSet> sets;
    /// Direct-mapped caches of indexes. A collision only repeats a removal or a set.
    Buffer<std::uint16_t> removal_cache, set_cache;
  };

  /// Calls `visit` with the parts of `rows`, which start at `first_row` of their chunk. `slots` replaces
  /// their `patch_targets`.
  void convert_piece(const PackedRows& rows, std::span<const Slot> slots, std::uint32_t first_row,
                     PartVisitor visit);

 private:
  Buffers buffers_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
