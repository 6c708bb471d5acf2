#pragma once

#include "refine/bitmap.h"
#include "shard/placement.h"

namespace dfamin {

inline constexpr std::uint32_t kUnvisitedDepth = std::numeric_limits<std::uint32_t>::max();

/// One rank's part of the search for reachable states. Each visited state but the start has a visited
/// predecessor of lower depth, which lets the verifier check reachability in one pass. Depths need not be
/// shortest, and are below the number of visited states.
struct SearchState {
  explicit SearchState(StateId state_count) : depths(state_count, kUnvisitedDepth), is_visited(state_count) {
    queue.reserve(state_count);
  }

  /// Has no effect on a visited state.
  void visit_state(LocalIndex index, std::uint32_t depth) {
    if (is_visited.test_bit(index)) return;
    is_visited.set_bit(index);
    depths[index] = depth;
    max_depth = std::max(max_depth, depth);
    queue.push_back(index);
  }

  /// The visited states whose targets are not visited yet.
  std::span<const LocalIndex> get_frontier() const { return std::span(queue).subspan(expanded_count); }

  Buffer<std::uint32_t> depths;
  Bitmap is_visited;
  Buffer<LocalIndex> queue;  ///< All visited states.
  std::size_t expanded_count = 0;
  std::uint32_t max_depth = 0;
};

}  // namespace dfamin
