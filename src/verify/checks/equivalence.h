// Equivalence: for each mapped state s and symbol a, label(s) = label(m(s)) and m(next(s, a)) = next(m(s),
// a). A member in the chunk of its representative is compared exactly. The others, the *distant* members, are
// compared as one multiset, with a hash whose error bound docs/verification.md proves.
#pragma once

#include "verify/kernels/mapped_rows.h"
#include "verify/kernels/row_sweep.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

class EquivalenceCheck {
 public:
  /// Appends the digest of each output piece that it expands to `verified_pieces`.
  EquivalenceCheck(const Context& context, Buffer<VerifiedPiece>& verified_pieces);

  /// `mapped_targets` has the output state of each patch target. The pieces of a task must be consecutive.
  void check_piece(const RowPiece& piece, std::span<const StateId> mapped_targets);

  /// For an output piece whose members an earlier run has checked.
  void expand_output_piece(const TaskPiece& piece);

  /// `totals` are those of all ranks, after all pieces.
  static void check_distant_members(const Totals& totals);

 private:
  void begin_task(const PieceTask& task);

  Progress& progress_;
  Buffer<VerifiedPiece>& verified_pieces_;
  Shape output_shape_;
  DigestFormula digest_formula_;
  MultisetHasher hasher_;
  MappedRows mapped_rows_;
  OutputPiece output_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
