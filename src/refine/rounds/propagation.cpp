#include "refine/rounds/propagation.h"

namespace dfamin {
namespace {

// Changes and holdings share an exchange. A message is holdings, then changes, then a trailer with the
// number of holdings; or it is empty.
static_assert(sizeof(Holding) == sizeof(Change));

constexpr std::size_t kGroupSize = 64;

/// Appends up to kGroupSize `changes` to the messages for their subscribers, and returns the number of
/// copies. The cache misses of each loop overlap.
std::size_t distribute_changes(const RoundState& state, std::span<const Change> changes,
                               Outbox<Change>& outbox) {
  const auto get_index = [&](Change change) {
    return state.shard.placement.locate_state(change.state).index;
  };
  for (const Change change : changes) state.subscriptions.prefetch_list(get_index(change));
  std::array<std::span<const CompactRank>, kGroupSize> subscribers;
  std::size_t copy_count = 0;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    subscribers[index] = state.subscriptions.get_subscribers(get_index(changes[index]));
    __builtin_prefetch(subscribers[index].data());
    copy_count += subscribers[index].size();
  }
  for (std::size_t index = 0; index < changes.size(); ++index) {
    for (const Rank rank : subscribers[index]) outbox[rank].push_back(changes[index]);
  }
  return copy_count;
}

void receive_changes(RoundState& state, Buffer<Change> message) {
  if (message.empty()) return;
  const std::size_t holding_count = message.back().block;
  state.fingerprints.add_changes({message.begin() + holding_count, message.end() - 1});
  const Buffer<Holding> holdings = std::move(message).reinterpret_as<Holding>();
  state.block_table.add_blocks(std::span(holdings).first(holding_count));
}

}  // namespace

void propagate_changes(RoundState& state) {
  const Shard& shard = state.shard;
  std::span<const Change> changes =
      std::span(state.changes).first(std::exchange(state.unsent_change_count, 0));
  state.backlog = Backlog::kNone;
  if (shard.rank_count == 1) {
    state.fingerprints.add_changes(changes);
    state.block_table.add_blocks(state.holdings[0]);
    state.holdings[0].clear();
    return;
  }
  Outbox<Change> outbox(shard.rank_count);
  Buffer<std::uint32_t> holding_counts(shard.rank_count);
  for (bool has_more = true; has_more;) {
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      holding_counts[rank] = state.holdings[rank].size();
      outbox[rank] = std::move(state.holdings[rank]).reinterpret_as<Change>();
    }
    for (std::size_t count = 0; !changes.empty() && count < state.options.batch_record_count;) {
      const std::size_t group_size = std::min(kGroupSize, changes.size());
      count += distribute_changes(state, changes.first(group_size), outbox);
      changes = changes.subspan(group_size);
    }
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      if (!outbox[rank].empty()) outbox[rank].push_back({outbox[rank].back().state, holding_counts[rank]});
    }
    const auto remains = static_cast<std::uint32_t>(!changes.empty());
    Delivery<Change> delivery = exchange_records(shard.communicator, outbox, {.summary = {remains}});
    for (Buffer<Change>& message : delivery.messages) receive_changes(state, std::move(message));
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

}  // namespace dfamin
