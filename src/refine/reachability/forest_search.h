// A shortcut that visits a whole tree of states as soon as its root is visited.
//
// The parent of a state is its predecessor of greatest in-degree. In an automaton compiled from rules, that
// is the one whose shortest word is a suffix of those of the others. So the parents lead toward the start,
// and end in a short cycle around a hot state, which the search reaches within a few steps of entering its
// part of the automaton.
#pragma once

#include "refine/reachability/local_search.h"

namespace dfamin {

/// Collective. Returns the parent of each state by LocalIndex, or kNoState. The in-degrees are those of a
/// sample.
Buffer<StateId> select_hottest_parents(const RefineContext& context, const ForwardEdges& edges);

class ForestSearch {
 public:
  /// Collective. Finds the tree of each unvisited state by pointer jumping. The roots are the visited states,
  /// those without a parent, and one state of each short cycle. A state whose parents lead into a long cycle
  /// is in no tree. Requires that no rank has 2^31 states.
  ForestSearch(const RefineContext& context, SearchState& state, Buffer<StateId> parents);

  /// For each root that was expanded since the last call, appends a *tree ID* for each rank that has states
  /// of its tree. It is no less than the state count of that rank, and so can share a message with the
  /// indexes of states.
  void announce_roots(Outbox<LocalIndex>& outbox);

  /// Visits the local states of a tree. Requires that no visited state is deeper than `root_depth`.
  void visit_tree(LocalIndex tree_id, std::uint32_t root_depth);

  /// The greatest distance of a state from its root. Equal on all ranks.
  std::uint32_t get_height() const { return height_; }

 private:
  struct Subscription {
    LocalIndex root;
    Rank rank;
    LocalIndex tree_id;
  };

  void subscribe_to_roots(const RefineContext& context);

  const Shard& shard_;
  SearchState& state_;
  Buffer<std::uint64_t> members_;       ///< Ascending pairs (root, LocalIndex).
  Buffer<std::uint32_t> distances_;     ///< From the root, by LocalIndex.
  Buffer<Subscription> subscriptions_;  ///< To the roots of this rank, in their order.
  Bitmap is_root_;
  std::size_t announced_count_ = 0;  ///< A prefix of SearchState::queue.
  std::uint32_t height_ = 0;
};

}  // namespace dfamin
