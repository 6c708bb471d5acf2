#include "refine/rounds/subscription_indexes.h"

#include "refine/sort.h"

namespace dfamin {

SubscriptionIndexes::SubscriptionIndexes(const Shard& shard, std::span<const EdgeIndex> indexes,
                                         const Subscriptions& subscriptions)
    : offsets_(shard.local_state_count), states_(shard.rank_count) {
  Buffer<std::uint32_t> counts(shard.rank_count, 0);
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    offsets_[index] = indexes_.size();
    for (const Rank subscriber : subscriptions.get_subscribers(index))
      indexes_.push_back(counts[subscriber]++);
  }
  Buffer<std::uint64_t> targets;
  for (const EdgeIndex& edges : indexes) edges.list_targets(0, shard.shape.state_count, targets);
  if (indexes.size() > 1) sort_keys(targets);
  for (const std::uint64_t pair : targets) {
    Buffer<StateId>& states = states_[shard.placement.locate_state(get_high(pair)).rank];
    if (states.empty() || states.back() != get_high(pair)) states.push_back(get_high(pair));
  }
}

}  // namespace dfamin
