#include "refine/paths/doubling.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

void LinkSubscribers::receive_requests(const LookupPlan& plan) {
  indexes_ = plan.make_messages([](LocalIndex index, std::uint32_t) { return index; });
  Delivery<LocalIndex> delivery =
      exchange_records(shard_.communicator, indexes_, {.summary = {plan.get_requested_keys().size()}});
  indexes_ = std::move(delivery.messages);
  total_count_ = sum_summaries(delivery.summaries, kSubscriptionCount);
  is_gather_due_ = total_count_ <= limits_.max_gathered_count;
}

void LinkSubscribers::adopt_requests(const TargetNodes& targets) {
  indexes_.assign(shard_.rank_count, {});
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    if (rank == shard_.rank) continue;
    indexes_[rank].append(targets.get_received_nodes(rank));
    sort_distinct_keys(indexes_[rank]);
  }
  total_count_ = targets.get_total_request_count();
}

void LinkSubscribers::receive_forwarded(Outbox<ForwardedSubscription> messages,
                                        std::span<const Summary> summaries) {
  for (Buffer<LocalIndex>& indexes : indexes_) indexes.clear();
  for (Buffer<ForwardedSubscription>& message : messages) {
    for (const auto [subscriber, index] : std::exchange(message, {})) indexes_[subscriber].push_back(index);
  }
  for (Buffer<LocalIndex>& indexes : indexes_) {
    if (std::ranges::adjacent_find(indexes, std::greater_equal<>{}) != indexes.end())
      sort_distinct_keys(indexes);
  }
  total_count_ = sum_summaries(summaries, kForwardedCount);
  // The nodes with subscribers are among those of the last step.
  is_gather_due_ = std::min(total_count_, sum_summaries(summaries, kNodeCount)) <= limits_.max_gathered_count;
}

Buffer<LocalIndex> LinkSubscribers::list_nodes() const {
  Bitmap has_subscriber(node_count_);
  for (const Buffer<LocalIndex>& indexes : indexes_) {
    for (const LocalIndex index : indexes) has_subscriber.set_bit(index);
  }
  Buffer<LocalIndex> nodes;
  has_subscriber.for_each_set_bit(0, node_count_ + 1,
                                  [&](std::size_t index) { nodes.push_back(LocalIndex(index)); });
  return nodes;
}

Summary LinkSubscribers::limit_forwarded(Outbox<ForwardedSubscription>& outbox) const {
  constexpr std::uint64_t kMaxSkew = 4;
  Summary summary{};
  for (const Buffer<LocalIndex>& indexes : indexes_) summary[kSubscriptionCount] += indexes.size();
  summary[kNodeCount] = list_nodes().size();
  std::uint64_t max_size = 0;
  for (const Buffer<ForwardedSubscription>& message : outbox) {
    summary[kForwardedCount] += message.size();
    max_size = std::max<std::uint64_t>(max_size, message.size());
  }
  const std::uint64_t limit = std::max(limits_.max_forwarded_count, kMaxSkew * total_count_ / outbox.size());
  if (Uint128{max_size} * total_count_ > Uint128{limit} * summary[kSubscriptionCount]) {
    summary[kIsWithheld] = 1;
    outbox.assign(outbox.size(), {});
  }
  return summary;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
