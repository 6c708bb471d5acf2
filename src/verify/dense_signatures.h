#pragma once

#include "verify/splits.h"
#include "verify/symbol_weights.h"

namespace dfamin::verify {

/// The input of TargetHasher.
struct SignaturePiece {
  const PackedRows& rows;
  AncestorForest targets;  ///< Has the patch targets of `rows`.
  const PieceParts& parts;
};

/// Sets the `hashes` of all parts with vector operations on whole rows, which suits rows with many edges.
void hash_dense_rows(const SignaturePiece& piece, SymbolWeights& weights, DenseRows& scratch,
                     std::span<TargetHashes> hashes);

}  // namespace dfamin::verify
