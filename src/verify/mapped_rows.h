#pragma once

#include "automaton/packed_rows.h"

namespace dfamin::verify {

/// A piece of the input under the state map.
struct MappedPiece {
  const PackedRows& rows;
  std::span<const StateId> output_states;  ///< One per row.
  std::span<const StateId> patch_targets;  ///< The output state of each patch target.
};

/// The rows of the output states whose representatives are in one chunk. May be empty.
struct OutputPiece {
  StateId first_state = 0;
  PackedRows packed;
  Buffer<std::uint32_t> table;  ///< The result of unpack_table.

  Label get_label(StateId state) const { return packed.labels[state - first_state]; }
  std::span<const StateId> get_targets(StateId state) const {
    return {&table[(state - first_state) * (std::size_t{1} + packed.symbol_count) + 1], packed.symbol_count};
  }
};

/// Expands those input rows that have to be compared with their output rows target by target.
///
/// The others are *implied*: such a row has the label and the mapped patches of its output row, and its
/// reference maps to the reference of its output row. By induction over the rows, an implied row equals its
/// output row if all expanded rows equal theirs.
class MappedRows {
 public:
  void expand_rows(const MappedPiece& input, const OutputPiece& output);

  /// The rows that are not implied, in order, with mapped targets.
  const DenseRows& get_rows() const { return rows_; }
  std::span<const StateId> get_output_states() const { return output_states_; }

 private:
  void select_expanded_rows(const MappedPiece& input, const OutputPiece& output);
  bool have_equal_patches(const MappedPiece& input, const OutputPiece& output, std::size_t first_row,
                          std::size_t end_row) const;

  Buffer<SymbolSet> input_sets_;
  Buffer<SymbolSet> output_sets_;
  std::uint16_t last_common_symbol_ = 0;  ///< The two lists of sets agree up to this index.
  Buffer<std::uint32_t> expanded_rows_;   ///< The input row of each of `rows_`.
  Buffer<StateId> output_states_;
  DenseRows rows_;
};

}  // namespace dfamin::verify
