// Sums over the rows of a piece. That of a row is the sum of its reference plus one term for each patch.
#pragma once

#include "verify/kernels/linear_hash.h"
#include "verify/kernels/row_walk.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Sets each row's element of `hashes` to the hash of its label and its targets, with `patch_states` in place
/// of the patch targets.
void hash_rows(const RowWalk& walk, std::span<const StateId> patch_states, const LinearHasher& hasher,
               std::span<LinearHash> hashes);

/// Like hash_rows. Also returns the transition checksum of the rows, with their own targets, as those of the
/// states from `first_state` on.
std::uint64_t hash_and_checksum_rows(const RowWalk& walk, StateId first_state,
                                     std::span<const StateId> patch_states, const LinearHasher& hasher,
                                     std::span<LinearHash> hashes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
