#include "refine/reachability/local_search.h"

#include "refine/sort.h"

namespace dfamin {

LocalSearch::LocalSearch(const RefineContext& context, const ForwardEdges& edges,
                         std::span<std::uint32_t> depths)
    : shard(context.shard), state(depths), edges(edges), known_states(shard, context.options) {}

void LocalSearch::expand_frontier(std::size_t target_limit) {
  const auto is_visited = [&](LocalIndex index) { return state.is_visited.test_bit(index); };
  std::size_t prefetched_end = 0;
  while (!state.get_frontier().empty() && remote_targets.size() < target_limit) {
    if (state.expanded_count == level_end_) sort_wide_frontier();
    if (state.expanded_count >= prefetched_end) {
      edges.prefetch_group(state.get_frontier(), is_visited);
      prefetched_end = std::min(state.expanded_count + ForwardEdges::kGroupSize, level_end_);
    }
    const LocalIndex index = state.queue[state.expanded_count++];
    for (const StateId target : known_states.insert_states(edges.get_targets(index, is_visited))) {
      const StateLocation owner = shard.placement.locate_state(target);
      if (owner.rank == shard.rank) {
        state.visit_state(owner.index, state.depths[index] + 1);
      } else {
        remote_targets.push_back(target);
      }
    }
  }
}

/// Makes the reads of rows and depths nearly sequential.
void LocalSearch::sort_wide_frontier() {
  constexpr std::size_t kMaxMeanGap = 64;
  level_end_ = state.queue.size();
  if (state.get_frontier().size() * kMaxMeanGap > shard.local_state_count)
    sort_keys(std::span(state.queue).subspan(state.expanded_count));
}

}  // namespace dfamin
