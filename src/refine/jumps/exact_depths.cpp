// Policy iteration: at intervals, the search improves the parents, and carries the depths down their tree.
// The intervals grow geometrically, so that takes a bounded share of the exchanges.
#include "refine/jumps/exact_depths.h"

#include "refine/reachability/shortcut_schedule.h"
#include "refine/search/parents.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// About half the exchanges of carry_depths.
constexpr std::uint64_t kMinTreeInterval = 16;
/// A search with a good tree ends within fewer of those intervals.
constexpr std::uint64_t kIntervalsBeforeNewTree = 4;
constexpr std::uint64_t kNewTreeBackoffFactor = 3;
/// For each state, if the search lasts while carry_depths runs.
constexpr std::uint64_t kSearchAndLinkBytes = 72;

/// A record of JumpProgress::search_states.
struct SearchState {
  PackedId parent;
  std::uint32_t awaits_expansion;
};

/// Collective. Each reachable state but the start has a predecessor with a lower key, and the others have
/// kNoState.
Buffer<SearchDepth> read_search_keys(const RefineContext& context) {
  const Shard& shard = context.shard;
  if (auto keys = load_saved_column<SearchDepth>(shard, context.checkpoint.quotient.search_depths))
    return *std::move(keys);
  Buffer<SearchDepth> keys(shard.local_state_count);
  for (LocalIndex index{}; index < keys.size(); ++index)
    keys[index] = shard.get_state(index) == shard.shape.start_state ? 0 : shard.get_state(index) + 1;
  return keys;
}

/// Collective. Replaces the parents that are no shallower than their children by the `improvers`.
void replace_deep_parents(const RefineContext& context, Buffer<StateId> improvers, StateDepths& forest) {
  Buffer<StateId>& parents = forest.parents;
  Worklist worklist(context);
  worklist.keep_states([&](LocalIndex index) {
    return improvers[index] != kNoState && parents[index] != kNoState && parents[index] != improvers[index];
  });
  worklist.look_up_targets<SearchDepth>(
      forest.depths, [&](LocalIndex index) { return parents[index]; },
      [&](LocalIndex index, SearchDepth parent_depth) {
        if (parent_depth < forest.depths[index]) improvers[index] = kNoState;
      });
  for (LocalIndex index{}; index < parents.size(); ++index) {
    if (improvers[index] != kNoState) parents[index] = improvers[index];
  }
}

/// All functions but copy_frontier, end_search and lower_depth are collective.
class ExactDepths {
 public:
  ExactDepths(const RefineContext& context, bool is_resumed, std::uint64_t spare_bytes)
      : context_(context), is_resumed_(is_resumed), spare_bytes_(spare_bytes) {}

  StateDepths compute_forest() && {
    load_progress();
    if (progress_.has_exact_depths == 0) {
      while (run_step()) continue;
      update_parents();
      if (shard_.profile.is_resumable) progress_.has_exact_depths = 1;
      save_progress();
    }
    return std::move(forest_);
  }

 private:
  void load_progress() {
    std::optional<Buffer<SearchDepth>> depths = load_saved_column<SearchDepth>(shard_, progress_.depths);
    forest_.parents.assign(shard_.local_state_count, kNoState);
    if (!depths) {
      forest_.depths.assign(shard_.local_state_count, kUnvisitedDepth);
      const StateLocation start = shard_.placement.locate_state(shard_.shape.start_state);
      if (start.rank == shard_.rank) lower_depth(start.index, 0);
      return;
    }
    forest_.depths = *std::move(depths);
    const Buffer<SearchState> states = read_column<SearchState>(shard_, progress_.search_states);
    for (LocalIndex index{}; index < shard_.local_state_count; ++index) {
      forest_.parents[index] = states[index].parent;
      if (states[index].awaits_expansion != 0) frontier_.set_bit(index);
    }
  }

  /// Requires update_parents since the last step.
  void save_progress() {
    if (!shard_.profile.is_resumable) return;
    copy_frontier();
    Buffer<SearchState> states(shard_.local_state_count);
    for (LocalIndex index{}; index < states.size(); ++index)
      states[index] = {forest_.parents[index], frontier_.test_bit(index) ? 1U : 0U};
    progress_.search_states = write_saved_column<SearchState>(context_, states);
    save_column<SearchDepth>(context_, forest_.depths, progress_.depths);
  }

  DepthSearch& start_search() {
    if (!search_)
      search_.emplace(context_, DepthGoal::kShortest, forest_.depths, is_resumed_, spare_bytes_, &frontier_);
    return *search_;
  }

  Buffer<StateId> build_search_tree(Buffer<SearchDepth> keys) {
    start_search().list_all_edges();
    return build_spanning_tree(context_, search_->get_edges(), std::move(keys));
  }

  void copy_frontier() {
    if (!search_) return;
    frontier_ = Bitmap(shard_.local_state_count);
    search_->for_each_frontier_state(
        [&](LocalIndex index, SearchDepth /*depth*/) { frontier_.set_bit(index); });
  }

  void end_search() {
    copy_frontier();
    search_.reset();
  }

  void lower_depth(LocalIndex index, SearchDepth depth) {
    if (search_) return search_->lower_depth(index, depth);
    forest_.depths[index] = depth;
    frontier_.set_bit(index);
  }

  void update_parents() {
    if (std::exchange(has_improvers_, false))
      replace_deep_parents(context_, search_->take_improvers(), forest_);
  }

  /// Runs the stages that are due, and a step. Returns whether the search goes on.
  bool run_step() {
    DepthSchedule& schedule = progress_.depth_schedule;
    if (schedule.next_tree_step == 0 && (is_resumed_ || schedule.step_count >= min_interval_)) {
      attach_unvisited_states();
      schedule.next_tree_step = ++schedule.step_count;  // Not 0, even before the first step.
      if (is_resumed_) save_progress();
    }
    if (schedule.next_tree_step != 0 && schedule.step_count >= schedule.next_tree_step) {
      const bool has_unsaved_steps = has_improvers_;
      update_parents();
      // Saved links must have been made from the saved parents and depths.
      if (is_resumed_ && has_unsaved_steps) save_progress();
      if (is_short_of_memory_) end_search();
      carry_depths(context_, forest_.parents, forest_.depths,
                   std::bind_front(&ExactDepths::lower_depth, this), is_resumed_);
      schedule.next_tree_step = schedule.step_count + std::max(min_interval_, schedule.step_count / 4);
      if (is_resumed_) save_progress();
    }
    if (++own_step_count_ == new_tree_step_) {
      new_tree_step_ *= kNewTreeBackoffFactor;
      try_frontier_tree();
    }
    ++schedule.step_count;
    has_improvers_ = true;
    if (!start_search().run_steps(1)) return false;
    if (search_->is_save_due()) {
      update_parents();
      save_progress();
    }
    return true;
  }

  /// Gives the unvisited states their parents in the proof of reachability.
  void attach_unvisited_states() {
    update_parents();
    const Buffer<StateId> parents = has_ascending_tree(context_)
                                        ? select_lowest_parents(context_)
                                        : build_search_tree(read_search_keys(context_));
    for (LocalIndex index{}; index < parents.size(); ++index) {
      if (forest_.depths[index] == kUnvisitedDepth) forest_.parents[index] = parents[index];
    }
  }

  /// Only the states whose depths can still fall count as unvisited.
  Buffer<SearchDepth> list_frontier_keys() const {
    SearchDepth min_depth = kUnvisitedDepth;
    for (LocalIndex index{}; index < shard_.local_state_count; ++index) {
      if (frontier_.test_bit(index)) min_depth = std::min(min_depth, forest_.depths[index]);
    }
    min_depth = all_reduce_value(shard_.communicator, min_depth, std::ranges::min);
    Buffer<SearchDepth> keys(shard_.local_state_count);
    for (LocalIndex index{}; index < keys.size(); ++index)
      keys[index] = frontier_.test_bit(index) || forest_.depths[index] <= min_depth ? 0 : kUnvisitedDepth;
    return keys;
  }

  /// Returns the tree of a search with shortcuts from the frontier.
  Buffer<StateId> build_frontier_tree(Buffer<SearchDepth> keys) const {
    DepthSearch search(context_, DepthGoal::kHint, keys, /*is_resumed=*/false, spare_bytes_, &frontier_);
    search_with_shortcuts(context_, search);
    return build_spanning_tree(context_, search.get_edges(), keys);
  }

  /// A tree is useless for a chain that it enters through its end, and the search would pass that chain at
  /// one level a step. A tree from the frontier enters it through its start.
  void try_frontier_tree() {
    update_parents();
    if (is_resumed_) save_progress();
    end_search();
    Buffer<SearchDepth> keys = list_frontier_keys();
    SpilledArrays spilled(shard_);
    spilled.spill_array(forest_.depths);
    spilled.spill_array(forest_.parents);
    const Buffer<StateId> parents = build_frontier_tree(std::move(keys));
    spilled.restore_arrays();
    carry_depths(
        context_, parents, forest_.depths,
        [&](LocalIndex index, SearchDepth depth) {
          lower_depth(index, depth);
          forest_.parents[index] = parents[index];
        },
        /*is_resumed=*/false);
  }

  const RefineContext& context_;
  const Shard& shard_ = context_.shard;
  JumpProgress& progress_ = context_.checkpoint.jump_progress;
  bool is_resumed_;
  std::uint64_t spare_bytes_;
  /// Equal on all ranks, because the start of a search is collective.
  bool is_short_of_memory_ =
      is_true_on_any_rank(shard_.communicator, lacks_memory(shard_, kSearchAndLinkBytes));
  std::uint64_t min_interval_ = context_.options.jump_mode == JumpMode::kForced ? 1 : kMinTreeInterval;
  /// Only the steps of this epoch count toward try_frontier_tree, which saves no progress.
  std::uint64_t own_step_count_ = 0;
  std::uint64_t new_tree_step_ = kIntervalsBeforeNewTree * min_interval_;
  StateDepths forest_;
  Bitmap frontier_{shard_.local_state_count};  ///< Outdated while `search_` exists.
  std::optional<DepthSearch> search_;
  bool has_improvers_ = false;
};

}  // namespace

StateDepths compute_exact_depths(const RefineContext& context, bool is_resumed, std::uint64_t spare_bytes) {
  return ExactDepths(context, is_resumed, spare_bytes).compute_forest();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
