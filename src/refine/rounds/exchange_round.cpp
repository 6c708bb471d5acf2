#include "refine/rounds/exchange_round.h"

#include "refine/rounds/sections.h"
#include "shard/lookup.h"

namespace dfamin {
namespace {

enum KeyCounter { kHeavyKeyCount, kRequestLoad };
enum AssignmentCounter { kNewBlockCount, kRenumberedCount, kTouchedCount, kSplitCountAndFlags };
constexpr unsigned kFlagBits = std::bit_width(kHasUnsentChanges);
constexpr StateId kMaxSplitCount = 65535;

/// Also returns the first new block of each owner in `first_blocks`.
RoundTotals sum_totals(std::span<const Summary> summaries, StateId block_count,
                       Buffer<BlockId>& first_blocks) {
  RoundTotals totals;
  for (const Summary& summary : summaries) {
    first_blocks.push_back(block_count + totals.new_block_count);
    totals.new_block_count += summary[kNewBlockCount];
    totals.renumbered_count += summary[kRenumberedCount];
    totals.touched_count += summary[kTouchedCount];
    totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, summary[kTouchedCount]);
    totals.flags |= summary[kSplitCountAndFlags] % (1U << kFlagBits);
    totals.split_block_count += summary[kSplitCountAndFlags] >> kFlagBits;
  }
  return totals;
}

/// Like exchange_sections, for one outbox.
template <typename Record>
std::vector<Summary> exchange_in_place(Communicator& communicator, const Summary& summary,
                                       Outbox<Record>& outbox) {
  Delivery<Record> delivery = exchange_records(communicator, outbox, {.summary = summary});
  outbox = std::move(delivery.messages);
  return std::move(delivery.summaries);
}

}  // namespace

/// A single rank owns all blocks, and needs neither routes nor messages.
RoundTotals ExchangeRound::split_locally(RoundFlags flags) {
  const Buffer<Tally> tallies = state_.splitter.tally_keys({&state_.round_keys.get_keys(), 1});
  const Numbering numbering = number_owned_parts(tallies);
  const std::span first_blocks(&state_.block_count, 1);
  Buffer<Assignment> moves;
  append_remainder_moves(numbering, {&moves, 1});
  apply_remainder_moves({&moves, 1}, /*first_indexes=*/std::array{0U}, first_blocks);

  Buffer<Assignment> assignments = std::move(state_.splitter.assign_keys(tallies, numbering.verdicts)[0]);
  for (Assignment& assignment : assignments) assignment = assignment.add_base(state_.block_count);
  state_.apply_assignments(state_.round_keys.touched_states, assignments);
  announce_blocks(numbering, first_blocks);
  state_.unsent_change_count = state_.changes.size();
  state_.backlog = Backlog::kHoldingsAndChanges;
  const auto touched_count = static_cast<StateId>(state_.round_keys.touched_states.size());
  return {numbering.split_block_count,
          numbering.new_block_count,
          numbering.renumbered_count,
          touched_count,
          touched_count,
          flags};
}

RoundTotals ExchangeRound::split_blocks(RoundFlags flags, LogMessages* log_messages) {
  if (state_.shard.rank_count == 1) return split_locally(flags);
  const Buffer<Tally> tallies = state_.splitter.tally_keys(exchange_keys());
  const Numbering numbering = is_spread_ ? number_spread_parts(tallies) : number_owned_parts(tallies);

  // A message has one assignment per key, then the remainder moves.
  Outbox<Assignment> outbox = state_.splitter.assign_keys(tallies, numbering.verdicts);
  append_remainder_moves(numbering, outbox);
  if (is_forwarding_ && (forwarder_.is_withholding() || !numbering.remainder_moves.empty()))
    flags |= kHasUnsentChanges;
  const Summary summary{numbering.new_block_count, numbering.renumbered_count,
                        static_cast<StateId>(state_.round_keys.touched_states.size()),
                        std::min(numbering.split_block_count, kMaxSplitCount) << kFlagBits | flags};
  Communicator& communicator = state_.shard.communicator;
  Outbox<Change> forwarded =
      is_forwarding_ ? forward_changes(requests_, outbox) : Outbox<Change>(outbox.size());
  std::vector<Summary> summaries;
  if (log_messages != nullptr) {
    summaries = exchange_sections(communicator, summary, outbox, forwarded, log_messages->changes,
                                  log_messages->reports);
    log_messages->is_delivered = true;
  } else if (is_forwarding_) {
    summaries = exchange_sections(communicator, summary, outbox, forwarded);
  } else {
    summaries = exchange_in_place(communicator, summary, outbox);
  }
  Buffer<BlockId> first_blocks;
  const RoundTotals totals = sum_totals(summaries, state_.block_count, first_blocks);

  apply_assignments(outbox, first_blocks);
  announce_blocks(numbering, first_blocks);
  if (is_forwarding_) add_forwarded_changes(forwarded, first_blocks);
  state_.backlog = is_forwarding_ && (totals.flags & kHasUnsentChanges) == 0 ? Backlog::kHoldings
                                                                             : Backlog::kHoldingsAndChanges;
  return totals;
}

/// Returns the most heavy keys that this rank has for one owner.
std::uint32_t ExchangeRound::count_heavy_keys() {
  key_counts_.assign(state_.shard.rank_count, 0);
  for (const Key& key : state_.round_keys.get_keys())
    key_counts_[state_.layout.get_order_owner(key.order)] += key.is_heavy() ? 1 : 0;
  return std::ranges::max(key_counts_);
}

/// Fills `key_routes_` and `key_counts_`.
void ExchangeRound::route_keys() {
  const Rank rank_count = state_.shard.rank_count;
  const Buffer<Key>& keys = state_.round_keys.get_keys();
  key_routes_.resize(keys.size());
  key_counts_.assign(rank_count, 0);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const Rank owner = state_.layout.get_order_owner(keys[index].order);
    const Rank receiver = is_spread_ && keys[index].is_heavy()
                              ? get_high(std::uint64_t{keys[index].fingerprint[0]} * rank_count)
                              : owner;
    key_routes_[index] = {static_cast<CompactRank>(owner), static_cast<CompactRank>(receiver),
                          key_counts_[receiver]++};
  }
}

Outbox<Key> ExchangeRound::distribute_keys() const {
  Outbox<Key> outbox(state_.shard.rank_count);
  for (Rank rank = 0; rank < outbox.size(); ++rank) outbox[rank].resize(key_counts_[rank]);
  for (std::size_t index = 0; index < key_routes_.size(); ++index)
    outbox[key_routes_[index].receiver][key_routes_[index].index] = state_.round_keys.get_keys()[index];
  return outbox;
}

// The ranks must agree on spreading and forwarding before they send, so they predict both from the last
// round. A rank that would overload an owner withholds its keys, and the exchange is repeated with spreading.
std::vector<Buffer<Key>> ExchangeRound::exchange_keys() {
  Communicator& communicator = state_.shard.communicator;
  const Rank rank_count = state_.shard.rank_count;
  const std::uint64_t heavy_limit = state_.options.spread_key_count;
  is_forwarding_ = can_carry_holdings();
  is_spread_ = expects_spread_;
  const std::uint32_t heavy_count = count_heavy_keys();
  route_keys();
  forwarder_.count_requests(key_routes_);

  Outbox<Key> keys = is_spread_ || heavy_count <= heavy_limit ? distribute_keys() : Outbox<Key>(rank_count);
  const Summary own_summary{heavy_count, forwarder_.get_load()};
  std::vector<Summary> summaries;
  if (is_forwarding_) {
    requests_ = forwarder_.list_requests(key_routes_);
    summaries = exchange_sections(communicator, own_summary, keys, requests_, state_.holdings);
    for (Buffer<Holding>& holdings : state_.holdings)
      state_.block_table.add_blocks(std::exchange(holdings, {}));
  } else {
    summaries = exchange_in_place(communicator, own_summary, keys);
  }

  const bool is_overloaded = std::ranges::any_of(
      summaries, [&](const Summary& summary) { return summary[kHeavyKeyCount] > heavy_limit; });
  expects_spread_ = is_overloaded || sum_summaries(summaries, kHeavyKeyCount) >
                                         heavy_limit * std::max<Rank>(rank_count / 64, 6);
  forwarder_.predict_next_round(sum_summaries(summaries, kRequestLoad));
  if (is_spread_ || !is_overloaded) return keys;

  is_forwarding_ = false;
  is_spread_ = true;
  route_keys();
  keys = distribute_keys();
  return exchange_records(communicator, keys).messages;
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
  numbering.verdicts = concatenate_messages(exchange_records(shard.communicator, verdict_outbox).messages);
  return numbering;
}

/// Gives each holder of a moved remainder two records: the old block, and the assignment.
void ExchangeRound::append_remainder_moves(const Numbering& numbering,
                                           std::span<Buffer<Assignment>> messages) const {
  for (const RemainderMove& move : numbering.remainder_moves) {
    const SizeClass size_class = classify_new_block(move.size, state_.options.heavy_block_size);
    for (const Rank holder : state_.block_table.get_holders(move.block)) {
      messages[holder].push_back({move.block, size_class});
      messages[holder].push_back({move.offset + 1, size_class});
    }
  }
}

/// In the message of each owner, the records of append_remainder_moves start at `first_indexes[owner]`.
void ExchangeRound::apply_remainder_moves(std::span<const Buffer<Assignment>> messages,
                                          std::span<const std::uint32_t> first_indexes,
                                          std::span<const BlockId> first_blocks) {
  Buffer<BlockId> moved_blocks;
  Buffer<Assignment> rebased;
  for (Rank owner = 0; owner < messages.size(); ++owner) {
    for (std::uint32_t index = first_indexes[owner]; index < messages[owner].size(); index += 2) {
      moved_blocks.push_back(messages[owner][index].offset_plus_one);
      rebased.push_back(messages[owner][index + 1].add_base(first_blocks[owner]));
    }
  }
  Buffer<TouchedState> remainders = state_.find_remainders(moved_blocks);
  state_.apply_assignments(remainders, rebased);
}

void ExchangeRound::apply_assignments(std::span<const Buffer<Assignment>> assignments,
                                      std::span<const BlockId> first_blocks) {
  apply_remainder_moves(assignments, key_counts_, first_blocks);
  state_.unsent_change_count = state_.changes.size();

  Buffer<Assignment> rebased(key_routes_.size());
  std::ranges::transform(key_routes_, rebased.begin(), [&](const KeyRoute& route) {
    return assignments[route.receiver][route.index].add_base(first_blocks[route.owner]);
  });
  state_.apply_assignments(state_.round_keys.touched_states, rebased);
  if (!is_forwarding_ || forwarder_.is_withholding()) state_.unsent_change_count = state_.changes.size();
}

void ExchangeRound::add_forwarded_changes(std::span<const Buffer<Change>> messages,
                                          std::span<const BlockId> first_blocks) {
  Buffer<Change> changes;
  for (Rank owner = 0; owner < messages.size(); ++owner) {
    for (const Change& change : messages[owner])
      changes.push_back({change.state, first_blocks[owner] + change.block});
  }
  state_.fingerprints.add_changes(changes);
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
