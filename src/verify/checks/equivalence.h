// Equivalence: for each mapped state s and symbol a, label(s) = label(m(s)) and m(next(s, a)) = next(m(s),
// a).
#pragma once

#include "verify/kernels/member_rows.h"
#include "verify/kernels/row_sweep.h"

namespace dfamin::verify {

class EquivalenceCheck {
 public:
  /// Collective.
  EquivalenceCheck(const Context& context, std::span<const StateId> state_map, OutputReader& output);

  /// `mapped_targets` has the output state of each patch target. Pieces must ascend.
  void check_piece(const RowPiece& piece, std::span<const StateId> mapped_targets);

  /// Collective. Completes the checks of all states below `end_state`.
  void finish_range(StateId end_state);

  /// Returns the memory that the rows of `piece` occupy until finish_range.
  std::size_t estimate_bytes(const RowPiece& piece) const;

 private:
  const OutputPiece& read_output_rows(StateId end_state);

  const Context& context_;
  std::span<const StateId> state_map_;
  OutputReader& output_;
  MappedRows mapped_rows_;
  MemberTable member_table_;
  Buffer<MemberRow> distant_members_;
};

}  // namespace dfamin::verify
