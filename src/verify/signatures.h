#pragma once

#include "verify/dense_signatures.h"

namespace dfamin::verify {

/// Sets each patch's element of `limits` to a birth such that TargetHasher, with the same arguments, needs
/// no parent of a node with that birth or a lower one.
void find_birth_limits(const PackedRows& rows, const PieceParts& parts, std::span<Birth> limits);

/// Computes TargetHashes. They depend on neither the coding of the rows nor the processor's vector width.
class TargetHasher {
 public:
  /// A piece with more edges per row than this is faster to hash in its dense form.
  static constexpr std::size_t kMaxMeanEdgeCount = 8;

  TargetHasher(std::uint64_t seed, std::uint32_t symbol_count) : weights_(seed, symbol_count) {}

  void hash_parts(const SignaturePiece& piece, HashConsumer consume,
                  std::size_t max_mean_edge_count = kMaxMeanEdgeCount);

 private:
  void hash_edges(const SignaturePiece& piece, HashConsumer consume);

  SymbolWeights weights_;
  RowEdges edges_;
};

}  // namespace dfamin::verify
