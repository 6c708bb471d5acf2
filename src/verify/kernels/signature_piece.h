// What the signatures of a piece read of the certificate. docs/design/verification.md proves it sufficient.
#pragma once

#include "rows/packed_rows.h"
#include "verify/kernels/ancestry.h"
#include "verify/kernels/splits.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Some subblocks of the states of one output piece.
struct SignaturePiece {
  /// Whether it has the subblock in which each state is born.
  bool has_births() const { return !births.empty(); }

  /// It has a NodeHandle for each state, and then for each patch target.
  std::size_t get_handle_count() const { return rows.get_row_count() + rows.patch_targets.size(); }

  /// Checks that `births`, from which the ranges of its request follow, are those of `forest`.
  void check_births(const AncestorForest& forest, std::span<const NodeHandle> handles) const;

  StateId first_state;
  const PackedRows& rows;
  Buffer<Birth> births;       ///< By row, or empty.
  Buffer<SplitCount> splits;  ///< Ascending. It has the subblocks of their parents.
};

/// Returns the handles of all `pieces` that exist, in order. Thread-safe, and not collective.
ForestSelection select_ancestors(const Ancestry& ancestry,
                                 std::span<const std::optional<SignaturePiece>> pieces);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
