#include "refine/rounds/exchange_round.h"

#include "refine/rounds/key_codec.h"
#include "shard/lookup.h"

namespace dfamin {
namespace {

enum AssignmentCounter { kNewBlockCount, kRenumberedCount, kTouchedCount, kSplitCountAndFlags };
constexpr StateId kMaxSplitCount = 65535;

/// Adds the `summaries` of all owners to `totals` and `piggyback`. Returns the first new block of each owner.
Buffer<BlockId> add_summaries(std::span<const Summary> summaries, BlockId next_block, RoundTotals& totals,
                              Piggyback& piggyback) {
  Buffer<BlockId> first_blocks;
  totals.max_rank_touched_count = 0;
  for (const Summary& summary : summaries) {
    first_blocks.push_back(next_block.add_offset(totals.new_block_count));
    totals.new_block_count += summary[kNewBlockCount];
    totals.renumbered_count += summary[kRenumberedCount];
    totals.touched_count += summary[kTouchedCount];
    totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, summary[kTouchedCount]);
    totals.split_block_count += summary[kSplitCountAndFlags] >> Piggyback::kFlagBits;
    piggyback.flags |= summary[kSplitCountAndFlags] % (1U << Piggyback::kFlagBits);
  }
  return first_blocks;
}

/// The rank that receives the lowest fingerprints of a spread block. Many blocks may have the same
/// fingerprints, so it varies. It is 0 for the root block, whose ranges thus match the weights of the ranks.
Rank get_first_receiver(std::uint32_t order, Rank rank_count) {
  return std::uint64_t{hash_to_slot(order, 32)} * rank_count >> 32;
}

Rank find_spread_receiver(const Shard& shard, const Key& key) {
  const Rank range = shard.placement.get_shares().find_owner(key.fingerprint[0], 32);
  return (get_first_receiver(key.order, shard.rank_count) + range) % shard.rank_count;
}

/// Collective. Like exchange_records, but with the encoding of encode_keys.
Delivery<Key> send_keys(const Shard& shard, Outbox<Key>& outbox, const Summary& summary) {
  if (shard.profile.shares_memory) return exchange_records(shard.communicator, outbox, {.summary = summary});
  std::vector<Bytes> messages(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    if (rank != shard.rank) messages[rank] = encode_keys(std::exchange(outbox[rank], {}));
  }
  Delivery<std::byte> received =
      shard.communicator.exchange_bytes(std::move(messages), 0, {.summary = summary});
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    if (rank != shard.rank) outbox[rank] = decode_keys(std::exchange(received.messages[rank], {}));
  }
  return {std::move(outbox), std::move(received.summaries)};
}

/// Collective. In a block with many children, an offset and a child index vary together. Only their
/// difference is therefore sent in place of the offset.
Delivery<Assignment> send_assignments(const Shard& shard, Outbox<Assignment>& outbox, const Summary& summary,
                                      Piggyback& piggyback) {
  const auto add_child_indexes = [&](Outbox<Assignment>& messages, StateId factor) {
    if (shard.profile.shares_memory) return;
    for (Buffer<Assignment>& message : messages) {
      for (Assignment& assignment : message) assignment.offset_plus_one += factor * assignment.child_index;
    }
  };
  add_child_indexes(outbox, -StateId{1});
  Delivery<Assignment> delivery = exchange_with_piggyback(shard.communicator, outbox, summary, piggyback);
  add_child_indexes(delivery.messages, 1);
  return delivery;
}

}  // namespace

RoundResult ExchangeRound::split_blocks(RoundKeys& keys, const RoundPlan& plan, Piggyback& piggyback) {
  RoundResult result;
  is_spread_ = plan.spreads_heavy_keys;
  Split split =
      splitter_.split_blocks(exchange_keys(keys, result.totals), [&](std::span<const Tally> tallies) {
        return is_spread_ ? number_spread_subblocks(tallies) : number_owned_subblocks(tallies);
      });

  append_remainder_moves(split);
  const Numbering& numbering = split.numbering;
  const Summary summary{
      numbering.new_block_count, numbering.renumbered_count, static_cast<StateId>(keys.touched_states.size()),
      std::min(numbering.split_block_count, kMaxSplitCount) << Piggyback::kFlagBits | piggyback.flags};
  Delivery<Assignment> delivery = send_assignments(shard_, split.assignments, summary, piggyback);
  const Buffer<BlockId> first_blocks =
      add_summaries(delivery.summaries, partition_.get_next_block(), result.totals, piggyback);
  result.pending = apply_assignments(keys, std::move(delivery.messages), first_blocks);
  result.pending.member_counts = announce_blocks(numbering, first_blocks);
  return result;
}

/// Returns the most heavy keys that this rank has for one owner.
std::uint32_t ExchangeRound::count_heavy_keys(std::span<const Key> keys) const {
  Buffer<std::uint32_t> counts(shard_.rank_count, 0);
  for (const Key& key : keys)
    counts[partition_.get_layout().get_order_owner(key.order)] += key.is_heavy() ? 1 : 0;
  return std::ranges::max(counts);
}

/// Also fills `key_routes_` and `key_counts_`.
Outbox<Key> ExchangeRound::route_keys(std::span<const Key> keys) {
  const Rank rank_count = shard_.rank_count;
  key_routes_.resize(keys.size());
  key_counts_.assign(rank_count, 0);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Rank owner = partition_.get_layout().get_order_owner(keys[index].order);
    const Rank receiver =
        is_spread_ && keys[index].is_heavy() ? find_spread_receiver(shard_, keys[index]) : owner;
    key_routes_[index] = {static_cast<CompactRank>(owner), static_cast<CompactRank>(receiver),
                          key_counts_[receiver]++};
  }
  Outbox<Key> outbox(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) outbox[rank].resize(key_counts_[rank]);
  for (std::size_t index = 0; index < keys.size(); ++index)
    outbox[key_routes_[index].receiver][key_routes_[index].index] = keys[index];
  return outbox;
}

// The ranks must agree on spreading before they send, so the plan predicts it. A rank that would overload an
// owner withholds its keys, and the exchange is repeated with spreading.
std::vector<Buffer<Key>> ExchangeRound::exchange_keys(RoundKeys& keys, RoundTotals& totals) {
  Outbox<Key> outbox(shard_.rank_count);
  if (shard_.rank_count == 1) {
    key_counts_.assign(1, keys.get_keys().size());
    outbox[0] = keys.take_keys();
    return outbox;
  }
  const std::uint32_t heavy_count = count_heavy_keys(keys.get_keys());
  if (is_spread_ || heavy_count <= options_.spread_key_count) outbox = route_keys(keys.get_keys());
  Delivery<Key> delivery = send_keys(shard_, outbox, {heavy_count});
  for (const Summary& summary : delivery.summaries) {
    totals.heavy_key_count += summary[0];
    totals.max_link_heavy_key_count = std::max(totals.max_link_heavy_key_count, summary[0]);
  }
  if (is_spread_ || totals.max_link_heavy_key_count <= options_.spread_key_count)
    return std::move(delivery.messages);
  is_spread_ = true;
  outbox = route_keys(keys.get_keys());
  return send_keys(shard_, outbox, {}).messages;
}

Numbering ExchangeRound::number_owned_subblocks(std::span<const Tally> tallies) {
  std::size_t later_index = kPrefetchDistance;
  return number_subblocks(tallies, partition_.get_layout(), [&](BlockId block) -> StateId& {
    if (++later_index < tallies.size()) {
      __builtin_prefetch(&partition_.get_block_table().get_size(
                             partition_.get_layout().get_block(tallies[later_index].order)),
                         1);
    }
    return partition_.get_block_table().get_size(block);
  });
}

/// Returns the numbering of the blocks that this rank owns, but with the decisions for `tallies`.
Numbering ExchangeRound::number_spread_subblocks(std::span<const Tally> tallies) {
  Outbox<Tally> tally_outbox(shard_.rank_count);
  for (const Tally& tally : tallies)
    tally_outbox[partition_.get_layout().get_order_owner(tally.order)].push_back(tally);
  const Delivery<Tally> delivery = exchange_records(shard_.communicator, tally_outbox);

  // Each message ascends by block. The merge orders the tallies of a block by fingerprint range.
  const Rank rank_count = shard_.rank_count;
  Buffer<std::uint64_t> merge_order;
  for (Rank source = 0; source < shard_.rank_count; ++source) {
    for (const Tally& tally : delivery.messages[source]) {
      const Rank range = (source + rank_count - get_first_receiver(tally.order, rank_count)) % rank_count;
      merge_order.push_back(pack_pair(tally.order, range));
    }
  }
  sort_keys(merge_order);
  for (std::uint64_t& pair : merge_order)  // Replaces each range by its source.
    pair = (get_first_receiver(get_high(pair), rank_count) + get_low(pair)) % rank_count;
  Buffer<Tally> merged;
  Buffer<std::size_t> cursors(shard_.rank_count, 0);
  for (const Rank source : merge_order) merged.push_back(delivery.messages[source][cursors[source]++]);
  Numbering numbering = number_owned_subblocks(merged);

  Outbox<NumberingDecision> decision_outbox(shard_.rank_count);
  for (std::size_t index = 0; index < merge_order.size(); ++index) {
    decision_outbox[merge_order[index]].push_back(numbering.decisions[index]);
  }
  // The owners ascend with the block order, so concatenation restores the order of `tallies`.
  numbering.decisions = concatenate_messages(exchange_records(shard_.communicator, decision_outbox).messages);
  return numbering;
}

/// After the assignments of its keys, each holder of a moved remainder gets two records: the old block, and
/// the assignment.
void ExchangeRound::append_remainder_moves(Split& split) const {
  for (const RemainderMove& move : split.numbering.remainder_moves) {
    const SizeClass size_class = classify_new_block(move.size, options_.heavy_block_size);
    for (const Rank holder : partition_.get_block_table().get_holders(move.block)) {
      split.assignments[holder].push_back({move.block, size_class});
      split.assignments[holder].push_back({move.offset + 1, size_class, 1});
    }
  }
}

PendingMessages ExchangeRound::apply_assignments(RoundKeys& keys, std::vector<Buffer<Assignment>> messages,
                                                 std::span<const BlockId> first_blocks) {
  Buffer<BlockId> moved_blocks;
  Buffer<Assignment> rebased;
  for (Rank owner = 0; owner < messages.size(); ++owner) {
    for (std::uint32_t index = key_counts_[owner]; index < messages[owner].size(); index += 2) {
      moved_blocks.push_back(BlockId(messages[owner][index].offset_plus_one));
      rebased.push_back(messages[owner][index + 1].add_base(first_blocks[owner]));
    }
  }
  PendingMessages pending;
  Buffer<TouchedState> remainders = partition_.find_remainders(keys.touched_states, moved_blocks);
  partition_.apply_assignments(remainders, rebased, pending);

  if (shard_.rank_count == 1) {
    rebased = std::move(messages[0]);
    for (Assignment& assignment : rebased) assignment = assignment.add_base(first_blocks[0]);
  } else {
    rebased.resize(key_routes_.size());
    std::ranges::transform(key_routes_, rebased.begin(), [&](const KeyRoute& route) {
      return messages[route.receiver][route.index].add_base(first_blocks[route.owner]);
    });
  }
  partition_.apply_assignments(keys.touched_states, rebased, pending);
  return pending;
}

Outbox<BlockMemberCount> ExchangeRound::announce_blocks(const Numbering& numbering,
                                                        std::span<const BlockId> first_blocks) const {
  const BlockLayout& layout = partition_.get_layout();
  const BlockTable& block_table = partition_.get_block_table();
  Outbox<BlockMemberCount> outbox(shard_.rank_count);
  const auto announce_members = [&](BlockId block, Rank holder, StateId count) {
    block_table.announce_members(block, holder, count, outbox[layout.locate_block(block).rank]);
  };
  splitter_.for_each_member_count([&](std::uint32_t order, StateId offset, Rank holder, StateId count) {
    announce_members(first_blocks[layout.get_order_owner(order)].add_offset(offset), holder, count);
  });
  for (const RemainderMove& move : numbering.remainder_moves) {
    if (move.size == 1) continue;
    // The new block inherits the holders. Only the sum of the counts matters.
    StateId count = move.size;
    for (const Rank holder : block_table.get_holders(move.block)) {
      announce_members(first_blocks[shard_.rank].add_offset(move.offset), holder, std::exchange(count, 0));
    }
  }
  return outbox;
}

}  // namespace dfamin
