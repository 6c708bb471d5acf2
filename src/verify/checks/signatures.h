// Minimality: the subblocks of each split of round r have equal signatures of round r - 1, and distinct ones
// of round r. The signature of round r is the label, block_{r-1} of each target, and result_r.
#pragma once

#include "rows/packed_rows.h"
#include "verify/kernels/ancestry.h"
#include "verify/kernels/distinct_keys.h"
#include "verify/kernels/splits.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Some subblocks of the states of one output piece.
struct SignaturePiece {
  StateId first_state;
  const PackedRows& rows;
  bool has_births;            ///< Whether it has the subblock in which each state is born.
  Buffer<SplitCount> splits;  ///< Ascending. It has the subblocks of their parents.
};

/// Returns the ancestors that add_signatures needs for `pieces`. Thread-safe, and not collective.
ForestSelection select_ancestors(const Ancestry& ancestry, std::span<const SignaturePiece> pieces);

/// Adds the signatures of all subblocks of `pieces` to the totals and to `keys`, and checks the equations of
/// each state up to its last subblock. Not collective.
void add_signatures(const Context& context, std::span<const SignaturePiece> pieces,
                    const ForestSelection& selection, DistinctKeys& keys);

/// Collective. `totals` are those of all ranks, after all pieces.
void check_signatures(const Context& context, const Totals& totals, DistinctKeys& keys);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
