#pragma once

#include <absl/functional/function_ref.h>

#include "verify/splits.h"
#include "verify/symbol_weights.h"

namespace dfamin::verify {

/// The input of TargetHasher.
struct SignaturePiece {
  const PackedRows& rows;
  AncestorForest targets;  ///< Has the patch targets of `rows`.
  const PieceParts& parts;
};

struct HashedPart {
  std::size_t index;  ///< In PieceParts::list.
  TargetHashes hashes;
};

/// Receives every part once, a few at a time, in any order.
using HashConsumer = absl::FunctionRef<void(std::span<const HashedPart>)>;

/// Hashes with vector operations on whole rows, which suits rows with many edges.
void hash_dense_rows(const SignaturePiece& piece, SymbolWeights& weights, HashConsumer consume);

}  // namespace dfamin::verify
