// The graph whose nodes are the trees of a SpanningForest, each named by its root.
//
// The edges of a tree are at its *home*, a rank that a hash of the root selects, and a *step* follows them in
// one exchange. Once few are left, each rank gets a copy of all, and follows them without communication.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "refine/context.h"
#include "refine/paths/forest.h"
#include "refine/recent_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Saturates below kUnvisitedDepth.
inline SearchDepth add_depths(SearchDepth depth, std::uint64_t distance) {
  return to_id(std::min<std::uint64_t>(depth + distance, kUnvisitedDepth - 1));
}

/// `entry` has a path of length `depth` from the start. It is `root`, or a member of that tree with a
/// transition to `root`.
struct TreeVisit {
  SearchDepth get_root_depth() const { return add_depths(depth, entry == root ? 0 : 1); }

  PackedId root;
  PackedId entry;
  PackedId depth;
};

/// Any edge or offer may be dropped if its message is full.
class TreeGraph {
 public:
  /// Receives the index of a local state, and the visit of its tree.
  using MemberVisitor = absl::FunctionRef<void(LocalIndex, const TreeVisit&)>;

  explicit TreeGraph(const RefineContext& context);

  /// Returns false only if it was called with the same roots before. One edge for each such pair is enough.
  bool insert_pair(StateId source, StateId target) {
    const std::uint64_t key = mix_bits(source) + target;
    return std::exchange(recent_pairs_[hash_to_slot(key, kPairCacheBits)], key) != key;
  }

  /// The `depth` of `visit` counts from the root `source`.
  void add_edge(StateId source, const TreeVisit& visit);

  /// Collective: one exchange. Call it once, after add_edge. Offers the tree of the start.
  void finish_edges();

  void add_offer(const TreeVisit& visit);

  /// Collective. Visits the offered trees, and all that the edges lead to from a visited one, or fewer if
  /// that exhausts the exchanges. Calls `visit_member` for their states, except those of `positions` whose
  /// root is kNoState. Returns false if no rank had an offer.
  bool visit_trees(std::span<const TreePosition> positions, MemberVisitor visit_member);

  /// Whether the steps and lookups have cost about as much as the shortcuts of a DepthSearch.
  bool is_exhausted() const { return exchange_count_ >= kMaxExchangeCount; }

 private:
  static constexpr unsigned kMaxExchangeCount = 192;
  static constexpr unsigned kPairCacheBits = 14;

  struct Edge {
    StateId get_source() const { return source; }

    PackedId source;
    TreeVisit visit;
  };
  using VisitMap = boost::unordered_flat_map<StateId, TreeVisit>;

  Rank get_home(StateId root) const;
  void sort_edges();
  void accept_visits(std::span<const TreeVisit> visits);
  bool replicate_graph();
  bool follow_edges();
  bool fetch_visits(std::span<const TreePosition> positions, std::size_t& end, VisitMap& visits);

  const Shard& shard_;
  std::uint64_t max_replicated_count_;  ///< Of edges, visits and offers. Equal on all ranks.
  std::size_t batch_size_;
  std::size_t message_capacity_;
  Outbox<Edge> edge_outbox_{shard_.rank_count};
  Buffer<std::uint64_t> recent_pairs_;  ///< A lossy set of the hashes of pairs of roots.
  Buffer<Edge> edges_;                  ///< By ascending `source`. One that was followed leads to kNoState.
  std::uint64_t unfollowed_count_ = 0;  ///< Of `edges_`.
  bool is_replicated_ = false;          ///< Equal on all ranks.
  RecentStates offered_roots_{shard_.shape.state_count};
  Outbox<TreeVisit> offers_{shard_.rank_count};  ///< By home.
  VisitMap visits_;                              ///< Empty outside visit_trees.
  unsigned exchange_count_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
