// The first step of a round: the last round's changes reach the fingerprints of their predecessors.
#pragma once

#include "refine/rounds/fingerprints.h"
#include "refine/rounds/rank_partition.h"
#include "refine/rounds/round_plan.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Appends `changes` to the messages for their subscribers, and subtracts the copies from `copy_budget`.
/// Stops once that is spent, and returns the changes that are left. The cache misses of each loop overlap.
template <typename StateChange>
std::span<const StateChange> distribute_changes(const Shard& shard, const Subscriptions& subscriptions,
                                                std::span<const StateChange> changes,
                                                std::int64_t& copy_budget, Outbox<StateChange>& outbox) {
  if (shard.rank_count == 1) outbox[0].append(std::exchange(changes, {}));
  std::array<LocalIndex, 64> indexes;
  while (!changes.empty() && copy_budget > 0) {
    const std::size_t group_size = std::min(indexes.size(), changes.size());
    for (std::size_t item = 0; item < group_size; ++item) {
      indexes[item] = shard.placement.locate_state(changes[item].state).index;
      subscriptions.prefetch_list(indexes[item]);
    }
    for (std::size_t item = 0; item < group_size; ++item) {
      subscriptions.for_each_subscriber(indexes[item], [&](Rank rank) {
        outbox[rank].push_back(changes[item]);
        --copy_budget;
      });
    }
    changes = changes.subspan(group_size);
  }
  return changes;
}

class Propagator {
 public:
  /// Without `subscriptions`, the edges are indexed on demand. The other arguments outlive this object.
  Propagator(const RefineContext& context, std::span<EdgeIndex> indexes,
             std::optional<Subscriptions> subscriptions, RankPartition& partition,
             Fingerprints& fingerprints);

  /// Collective. Builds the entries of the edge indexes and the subscriptions, unless they exist.
  const Subscriptions& index_edges();

  /// Collective. Also enters the new blocks in the block tables of their owners.
  void deliver_messages(PendingMessages pending, const RoundPlan& plan);

  template <typename StateChange>
  using ChangeReceiver = absl::FunctionRef<void(std::span<const StateChange>)>;

  /// Collective. Takes the place of deliver_messages at the start of a round batch, and passes the changes
  /// for this rank to `receive`. Requires index_edges.
  void send_batch_changes(Buffer<BatchChange> changes, std::vector<Outbox<BlockMemberCount>> member_counts,
                          ChangeReceiver<BatchChange> receive);

 private:
  void gather_changes(const ChangePages& changes);
  template <typename StateChange>
  void send_messages(std::vector<Buffer<StateChange>> changes,
                     std::vector<Outbox<BlockMemberCount>> member_counts,
                     ChangeReceiver<StateChange> receive);

  const RefineContext& context_;
  std::span<EdgeIndex> indexes_;
  RankPartition& partition_;
  Fingerprints& fingerprints_;
  std::optional<Subscriptions> subscriptions_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
