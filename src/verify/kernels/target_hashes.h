#pragma once

#include <absl/functional/function_ref.h>

#include "verify/kernels/hash_coefficients.h"
#include "verify/kernels/splits.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct SignaturePiece {
  const PackedRows& rows;
  AncestorForest targets;  ///< Has the patch targets of `rows`.
  const SubblockList& subblocks;
};

struct HashedSubblock {
  std::size_t index;  ///< In SubblockList::list.
  TargetHashes hashes;
};

/// Receives every subblock once, a few at a time, in any order.
using HashConsumer = absl::FunctionRef<void(std::span<const HashedSubblock>)>;

/// Returns a birth for each row, such that TargetHasher needs no parent of a target of its patches with that
/// birth or a lower one. It is kNoBirthLimit if TargetHasher does not need those targets at all.
Buffer<Birth> find_birth_limits(const PackedRows& rows, const SubblockList& subblocks);

/// Computes TargetHashes. They depend on neither the coding of the rows nor the processor's vector width.
/// Before round 0 every target is in the root block, so the hashes of round 0 are zero and cost no work.
class TargetHasher {
 public:
  /// A piece with more edges per row than this is faster to hash in its dense form.
  static constexpr std::size_t kMaxMeanEdgeCount = 8;

  TargetHasher(std::uint64_t seed, std::uint32_t symbol_count) : coefficients_(seed, symbol_count) {}

  void hash_subblocks(const SignaturePiece& piece, HashConsumer consume,
                      std::size_t max_mean_edge_count = kMaxMeanEdgeCount);

 private:
  // Both omit the subblocks of round 0.
  void hash_edges(const SignaturePiece& piece, HashConsumer consume);
  void hash_dense_rows(const SignaturePiece& piece, HashConsumer consume);

  HashCoefficients coefficients_;
  RowEdges edges_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
