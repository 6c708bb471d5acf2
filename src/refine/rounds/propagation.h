// The first step of a round: the last round's changes reach the fingerprints of their predecessors.
#pragma once

#include "refine/rounds/fingerprints.h"
#include "refine/rounds/rank_partition.h"
#include "refine/rounds/round_plan.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

class ChangePropagator {
 public:
  /// Without `subscriptions`, the edges are indexed on demand. The other arguments outlive this object.
  ChangePropagator(const RefineContext& context, std::span<EdgeIndex> indexes,
                   std::optional<Subscriptions> subscriptions, RankPartition& partition,
                   Fingerprints& fingerprints);

  /// Collective. Builds the entries of the edge indexes and the subscriptions, unless they exist.
  const Subscriptions& index_edges();

  /// Collective. Also enters the new blocks in the block tables of their owners.
  void deliver_messages(PendingMessages pending, const RoundPlan& plan);

 private:
  void gather_changes(const ChangePages& changes);
  void send_messages(ChangePages changes, Outbox<BlockMemberCount> member_counts);

  const RefineContext& context_;
  std::span<EdgeIndex> indexes_;
  RankPartition& partition_;
  Fingerprints& fingerprints_;
  std::optional<Subscriptions> subscriptions_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
