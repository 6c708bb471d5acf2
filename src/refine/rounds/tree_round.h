// The form of a round that touches few states: keys travel up a tree, rank 0 splits and numbers the blocks,
// and the changes travel down to every rank. That is one traversal in place of two exchanges. It takes one
// more if rank 0 lacks the size of a touched block, and one more if a remainder is renumbered.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "refine/rounds/rank_partition.h"
#include "refine/rounds/round_plan.h"
#include "refine/rounds/round_sequence.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

class TreeRound {
 public:
  TreeRound(RoundSequence& rounds, RankPartition& partition, KeyGrouper& grouper)
      : rounds_(rounds), shard_(rounds.context.shard), partition_(partition), grouper_(grouper) {}

  /// Collective. Splits by `keys`, and applies the assignments. Delivers only the flags of `piggyback`.
  /// Returns nothing, and has no effect, if some rank has touched too many states.
  std::optional<RoundResult> split_blocks(const RoundKeys& keys, Piggyback& piggyback);

 private:
  struct Requests;
  struct Outcome;

  Bytes encode_request(const RoundKeys& keys, std::uint32_t flags) const;
  Bytes encode_reply(Requests& requests);
  Buffer<BlockId> find_uncached_blocks(const Requests& requests) const;
  void fetch_sizes(std::span<const BlockId> blocks);
  Outcome decide_round(Requests& requests);
  void list_remainders(const RoundKeys& keys, Outcome& outcome);
  PendingMessages apply_outcome(const Outcome& outcome);
  void enter_blocks(const Outcome& outcome);

  RoundSequence& rounds_;
  const Shard& shard_;
  RankPartition& partition_;
  KeyGrouper& grouper_;
  boost::unordered_flat_map<StateId, StateId> cached_sizes_;  ///< On rank 0, by block.
  /// The cache is stale if a round of another form has since added blocks.
  BlockId cached_next_block_ = kRootBlock;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
