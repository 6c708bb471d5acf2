// Predicts which hot states would send a speculative change in vain. A state is *hot* if it has many times
// the mean in-degree. Everything here depends on the input alone.
#pragma once

#include "refine/rounds/rank_partition.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The hottest member of a block on one rank.
struct PivotCandidate {
  BlockId block;
  std::uint32_t in_degree;
  PackedId state;
};

/// The hot states of one rank.
///
/// The *pivot* of a block is its hottest member, if that is hot. Sizes are weighted, so a pivot seldom gets a
/// new block. It is also the pivot of its subblock. The other subblocks have none until the next election.
class HotStates {
 public:
  /// Collective. `pivots` are those of the log. The other arguments outlive this object.
  HotStates(const RefineContext& context, std::span<const EdgeIndex> indexes,
            const Subscriptions& subscriptions, const RankPartition& partition,
            std::span<const StateId> pivots);

  /// Of all ranks.
  StateCount get_total_count() const { return total_count_; }
  std::uint32_t get_in_degree(StateId state) const {
    return subscriptions_.get_in_degree(shard_.placement.locate_state(state).index);
  }
  /// Returns BatchChange::in_degree.
  std::uint32_t get_sent_degree(std::uint32_t in_degree) const {
    return in_degree >= min_in_degree_ / kMinAmplification ? in_degree : 0;
  }

  /// Starts an election. Returns the candidates by the owner of their block. No member may be linked.
  Outbox<PivotCandidate> list_candidates() const;
  /// Returns the best of the `candidates` of each block, by the owner of the state.
  Outbox<StateId> elect_pivots(const Outbox<PivotCandidate>& candidates) const;
  /// Returns those of the local `pivots` that are new.
  Buffer<StateId> add_pivots(std::span<const StateId> pivots);
  /// Requires a hot state.
  bool is_pivot(Position position) const { return is_pivot_[find_index(position)]; }

  /// Forgets the changes of the previous step.
  void start_step() { ++step_; }
  void add_changes(std::span<const BatchChange> changes);
  /// Whether a touched state is hot, and much hotter than each of its targets that changed in this step. That
  /// holds where a literal leads back to the root of a trie, but not for the hot states of a counter.
  bool is_amplifying(Position position, std::uint32_t in_degree) const {
    return in_degree >= min_in_degree_ &&
           target_degrees_[find_index(position)] < pack_pair(step_, in_degree / kMinAmplification);
  }

 private:
  static constexpr std::uint32_t kMinAmplification = 2;

  std::size_t find_index(Position position) const {
    return std::ranges::lower_bound(positions_, position) - positions_.begin();
  }

  const Shard& shard_;
  std::span<const EdgeIndex> indexes_;
  const Subscriptions& subscriptions_;
  const RankPartition& partition_;
  std::uint64_t min_in_degree_;
  StateCount total_count_;
  std::uint32_t step_ = 0;
  Bitmap is_hot_;               ///< By position.
  Buffer<Position> positions_;  ///< Ascending. The next two have an element for each.
  Buffer<bool> is_pivot_;
  /// The last step in which a target changed, and the greatest in-degree of such a target.
  Buffer<std::uint64_t> target_degrees_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
