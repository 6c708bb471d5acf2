#include "refine/exchange_round.h"

#include "shard/lookup.h"

namespace dfamin {
namespace {

// Changes and holdings share an exchange. A message is holdings, then changes, then a trailer with the
// number of holdings; or it is empty.
static_assert(sizeof(Holding) == sizeof(Change));

void receive_changes(RoundState& state, Buffer<Change> message) {
  if (message.empty()) return;
  const std::size_t holding_count = message.back().block;
  state.fingerprints.add_changes({message.begin() + holding_count, message.end() - 1});
  const Buffer<Holding> holdings = std::move(message).reinterpret_as<Holding>();
  state.block_table.add_blocks(std::span(holdings).first(holding_count));
}

enum AssignmentCounter { kNewBlockCount, kRenumberedCount, kTouchedCount, kFlags };

}  // namespace

void propagate_changes(RoundState& state) {
  const Shard& shard = state.shard;
  if (shard.rank_count == 1) {
    state.fingerprints.add_changes(state.changes);
    state.block_table.add_blocks(state.holdings[0]);
    state.holdings[0].clear();
    return;
  }
  Outbox<Change> outbox(shard.rank_count);
  Buffer<std::uint32_t> holding_counts(shard.rank_count);
  const Change* change = state.changes.begin();
  for (bool has_more = true; has_more;) {
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      holding_counts[rank] = state.holdings[rank].size();
      outbox[rank] = std::move(state.holdings[rank]).reinterpret_as<Change>();
    }
    for (std::size_t count = 0; change != state.changes.end() && count < state.options.batch_record_count;
         ++change) {
      const auto subscribers =
          state.subscriptions.get_subscribers(shard.placement.locate_state(change->state).index);
      for (const Rank rank : subscribers) outbox[rank].push_back(*change);
      count += subscribers.size();
    }
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      if (!outbox[rank].empty()) outbox[rank].push_back({outbox[rank].back().state, holding_counts[rank]});
    }
    const auto remains = static_cast<std::uint32_t>(change != state.changes.end());
    Delivery<Change> delivery = exchange_records(shard.communicator, outbox, {.summary = {remains}});
    for (Buffer<Change>& message : delivery.messages) receive_changes(state, std::move(message));
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

RoundTotals ExchangeRound::split_blocks(RoundFlags flags) {
  const Buffer<Tally> tallies = state_.splitter.tally_keys(exchange_keys());
  const Numbering numbering = is_spread_ ? number_spread_parts(tallies) : number_owned_parts(tallies);

  // A message has one assignment per key, then two records per moved remainder: its old block and its
  // assignment.
  Outbox<Assignment> outbox = state_.splitter.assign_keys(tallies, numbering.verdicts);
  for (const RemainderMove& move : numbering.remainder_moves) {
    const SizeClass size_class = classify_new_block(move.size, state_.options.heavy_block_size);
    for (const Rank holder : state_.block_table.get_holders(move.block)) {
      outbox[holder].push_back({move.block, size_class});
      outbox[holder].push_back({move.offset + 1, size_class});
    }
  }
  const auto touched_count = static_cast<StateId>(state_.round_keys.touched_states.size());
  const Delivery<Assignment> delivery = exchange_records(
      state_.shard.communicator, outbox,
      {.summary = {numbering.new_block_count, numbering.renumbered_count, touched_count, flags}});

  RoundTotals totals;
  Buffer<BlockId> first_blocks;
  for (const Summary& summary : delivery.summaries) {
    first_blocks.push_back(state_.block_count + totals.new_block_count);
    totals.new_block_count += summary[kNewBlockCount];
    totals.renumbered_count += summary[kRenumberedCount];
    totals.touched_count += summary[kTouchedCount];
    totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, summary[kTouchedCount]);
    totals.flags |= summary[kFlags];
  }
  apply_assignments(delivery.messages, first_blocks);
  announce_blocks(numbering, first_blocks);
  return totals;
}

// The ranks must agree on spreading before they send, so they predict it from the last round. A rank that
// would overload an owner withholds its keys, and the exchange is repeated with spreading.
std::vector<Buffer<Key>> ExchangeRound::exchange_keys() {
  const Rank rank_count = state_.shard.rank_count;
  const Buffer<Key>& keys = state_.round_keys.keys;
  std::uint32_t load = 0;
  if (rank_count > 1) {
    key_counts_.assign(rank_count, 0);
    for (const Key& key : keys)
      key_counts_[state_.layout.get_order_owner(key.order)] += key.is_heavy() ? 1 : 0;
    load = std::ranges::max(key_counts_);
  }
  const std::uint64_t load_limit = state_.options.spread_key_count;
  const std::uint64_t total_load_limit = load_limit * std::max<Rank>(rank_count / 64, 6);

  key_routes_.resize(keys.size());
  for (is_spread_ = expects_spread_;; is_spread_ = true) {
    Outbox<Key> outbox(rank_count);
    if (is_spread_ || load <= load_limit) {
      key_counts_.assign(rank_count, 0);
      for (std::size_t index = 0; index < keys.size(); ++index) {
        const Rank owner = state_.layout.get_order_owner(keys[index].order);
        const Rank receiver = is_spread_ && keys[index].is_heavy()
                                  ? get_high(std::uint64_t{keys[index].fingerprint[0]} * rank_count)
                                  : owner;
        key_routes_[index] = {static_cast<CompactRank>(owner), static_cast<CompactRank>(receiver),
                              key_counts_[receiver]++};
      }
      for (Rank rank = 0; rank < rank_count; ++rank) outbox[rank].resize(key_counts_[rank]);
      for (std::size_t index = 0; index < keys.size(); ++index) {
        outbox[key_routes_[index].receiver][key_routes_[index].index] = keys[index];
      }
    }
    Delivery<Key> delivery = exchange_records(state_.shard.communicator, outbox, {.summary = {load}});
    const bool is_overloaded = std::ranges::any_of(
        delivery.summaries, [&](const Summary& summary) { return summary[0] > load_limit; });
    expects_spread_ = is_overloaded || sum_summaries(delivery.summaries, 0) > total_load_limit;
    if (is_spread_ || !is_overloaded) return std::move(delivery.messages);
  }
}

Numbering ExchangeRound::number_owned_parts(std::span<const Tally> tallies) {
  std::size_t later_index = kPrefetchDistance;
  return number_parts(tallies, state_.layout, [&](BlockId block) -> StateId& {
    if (++later_index < tallies.size()) {
      __builtin_prefetch(&state_.block_table.get_size(state_.layout.get_block(tallies[later_index].order)),
                         1);
    }
    return state_.block_table.get_size(block);
  });
}

/// Returns the numbering of the blocks that this rank owns, but with the verdicts for `tallies`.
Numbering ExchangeRound::number_spread_parts(std::span<const Tally> tallies) {
  const Shard& shard = state_.shard;
  Outbox<Tally> tally_outbox(shard.rank_count);
  for (const Tally& tally : tallies)
    tally_outbox[state_.layout.get_order_owner(tally.order)].push_back(tally);
  const Delivery<Tally> delivery = exchange_records(shard.communicator, tally_outbox);

  // Each message ascends by block, and the sources ascend by fingerprint range.
  Buffer<std::uint64_t> merge_order;
  for (Rank source = 0; source < shard.rank_count; ++source) {
    for (const Tally& tally : delivery.messages[source])
      merge_order.push_back(pack_pair(tally.order, source));
  }
  sort_keys(merge_order);
  Buffer<Tally> merged;
  Buffer<std::size_t> cursors(shard.rank_count, 0);
  for (const std::uint64_t pair : merge_order) {
    merged.push_back(delivery.messages[get_low(pair)][cursors[get_low(pair)]++]);
  }
  Numbering numbering = number_owned_parts(merged);

  Outbox<Verdict> verdict_outbox(shard.rank_count);
  for (std::size_t index = 0; index < merge_order.size(); ++index) {
    verdict_outbox[get_low(merge_order[index])].push_back(numbering.verdicts[index]);
  }
  // The owners ascend with the block order, so concatenation restores the order of `tallies`.
  numbering.verdicts.clear();
  for (const Buffer<Verdict>& message : exchange_records(shard.communicator, verdict_outbox).messages) {
    numbering.verdicts.append(message);
  }
  return numbering;
}

void ExchangeRound::apply_assignments(std::span<const Buffer<Assignment>> assignments,
                                      std::span<const BlockId> first_blocks) {
  Buffer<BlockId> moved_blocks;
  Buffer<Assignment> rebased;
  for (Rank owner = 0; owner < assignments.size(); ++owner) {
    for (std::uint32_t index = key_counts_[owner]; index < assignments[owner].size(); index += 2) {
      moved_blocks.push_back(assignments[owner][index].offset_plus_one);
      rebased.push_back(assignments[owner][index + 1].add_base(first_blocks[owner]));
    }
  }
  Buffer<TouchedState> remainders = state_.find_remainders(moved_blocks);
  state_.apply_assignments(remainders, rebased);

  rebased.resize(key_routes_.size());
  std::ranges::transform(key_routes_, rebased.begin(), [&](const KeyRoute& route) {
    return assignments[route.receiver][route.index].add_base(first_blocks[route.owner]);
  });
  state_.apply_assignments(state_.round_keys.touched_states, rebased);
}

void ExchangeRound::announce_blocks(const Numbering& numbering, std::span<const BlockId> first_blocks) {
  const auto announce_holding = [&](BlockId block, Rank holder, StateId count) {
    state_.block_table.announce_holding(block, holder, count,
                                        state_.holdings[state_.layout.locate_block(block).rank]);
  };
  state_.splitter.for_each_holding([&](std::uint32_t order, StateId offset, Rank holder, StateId count) {
    announce_holding(first_blocks[state_.layout.get_order_owner(order)] + offset, holder, count);
  });
  for (const RemainderMove& move : numbering.remainder_moves) {
    if (move.size == 1) continue;
    // The new block inherits the holders. Only the sum of the counts matters.
    StateId count = move.size;
    for (const Rank holder : state_.block_table.get_holders(move.block)) {
      announce_holding(first_blocks[state_.shard.rank] + move.offset, holder, std::exchange(count, 0));
    }
  }
}

}  // namespace dfamin
