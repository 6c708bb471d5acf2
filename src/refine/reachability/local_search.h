#pragma once

#include "refine/index/forward_edges.h"
#include "refine/reachability/known_states.h"
#include "refine/reachability/search_state.h"

namespace dfamin {

/// The steps of the search by levels that need no communication.
struct LocalSearch {
  LocalSearch(const RefineContext& context, const ForwardEdges& edges, std::span<std::uint32_t> depths);

  /// Expands the frontier to closure over this rank's states, or until `remote_targets` has `target_limit`
  /// elements.
  void expand_frontier(std::size_t target_limit);

  /// Returns the targets of a state, without itself and the known states. Valid until `known_states` is used
  /// again.
  std::span<const StateId> list_unknown_targets(LocalIndex index) {
    return known_states.select_unknown_states(edges.get_targets(index), shard.get_state(index));
  }

  const Shard& shard;
  SearchState state;
  const ForwardEdges& edges;
  KnownStates known_states;        ///< Visited, or in the `remote_targets` of some rank.
  Buffer<StateId> remote_targets;  ///< Of expanded states. No collective operation has delivered them yet.

 private:
  void sort_wide_frontier();

  std::size_t level_end_ = 0;  ///< In `state.queue`: the end of the prefix that sort_wide_frontier has seen.
};

}  // namespace dfamin
