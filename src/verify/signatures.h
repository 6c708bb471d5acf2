#pragma once

#include <hwy/aligned_allocator.h>

#include <array>

#include "automaton/packed_rows.h"
#include "verify/ancestry.h"
#include "verify/splits.h"

namespace dfamin::verify {

/// Hashes of the targets of one part of a split of round r. Each word is an NH hash (Black et al., "UMAC")
/// with its own key, so it collides with a probability of at most 2^-32.
struct TargetHashes {
  std::array<std::uint64_t, 2> common;          ///< Of the targets' blocks after round r - 2.
  std::array<std::uint64_t, 3> distinguishing;  ///< Of the targets' blocks after round r - 1.
};

/// Sets each patch's element of `limits` to a birth such that TargetHasher, with the same arguments, needs
/// no parent of a node with that birth or a lower one.
void find_birth_limits(const PackedRows& rows, std::span<const std::size_t> offsets,
                       std::span<const SplitPart> parts, std::span<Birth> limits);

/// Computes TargetHashes. They depend on neither the coding of the rows nor the processor's vector width.
class TargetHasher {
 public:
  TargetHasher(std::uint64_t seed, std::uint32_t symbol_count);

  /// Returns the hashes of the parts [offsets.front(), offsets.back()), where row i has the parts
  /// [offsets[i], offsets[i + 1]). `targets` has the patch targets of `rows`. The result is valid until the
  /// next call.
  std::span<const TargetHashes> hash_parts(const PackedRows& rows, const AncestorForest& targets,
                                           std::span<const std::size_t> offsets,
                                           std::span<const SplitPart> parts);

 private:
  hwy::AlignedFreeUniquePtr<std::uint64_t[]> keys_;
  DenseRows node_rows_;
  Buffer<TargetHashes> hashes_;
};

}  // namespace dfamin::verify
