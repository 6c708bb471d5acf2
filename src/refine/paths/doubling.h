// Pointer doubling in one exchange a step.
//
// A rank *subscribes* to each distinct node that its links lead to. In a step, the owner of a node sends its
// link to the subscribers, and *forwards* their subscriptions to the owner of that link's next node. So the
// following step needs no requests. Both ends order the subscriptions by node, so a link needs no address.
//
// The subscribed nodes soon shrink to the long paths, such as those of a counter. Those are gathered.
#pragma once

#include "refine/paths/gathered_paths.h"
#include "refine/paths/target_nodes.h"
#include "refine/split/mixed_exchange.h"
#include "refine/step_limit.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct ForwardedSubscription {
  Rank subscriber;
  LocalIndex index;
};

/// The subscriptions to the nodes of this rank.
class LinkSubscribers {
 public:
  enum Counter { kSubscriptionCount, kForwardedCount, kIsWithheld, kNodeCount };

  LinkSubscribers(const Shard& shard, const PathLimits& limits, std::size_t node_count)
      : shard_(shard), limits_(limits), node_count_(node_count) {}

  /// Collective: one exchange. Replaces the subscriptions by the requests of each rank's `plan`.
  void receive_requests(const LookupPlan& plan);

  /// Replaces the subscriptions by the requests of other ranks for the `targets`.
  void adopt_requests(const TargetNodes& targets);

  /// Replaces the subscriptions. `summaries` are those of the exchange that has delivered `messages`.
  void receive_forwarded(Outbox<ForwardedSubscription> messages, std::span<const Summary> summaries);

  /// Many ranks may forward the same subscription, where a request would arrive once. So this clears `outbox`
  /// if a message exceeds this rank's share of PathLimits::max_forwarded_count. Returns the step's summary.
  Summary limit_forwarded(Outbox<ForwardedSubscription>& outbox) const;

  /// Whether no rank has a subscription.
  bool is_empty() const { return total_count_ == 0; }

  /// Whether few nodes have subscribers. Equal on all ranks.
  bool is_gather_due() const { return is_gather_due_; }

  /// Returns the nodes with subscribers, in ascending order.
  Buffer<LocalIndex> list_nodes() const;

  std::span<const LocalIndex> get_indexes(Rank subscriber) const { return indexes_[subscriber]; }

 private:
  const Shard& shard_;
  const PathLimits& limits_;
  std::size_t node_count_;
  bool is_gather_due_ = false;
  Outbox<LocalIndex> indexes_;     ///< By subscriber, ascending.
  std::uint64_t total_count_ = 0;  ///< An upper bound on the subscriptions of all ranks.
};

/// Collective. Makes all `links` final, in at most 2 + log2(the longest path) exchanges, and one more for
/// each step in which subscriptions converge on a few ranks. Requires a layout whose IDs ascend with the
/// ranks, and that there is no cycle, or that `append_path` ends a path that has passed around one. Takes
/// about four times the memory of `links`.
///
/// If `targets` is not null, they are the nodes, and further `links` follow those of the nodes. The links
/// then lead to just the nodes that this rank has requested of others, which saves an exchange.
template <PathLink Link>
void double_links(const NodeLayout& layout, const PathLimits& limits, Buffer<Link>& links,
                  const TargetNodes* targets = nullptr) {
  const Shard& shard = layout.get_shard();
  const std::size_t node_count = targets != nullptr ? targets->get_node_count() : links.size();
  struct ActiveLink {
    LocalIndex index;
    std::uint32_t offset;  ///< Of its next node in `nodes`.
  };
  Buffer<ActiveLink> active_links;
  Buffer<StateId> nodes;
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (links[index].is_final()) continue;
    active_links.push_back({index, narrow_cast(nodes.size())});
    nodes.push_back(links[index].next);
  }
  LinkSubscribers subscribers(shard, limits, node_count);
  bool needs_requests = targets == nullptr;
  if (!needs_requests) subscribers.adopt_requests(*targets);
  for (std::uint64_t step_count = 1;; ++step_count) {
    check_step_count("pointer jumping", step_count, kMaxDoublingStepCount);
    const LookupPlan plan(shard.rank_count, nodes, layout.get_locator());
    if (needs_requests) subscribers.receive_requests(plan);
    if (subscribers.is_empty()) return;
    if (subscribers.is_gather_due()) return follow_gathered_paths(layout, subscribers.list_nodes(), links);
    Outbox<Link> replies(shard.rank_count);
    Outbox<ForwardedSubscription> forwarded(shard.rank_count);
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      gather_values<Link>(links, subscribers.get_indexes(rank), std::identity{}, replies[rank]);
      StateId last_node = kNoState;
      for (const Link& link : replies[rank]) {
        if (link.is_final() || link.next == std::exchange(last_node, link.next)) continue;
        const StateLocation owner = layout.locate_node(link.next);
        forwarded[owner.rank].push_back({rank, owner.index});
      }
    }
    const std::vector<Summary> summaries =
        exchange_mixed_records(shard, subscribers.limit_forwarded(forwarded), replies, forwarded);
    const Buffer<Link> suffixes = plan.merge_replies(std::exchange(replies, {}));
    Buffer<std::uint32_t> next_offsets(suffixes.size());
    nodes.clear();
    for (std::size_t request = 0; request < suffixes.size(); ++request) {
      next_offsets[request] = narrow_cast(nodes.size());
      if (!suffixes[request].is_final()) nodes.push_back(suffixes[request].next);
    }
    std::size_t active_count = 0;
    for (const auto [index, offset] : active_links) {
      const std::uint32_t request = plan.get_request_indexes()[offset];
      index < node_count ? extend_link(layout, index, suffixes[request], links[index])
                         : links[index].append_path(suffixes[request]);
      if (!links[index].is_final()) active_links[active_count++] = {index, next_offsets[request]};
    }
    active_links.resize(active_count);
    if (sum_summaries(summaries, LinkSubscribers::kForwardedCount) == 0) return;
    needs_requests = sum_summaries(summaries, LinkSubscribers::kIsWithheld) != 0;
    if (!needs_requests) subscribers.receive_forwarded(std::move(forwarded), summaries);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
