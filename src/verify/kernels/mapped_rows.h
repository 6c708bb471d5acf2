#pragma once

#include "rows/packed_rows.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// A piece of the input under the state map.
struct MappedPiece {
  const PackedRows& rows;
  std::span<const StateId> output_states;  ///< One per row.
  std::span<const StateId> patch_targets;  ///< The output state of each patch target.
};

/// The rows of the output states whose representatives are in one chunk. May be empty.
struct OutputPiece {
  Chunk range;
  std::shared_ptr<const PackedRows> packed;  ///< Meaningless if `range` is empty.
  Buffer<StateId> table;                     ///< The result of expand_table.

  const StateId* get_row(StateId state) const {
    return &table[(state - range.first_state) * (std::size_t{1} + packed->symbol_count)];
  }
};

/// A row that must equal the row of `output_state`.
struct MemberRow {
  StateId output_state;
  const StateId* words;  ///< The label, then the output state of each target.
};

/// Expands those input rows that have to be compared with their output rows target by target.
///
/// The others are *implied*: such a row has the label and the mapped patches of its output row, and its
/// reference maps to the reference of its output row. By induction over the rows, an implied row equals its
/// output row if all expanded rows equal theirs.
class MappedRows {
 public:
  /// Returns the mapped rows that are not implied, in order. The result is valid until the next call.
  std::span<const MemberRow> expand_rows(const MappedPiece& input, const OutputPiece& output);

 private:
  void select_expanded_rows(const MappedPiece& input, const OutputPiece& output);
  bool have_equal_patches(const MappedPiece& input, const OutputPiece& output, std::size_t first_row,
                          std::size_t end_row) const;

  Buffer<SymbolSet> input_sets_;
  Buffer<SymbolSet> output_sets_;
  std::uint16_t last_common_symbol_ = 0;  ///< The two lists of sets agree up to this index.
  Buffer<std::uint32_t> expanded_rows_;
  Buffer<StateId> table_;  ///< The words of `expanded_rows_`.
  Buffer<MemberRow> members_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
