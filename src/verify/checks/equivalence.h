// Equivalence: for each mapped state s and symbol a, label(s) = label(m(s)) and m(next(s, a)) = next(m(s),
// a). Rows are compared by their LinearHash: directly for a member in the chunk of its representative, and as
// one multiset for the others, the *distant* members.
//
// Input: the checksum of the stored rows equals the one that was computed from the user's files.
#pragma once

#include "verify/checks/reachability.h"
#include "verify/kernels/row_walk.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Checks one input chunk.
class EquivalenceCheck {
 public:
  /// `member_counts` has the number of distant members of each output state whose representative is in the
  /// chunk, from `first_output_state` on.
  EquivalenceCheck(const Context& context, StateId first_output_state, std::span<const StateId> member_counts)
      : hasher_(context.progress.get_hasher()),
        sums_(context.progress.totals.input),
        first_output_state_(first_output_state),
        member_counts_(member_counts),
        output_hashes_(member_counts.size()) {}

  /// Gets the rows of those output states, if there are any, before the input pieces.
  void add_output_rows(const RowWalk& walk);

  /// `mapped_targets` has the output state of each patch target.
  void check_piece(const InputPiece& piece, std::span<const StateId> mapped_targets);

  /// `totals` are those of all ranks, after all chunks.
  static void check_totals(const Context& context, const Totals& totals);

 private:
  void check_members(const InputPiece& piece, std::span<const LinearHash> hashes);

  const MultisetHasher& hasher_;
  InputSums& sums_;
  StateId first_output_state_;
  std::span<const StateId> member_counts_;
  Buffer<LinearHash> output_hashes_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
