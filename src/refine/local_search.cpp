#include "refine/local_search.h"

namespace dfamin {
namespace {

// GCC drops a call of a function that only prefetches.
[[gnu::always_inline]] inline void prefetch_frontier(const SearchState& state, const ForwardEdges& edges) {
  constexpr std::size_t kRowPrefetchDistance = 8;
  const std::span<const LocalIndex> frontier = state.get_frontier();
  if (frontier.size() <= 2 * kRowPrefetchDistance) return;
  edges.prefetch_row(frontier[2 * kRowPrefetchDistance]);
  __builtin_prefetch(&state.depths[frontier[kRowPrefetchDistance]]);
  const std::span<const StateId> row = edges.get_targets(frontier[kRowPrefetchDistance]);
  for (std::size_t offset = 0; offset < row.size(); offset += 16) __builtin_prefetch(&row[offset]);
}

}  // namespace

LocalSearch::LocalSearch(const RefineContext& context, SearchState& state)
    : shard(context.shard),
      state(state),
      edges(context, [](LocalIndex) { return true; }),
      known_states(shard.shape.state_count) {}

void LocalSearch::expand_frontier(std::size_t target_limit) {
  while (!state.get_frontier().empty() && remote_targets.size() < target_limit) {
    prefetch_frontier(state, edges);
    const LocalIndex index = state.queue[state.expanded_count++];
    const std::uint32_t depth = state.depths[index] + 1;
    if (shard.rank_count == 1) {
      for (const StateId target : edges.get_targets(index)) state.visit_state(target, depth);
      continue;
    }
    for (const StateId target : edges.get_targets(index)) {
      if (!known_states.insert_state(target)) continue;
      const StateLocation owner = shard.placement.locate_state(target);
      if (owner.rank == shard.rank) {
        state.visit_state(owner.index, depth);
      } else {
        remote_targets.push_back(target);
      }
    }
  }
}

}  // namespace dfamin
