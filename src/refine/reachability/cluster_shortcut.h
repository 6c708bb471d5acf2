#pragma once

#include <absl/container/flat_hash_map.h>

#include "refine/search/depth_search.h"

namespace dfamin {

/// Copies the rows of each cluster of unvisited states (state_clusters.h) to one rank, which then searches
/// any number of levels within the cluster in one step. The copy of a state is its *replica*.
class ClusterShortcut final : public Shortcut {
 public:
  /// Collective.
  ClusterShortcut(const RefineContext& context, DepthSearch& search);

  std::span<const Rank> get_subscribers(LocalIndex index) const override {
    return {&replica_ranks_[index], replica_ranks_[index] == kNoRank ? 0U : 1U};
  }
  void visit_descendants(StateId state, std::uint32_t depth) override;
  void finish_step() override;

 private:
  struct QueueEntry {
    const StateId* record;
    std::uint32_t depth;
  };

  /// Returns whether `state` has a replica on this rank.
  bool visit_replica(StateId state, std::uint32_t depth);

  DepthSearch& search_;
  Buffer<Rank> replica_ranks_;  ///< By LocalIndex, or kNoRank.
  /// A record is a state, the number of its targets, and those targets.
  std::vector<Buffer<StateId>> record_buffers_;
  absl::flat_hash_map<StateId, const StateId*> records_;  ///< By state. Null once it is visited.
  Buffer<QueueEntry> queue_;
  OfferCache cache_;  ///< Spares most lookups in `records_`.
};

}  // namespace dfamin
