#pragma once

#include "base/sort.h"
#include "refine/search/depth_search.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Both arrays are by LocalIndex.
struct ParentGraph {
  Buffer<StateId> parents;
  Buffer<std::uint8_t> degree_widths;  ///< The bit widths of the in-degrees within a sample of the rows.
};

/// Collective. The parent of a state is its predecessor of greatest in-degree. In an automaton compiled from
/// rules, that is the one whose shortest word is a suffix of those of the others. So the parents lead toward
/// the start, and end in a short cycle around a hot state, which the search reaches within a few steps of
/// entering its part of the automaton. Without `has_hot_targets`, the parents are random.
ParentGraph build_parent_graph(const RefineContext& context, const ForwardEdges& edges, bool has_hot_targets);

/// Visits a whole tree of states as soon as its root is expanded.
class ForestShortcut final : public Shortcut {
 public:
  /// Collective. Finds the *root* of each unvisited state by pointer jumping. That is its nearest visited
  /// ancestor, or else the one of greatest in-degree.
  ForestShortcut(const RefineContext& context, DepthSearch& search, const ParentGraph& graph);

  std::span<const Rank> get_subscribers(LocalIndex index) const override;
  void visit_descendants(StateId state, SearchDepth depth) override;

 private:
  using TreeMember = SortKey<StateId, LocalIndex>;  ///< A root, and a state of its tree.

  void subscribe_to_roots(const RefineContext& context);

  DepthSearch& search_;
  Buffer<TreeMember> members_;     ///< Ascending.
  Buffer<SearchDepth> distances_;  ///< From the root, by LocalIndex.
  SearchDepth height_ = 0;         ///< The greatest distance on any rank.
  Bitmap is_root_;
  Buffer<LocalIndex> roots_;  ///< Of this rank, ascending, and once for each subscriber.
  Buffer<Rank> subscribers_;  ///< For each element of `roots_`, a rank with states of its tree.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
