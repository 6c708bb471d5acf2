#pragma once

#include "automaton/packed_rows.h"
#include "verify/ancestry.h"
#include "verify/splits.h"

namespace dfamin::verify {

/// Linear hashes of the row of one part of a split of round r.
struct SignatureHashes {
  Uint128 common = 0;  ///< Of the label and the blocks of the targets after round r - 2; 0 in round 0.
  /// Of the targets' ancestors that were born in round r - 1; of the label in round 0.
  Uint128 distinguishing = 0;
};

/// Hashes a vector of 32-bit values as its scalar product with random weights, modulo 2^128. Two different
/// vectors collide with a probability of at most 2^-97.
class SignatureHasher {
 public:
  SignatureHasher(std::uint64_t seed, std::uint32_t symbol_count);

  /// Returns the hashes of the parts [offsets.front(), offsets.back()), where row i has the parts
  /// [offsets[i], offsets[i + 1]). `targets` has the patch targets of `rows`. The result is valid until the
  /// next call.
  std::span<const SignatureHashes> hash_parts(const PackedRows& rows, const AncestorForest& targets,
                                              std::span<const std::size_t> offsets,
                                              std::span<const SplitPart> parts);

 private:
  Buffer<Uint128> weights_;  ///< One per symbol, and one for the label.
  DenseRows node_rows_;
  Buffer<SignatureHashes> hashes_;
};

}  // namespace dfamin::verify
