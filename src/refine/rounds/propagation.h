// The first step of a round: the last round's changes reach the fingerprints of their predecessors.
#pragma once

#include "refine/rounds/fingerprints.h"
#include "refine/rounds/rank_partition.h"
#include "refine/rounds/round_plan.h"

namespace dfamin {

/// Appends `changes` to the messages for their subscribers, until about `max_copy_count` copies are made.
/// Returns the changes that are left. The cache misses of each loop overlap.
template <typename StateChange>
std::span<const StateChange> distribute_changes(const Shard& shard, const Subscriptions& subscriptions,
                                                std::span<const StateChange> changes,
                                                std::size_t max_copy_count, Outbox<StateChange>& outbox) {
  std::array<LocalIndex, 64> indexes;
  for (std::size_t copy_count = 0; !changes.empty() && copy_count < max_copy_count;) {
    const std::size_t group_size = std::min(indexes.size(), changes.size());
    for (std::size_t item = 0; item < group_size; ++item) {
      indexes[item] = shard.placement.locate_state(changes[item].state).index;
      subscriptions.prefetch_list(indexes[item]);
    }
    for (std::size_t item = 0; item < group_size; ++item) {
      subscriptions.for_each_subscriber(indexes[item], [&](Rank rank) {
        outbox[rank].push_back(changes[item]);
        ++copy_count;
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

 private:
  void gather_changes(std::span<const ChildChange> changes);
  void send_messages(std::span<const ChildChange> changes,
                     std::vector<Outbox<BlockMemberCount>> member_counts);

  const RefineContext& context_;
  std::span<EdgeIndex> indexes_;
  RankPartition& partition_;
  Fingerprints& fingerprints_;
  std::optional<Subscriptions> subscriptions_;
};

}  // namespace dfamin
