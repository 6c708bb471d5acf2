// The general form of the steps "split" and "number": one exchange for the keys, and one for the assignments.
#pragma once

#include "refine/rounds/piggyback.h"
#include "refine/rounds/rank_partition.h"
#include "refine/rounds/round_plan.h"

namespace dfamin {

class ExchangeRound {
 public:
  ExchangeRound(const RefineContext& context, RankPartition& partition, Splitter& splitter)
      : shard_(context.shard), options_(context.options), partition_(partition), splitter_(splitter) {}

  /// Collective. Sends `keys` to the owners of their blocks, and applies the assignments.
  ///
  /// If heavy keys are spread, the ranks that receive them send tallies to the owners and get decisions back,
  /// which takes two more exchanges.
  RoundResult split_blocks(RoundKeys& keys, const RoundPlan& plan, Piggyback& piggyback);

 private:
  /// Where a key was sent.
  struct KeyRoute {
    CompactRank owner;
    CompactRank receiver;
    std::uint32_t index;  ///< In the message to `receiver`.
  };

  std::uint32_t count_heavy_keys(std::span<const Key> keys) const;
  Outbox<Key> route_keys(std::span<const Key> keys);
  std::vector<Buffer<Key>> exchange_keys(RoundKeys& keys, RoundTotals& totals);
  Numbering number_owned_subblocks(std::span<const Tally> tallies);
  Numbering number_spread_subblocks(std::span<const Tally> tallies);
  void append_remainder_moves(Split& split) const;
  PendingMessages apply_assignments(RoundKeys& keys, std::vector<Buffer<Assignment>> messages,
                                    std::span<const BlockId> first_blocks);
  Outbox<BlockMemberCount> announce_blocks(const Numbering& numbering,
                                           std::span<const BlockId> first_blocks) const;

  const Shard& shard_;
  const RefineOptions& options_;
  RankPartition& partition_;
  Splitter& splitter_;
  // Of the current round:
  bool is_spread_ = false;
  Buffer<KeyRoute> key_routes_;       ///< Empty on a single rank, which sends all keys to itself.
  Buffer<std::uint32_t> key_counts_;  ///< By receiver.
};

}  // namespace dfamin
