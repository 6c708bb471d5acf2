// What the signatures read of the targets of a row, which are given as NodeHandles.
#pragma once

#include "verify/kernels/ancestor_forest.h"
#include "verify/kernels/linear_hash.h"
#include "verify/kernels/row_walk.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// For a split of round r, the hashes of the blocks of a row's targets.
struct BlockHashes {
  LinearHash earlier;  ///< After round r - 2.
  LinearHash later;    ///< After round r - 1.
};

/// A row of a window, and the round of a split.
struct BlockQuery {
  std::uint32_t row_index;
  std::uint32_t round;
};

/// The blocks of the last row that was hashed in some rounds. Each array is indexed by symbol.
struct BlockCache {
  Buffer<NodeHandle> targets;
  // For a cache of several rounds, those in which the blocks of each symbol are valid.
  Buffer<std::uint32_t> first_rounds;
  Buffer<std::uint32_t> round_spans;
  Buffer<StateId> earlier_blocks;
  Buffer<StateId> later_blocks;
  BlockHashes hashes;
  bool is_valid = false;            ///< Whether it has had a row.
  bool has_deferred_query = false;  ///< Its `targets` are then ahead of its blocks.
};

/// The simple model: for each symbol, walk up from the target until an ancestor is old enough. Successive
/// rows are similar, so only the symbols are walked for which a cache of the round has another answer.
class BlockHasher {
 public:
  static constexpr unsigned kExactRoundBits = 6;
  /// Each of these first rounds has its own cache, and each later power of two has four.
  static constexpr std::uint32_t kExactRoundCount = 1U << kExactRoundBits;

  /// A new target in the cache of an early round.
  struct Change {
    NodeHandle target;
    std::uint16_t symbol;
    std::uint16_t round;
  };

  struct DeferredQuery {
    std::uint32_t index;
    std::uint32_t end_change;
  };

  /// For the code of each instruction set.
  struct State {
    /// Invalidates references to other caches.
    BlockCache& get_cache(std::uint32_t round) {
      constexpr unsigned kLeadingBits = 3;
      const unsigned width = get_bit_width(round);
      const std::size_t index = round < kExactRoundCount
                                    ? round
                                    : kExactRoundCount +
                                          ((width - kExactRoundBits - 1) << (kLeadingBits - 1)) +
                                          (round >> (width - kLeadingBits)) - (1U << (kLeadingBits - 1));
      if (index >= caches.size() || caches[index].targets.empty()) create_cache(index);
      return caches[index];
    }

    void create_cache(std::size_t index);

    const AncestorForest& forest;
    const LinearHasher& hasher;
    std::vector<BlockCache> caches;
    Buffer<Change> changes;
    Buffer<DeferredQuery> deferred_queries;
    Buffer<BlockHashes> prefix_sums;  ///< Of what `changes` add to the hashes.
  };

  BlockHasher(const AncestorForest& forest, const LinearHasher& hasher) : state_{forest, hasher} {}

  /// Sets an element of `results` for each of `queries`. It is 0 for round 0, before which every target is in
  /// the root block.
  void hash_blocks(const RowWindow<NodeHandle>& window, std::span<const BlockQuery> queries,
                   Buffer<BlockHashes>& results);

 private:
  State state_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
