// A shortcut that copies the edges of a cluster of unvisited states to one rank, its *host*, which then
// searches any number of levels within the cluster in one step.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "refine/reachability/local_search.h"

namespace dfamin {

class GuestGraph {
 public:
  /// Collective. `hosts` has the host of each unvisited state by LocalIndex, or kNoRank.
  GuestGraph(const RefineContext& context, LocalSearch& search, Buffer<Rank> hosts);

  /// Collective. The hosts search from the guests that their owners have visited since the last call. They
  /// tell the owners each guest that they visit, and add the targets that are no guests to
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
  void expand_guests();

  const Shard& shard_;
  LocalSearch& search_;
  Buffer<Rank> hosts_;        ///< By LocalIndex. kNoRank once the host was told that the state is visited.
  std::size_t first_unsent_;  ///< In SearchState::queue: the start of the last frontier, which may have been
                              ///< reordered.
  unsigned idle_call_count_ = 0;

  /// A record is a guest, the number of its targets, and those targets.
  std::vector<Buffer<StateId>> record_buffers_;
  absl::flat_hash_map<StateId, const StateId*> records_;  ///< By guest. Null once it is visited.
  Buffer<QueueEntry> queue_;
};

}  // namespace dfamin
