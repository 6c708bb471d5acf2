// Reachability: each mapped state but the start has a mapped predecessor of lower search depth, or of lower
// number if no depths are stored.
#pragma once

#include "verify/kernels/row_sweep.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The evidence travels with the requests that look up the state map, so this class answers those too.
class ReachabilityCheck {
 public:
  /// Collective. Restores the saved progress. Targets can be visited after the next exchange.
  ReachabilityCheck(const Context& context, std::span<const StateId> state_map, Buffer<SearchDepth> depths);

  /// Returns the kSearchDepthColumn of a local `chunk`.
  std::span<const SearchDepth> select_depths(const Chunk& chunk) const;

  using PieceVisitor = absl::FunctionRef<void(const RowPiece&, std::span<const StateId> mapped_targets)>;

  /// Records the edges of `batch`. Calls `visit` with each piece and the output states of its patch targets.
  void visit_targets(const RowBatch& batch, PieceVisitor visit) const;

  /// Requires an exchange after the last batch of any rank.
  void check_all_proved() const;

  /// Collective. Returns a value for Progress::unproved_states.
  Dataset write_unproved_states() const;

 private:
  struct Target {
    StateId output_state;
    SearchDepth unproved_depth;  ///< The depth while the state needs a predecessor, and then 0.
  };

  static StateId visit_target(Target& target, SearchDepth source_depth) {
    const std::atomic_ref depth(target.unproved_depth);
    if (source_depth < depth.load(std::memory_order_relaxed)) depth.store(0, std::memory_order_relaxed);
    return target.output_state;
  }

  /// A repeated request may still be running.
  static bool is_unproved(Target& target) {
    return std::atomic_ref(target.unproved_depth).load(std::memory_order_relaxed) != 0;
  }

  void find_source_depths(const RowPiece& piece, std::span<SearchDepth> source_depths) const;

  const Shard& shard_;
  /// Without stored depths, every target has depth 1, and a source has depth 0 if it precedes its target and
  /// depth 1 if not. A request then carries one bit.
  bool has_depths_;
  Buffer<SearchDepth> depths_;  ///< By local index, if `has_depths_`.
  DistributedArray<Target> targets_;
  CheckedLookup<Target, Placement, visit_target, SearchDepth> lookup_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
