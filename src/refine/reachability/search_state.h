#pragma once

#include "refine/bitmap.h"
#include "refine/reachability/search_monitor.h"

namespace dfamin {

/// A message that visits a state.
struct Arrival {
  LocalIndex index;
  std::uint32_t depth;
};

/// One rank's visited states in the search by levels.
struct SearchState {
  /// Puts the states that `depths` has as visited into the frontier.
  explicit SearchState(std::span<std::uint32_t> depths) : depths(depths), is_visited(depths.size()) {
    queue.reserve(depths.size());
    for (LocalIndex index{}; index < depths.size(); ++index) {
      if (depths[index] != kUnvisitedDepth) visit_state(index, depths[index]);
    }
  }

  /// Adds a state to the frontier. Has no effect on a visited state.
  void visit_state(LocalIndex index, std::uint32_t depth) {
    if (is_visited.test_bit(index)) return;
    mark_visited(index, depth);
    queue.push_back(index);
  }

  /// For a state that is not visited, and that this rank need not expand.
  void mark_visited(LocalIndex index, std::uint32_t depth) {
    is_visited.set_bit(index);
    depths[index] = depth;
    max_depth = std::max(max_depth, depth);
    ++visited_count;
  }

  /// The visited states that are not expanded yet.
  std::span<const LocalIndex> get_frontier() const { return std::span(queue).subspan(expanded_count); }

  Buffer<LocalIndex> list_unvisited_states() const {
    Buffer<LocalIndex> indexes;
    for (LocalIndex index{}; index < depths.size(); ++index) {
      if (!is_visited.test_bit(index)) indexes.push_back(index);
    }
    return indexes;
  }

  std::span<std::uint32_t> depths;
  Bitmap is_visited;
  Buffer<LocalIndex> queue;
  std::size_t expanded_count = 0;
  StateId visited_count = 0;
  std::uint32_t max_depth = 0;  ///< Of the states that this rank has visited or expanded.
};

}  // namespace dfamin
