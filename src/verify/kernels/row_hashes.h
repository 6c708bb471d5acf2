// Sums over the rows of a piece. That of a row is the sum of its reference plus one term for each patch.
#pragma once

#include "rows/row_digest.h"
#include "verify/kernels/linear_hash.h"
#include "verify/kernels/row_walk.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Sets each row's element of `hashes` to the hash of its label and its targets, with `patch_states` in place
/// of the patch targets.
void hash_rows(const RowWalk& walk, std::span<const StateId> patch_states, const LinearHasher& hasher,
               std::span<LinearHash> hashes);

/// Like hash_rows. Also returns the transition checksum of the rows, with their own targets, as those of
/// `states`.
std::uint64_t hash_and_checksum_rows(const RowWalk& walk, std::span<const StateId> states,
                                     std::span<const StateId> patch_states, const LinearHasher& hasher,
                                     std::span<LinearHash> hashes);

/// Returns the digest of the rows, as those of `states` in an automaton of `shape`.
std::uint64_t digest_piece(const RowWalk& walk, const Shape& shape, std::span<const StateId> states,
                           DigestFormula formula);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
