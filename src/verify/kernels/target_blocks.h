// What the signatures and the equations read of the targets of a row, which are given as NodeHandles.
// kRowPadding elements after those must be readable.
#pragma once

#include "verify/kernels/ancestor_forest.h"
#include "verify/kernels/linear_hash.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// For a split of round r, the hashes of the blocks of a row's targets.
struct BlockHashes {
  LinearHash earlier;  ///< After round r - 2.
  LinearHash later;    ///< After round r - 1.
};

/// The blocks of the last row that was hashed in some rounds. Each array is indexed by symbol.
struct BlockCache {
  Buffer<NodeHandle> targets;
  Buffer<std::uint32_t> first_rounds;  ///< The blocks are those of a split of this round,
  Buffer<std::uint32_t> round_spans;   ///< and of this many later ones.
  Buffer<StateId> earlier_blocks;
  Buffer<StateId> later_blocks;
  BlockHashes hashes;
};

/// The simple model: for each symbol, walk up from the target until an ancestor is old enough. Successive
/// rows are similar, so only the symbols are walked for which a cache of the round has another answer.
class BlockHasher {
 public:
  BlockHasher(const AncestorForest& forest, const LinearHasher& hasher, std::uint32_t symbol_count)
      : forest_(forest), hasher_(hasher), symbol_count_(symbol_count) {}

  /// Requires `round` >= 1. The result is valid until the next call.
  const BlockHashes& hash_blocks(const NodeHandle* targets, std::uint32_t round);

 private:
  const AncestorForest& forest_;
  const LinearHasher& hasher_;
  std::uint32_t symbol_count_;
  std::vector<BlockCache> caches_;
};

/// Sets `selected` to the `targets` with kHasDistance. Few are repeated.
void select_distance_targets(std::span<const NodeHandle> targets, Buffer<NodeHandle>& selected);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
