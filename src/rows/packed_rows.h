// Rows coded as differences from a similar earlier row, which is how the rows of compiled automata differ.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "rows/ids.h"
#include "rows/row_ops.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The symbols `first_symbol + i` for every bit i of `mask`. `first_symbol` is a multiple of 64.
struct SymbolSet {
  SymbolMask mask = 0;
  std::uint64_t first_symbol = 0;
};

/// Up to 32,768 rows. Row i is a copy of row `references[i]` with patches applied; a patch sets the target of
/// a set of symbols. `references[i] <= i`, and a row that refers to itself is defined by its patches alone.
/// The patches of a row are disjoint and not empty. So every patch target is a target of its row, and the
/// first row that has some target has it in a patch: work on targets needs to visit only the patches.
struct PackedRows {
  std::uint32_t symbol_count = 0;
  Buffer<Label> labels;
  Buffer<std::uint16_t> references;
  Buffer<std::uint32_t> patch_offsets;  ///< Row i has the patches [patch_offsets[i], patch_offsets[i + 1]).
  Buffer<StateId> patch_targets;
  /// A value v < `symbol_count` is the single symbol v. Any other is `symbol_sets[v - symbol_count]`.
  Buffer<std::uint16_t> patch_symbols;
  Buffer<SymbolSet> symbol_sets;

  std::size_t get_row_count() const { return labels.size(); }

  /// Whether `row` has one patch per symbol. The patches of such a row are in symbol order.
  bool is_literal(std::size_t row) const {
    return patch_offsets[row + 1] - patch_offsets[row] == symbol_count;
  }
};

/// The spare elements that RowUnpacker needs after a row.
inline constexpr std::size_t kRowPadding = 16;

/// Returns the rows in preorder of the forest in which a row's parent is its reference.
Buffer<std::uint16_t> list_rows_in_preorder(std::span<const std::uint16_t> references);

// The functions below overwrite their output parameter and reuse its memory.

/// Sets `sets[v]` to the symbols that the value v of PackedRows::patch_symbols stands for.
void list_symbol_sets(const PackedRows& rows, Buffer<SymbolSet>& sets);

/// `compress` is the form of encode_rows whose size is to be minimized.
void pack_rows(const DenseRows& rows, PackedRows& packed, bool compress = true);
/// Packs the rows at `indexes`, in that order.
void pack_rows(const DenseRows& rows, std::span<const RowOffset> indexes, PackedRows& packed,
               bool compress = true);

/// Expands `packed`, with `patch_values[i]` in place of `packed.patch_targets[i]`. This applies a function
/// to every target at the cost of one evaluation per patch.
void unpack_rows(const PackedRows& packed, std::span<const StateId> patch_values, DenseRows& rows);
/// Like unpack_rows, but appends to `rows`.
void append_unpacked_rows(const PackedRows& packed, std::span<const StateId> patch_values, DenseRows& rows);

inline void unpack_rows(const PackedRows& packed, DenseRows& rows) {
  unpack_rows(packed, packed.patch_targets, rows);
}

/// Expands `packed` to a table: each row is a label and `symbol_count` targets.
void unpack_table(const PackedRows& packed, Buffer<StateId>& table);

/// Calls `visit(row_states, table)` with batches of the rows of `packed`, in any order. Unlike a table of all
/// rows, they stay in the cache. `states` has an element for each row.
using BatchVisitor = absl::FunctionRef<void(std::span<const StateId> states, std::span<const StateId> table)>;
void unpack_batches(const PackedRows& packed, std::span<const StateId> states, BatchVisitor visit);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
