#pragma once

#include <optional>

#include "refine/jumps/search_tree.h"

namespace dfamin {

/// The distance of each state from the start. It depends only on the automaton, so it is computed once in an
/// epoch.
///
/// If a sample shows that the states are numbered about breadth-first, these are the depths in the tree of
/// lowest predecessors. They cost a fraction of the exact ones, and an error can only make a jump less
/// effective.
class StateDepths {
 public:
  /// Collective.
  explicit StateDepths(const RefineContext& context);

  std::uint32_t get_depth(LocalIndex index) const { return depths_[index]; }

  /// Collective. The tree has its depths.
  const SearchTree& get_tree();

 private:
  void compute_exact_depths();

  const RefineContext& context_;
  std::optional<SearchTree> tree_;
  Buffer<std::uint32_t> depths_;
};

}  // namespace dfamin
