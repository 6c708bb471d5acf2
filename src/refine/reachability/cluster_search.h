// A shortcut that copies the edges of a cluster of unvisited states to one rank, which then searches any
// number of levels within the cluster in one step. The copy of a state is its *replica*.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "refine/reachability/local_search.h"

namespace dfamin {

class ClusterSearch {
 public:
  /// Collective. `replica_ranks` has the rank for each unvisited state by LocalIndex, or kNoRank.
  ClusterSearch(const RefineContext& context, LocalSearch& search, Buffer<Rank> replica_ranks);

  /// Collective. The ranks search from the replicas whose states the owners have visited since the last call.
  /// They tell the owners each replica that they visit, and add the targets of which they have no replica to
  /// LocalSearch::remote_targets. Returns whether the recent calls had enough work to repay their exchanges.
  bool search_from_new_states();

 private:
  struct QueueEntry {
    const StateId* record;
    std::uint32_t depth;
  };

  void receive_records(Buffer<StateId> records);
  /// Returns whether some rank has sent a state.
  bool receive_new_states();
  void expand_replicas();

  const Shard& shard_;
  LocalSearch& search_;
  Buffer<Rank> replica_ranks_;  ///< By LocalIndex. kNoRank once that rank was told that the state is visited.
  std::size_t first_unsent_;  ///< In SearchState::queue: the start of the last frontier, which may have been
                              ///< reordered.
  unsigned idle_call_count_ = 0;

  /// A record is a state, the number of its targets, and those targets.
  std::vector<Buffer<StateId>> record_buffers_;
  absl::flat_hash_map<StateId, const StateId*> records_;  ///< By state. Null once it is visited.
  Buffer<QueueEntry> queue_;
};

}  // namespace dfamin
