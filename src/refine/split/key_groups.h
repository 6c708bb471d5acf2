#pragma once

#include <vector>

#include "refine/split/block_table.h"
#include "refine/split/key_combiner.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The touched members of one block that have one fingerprint.
struct Subblock {
  BlockSortKey sort_key;
  StateCount weighted_size;
};

/// The subblocks of one block in one range of fingerprints. The sizes are weighted.
struct Tally {
  BlockSortKey sort_key;
  StateCount subblock_count;
  StateCount touched_size;
  StateCount largest_subblock_size;
};

/// What a rank keeps of the keys that it received in one exchange.
struct KeyGroups {
  /// Calls `visit(source, key_subblocks)` for each source rank.
  void for_each_source(auto visit) const {
    const std::uint32_t* first = key_subblocks.data();
    for (Rank source = 0; source < key_counts.size(); first += key_counts[source++])
      visit(source, std::span(first, key_counts[source]));
  }

  Buffer<std::uint32_t> key_counts;     ///< By source rank.
  Buffer<std::uint32_t> key_subblocks;  ///< For each key of the concatenated messages, its subblock.
  Buffer<Subblock> subblocks;           ///< Ascending by sort key, then by fingerprint.
  Buffer<Tally> tallies;                ///< One per block, ascending by sort key.
  Buffer<std::uint32_t> heavy_tallies;  ///< The indexes of the tallies of heavy blocks, ascending.
  std::size_t omitted_block_count = 0;  ///< See KeyGrouper::group_keys.
};

class KeyGrouper {
 public:
  /// `messages` are indexed by source rank. If `block_table` is not null, it has all light blocks of the
  /// keys, and most of those that provably stay as they are get no subblock: their keys refer to
  /// an index of their own, from `subblocks.size()` on.
  KeyGroups group_keys(std::vector<Buffer<Key>> messages, const BlockTable* block_table = nullptr);

 private:
  KeyGroups combine_and_find_subblocks(std::vector<Buffer<Key>> messages, const BlockTable* block_table);

  bool expects_equal_keys_ = true;
  KeyCombiner combiner_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
