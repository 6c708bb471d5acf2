#include "refine/reachability/level_search.h"

#include <optional>

#include "refine/index/row_sample.h"
#include "refine/reachability/cluster_search.h"
#include "refine/reachability/forest_search.h"
#include "refine/reachability/path_search.h"
#include "refine/reachability/shared_search.h"
#include "refine/reachability/state_clusters.h"

namespace dfamin {
namespace {

/// The steps before the first shortcut, in which a shallow automaton ends.
constexpr std::uint64_t kMinInitialStepCount = 16;
/// The steps over which the rate of the search is measured.
constexpr std::uint64_t kRateInterval = 8;
/// Half the exchanges of a shortcut. It is priced below its cost, because the rate of a rule set keeps
/// falling.
constexpr std::uint64_t kMinShortcutCost = 24;
/// Paths and clusters wait for this many steps, because they cost more than a forest.
constexpr std::uint64_t kMinStepsWithoutForest = 112;
/// The first shortcut waits until the steps have cost this fraction of it, because the rate of a young search
/// says little.
constexpr std::uint64_t kCostPerInitialStep = 8;
/// The cost of a shared bitmap, which is contended, in the cheap steps of ranks that share memory.
constexpr std::uint64_t kSharedSearchCost = 1024;
/// Paths take far fewer bytes than clusters, but often leave work for those. So they are skipped if a rank's
/// unvisited states are fewer than this fraction of a batch.
constexpr StateId kBatchesPerPathState = 64;
/// A shortcut has failed if it leaves more than this fraction unvisited. If all have, the next ones wait
/// kBackoffFactor times longer.
constexpr double kMaxUnvisitedFraction = 0.75;
constexpr std::uint64_t kBackoffFactor = 64;
/// A step in which all ranks together send at most this many targets predicts a sparse exchange.
constexpr std::uint64_t kMaxSparseTargetCount = 4096;

enum StepCounter { kSentCount = SearchMonitor::kFirstFreeCounter, kMaxDepth };

/// Collective. Whether almost all states have one target. Only pointer doubling visits those in parallel.
bool is_mostly_paths(const Shard& shard, const ForwardEdges& edges) {
  constexpr StateId kMinStatesPerBranch = 1024;
  const StateId max_branch_count = shard.shape.state_count / kMinStatesPerBranch;
  StateId branch_count = 0;
  for (LocalIndex index{}; index < shard.local_state_count && branch_count <= max_branch_count; ++index) {
    branch_count += static_cast<StateId>(edges.get_targets(index).size() > 1);
  }
  return all_reduce_value(shard.communicator, branch_count) <= max_branch_count;
}

class LevelSearch {
 public:
  LevelSearch(const RefineContext& context, const ForwardEdges& edges, std::span<std::uint32_t> depths,
              bool is_resumed)
      : context_(context),
        shard_(context.shard),
        is_forced_(context.options.jump_mode == JumpMode::kForced),
        is_resumed_(is_resumed),
        monitor_(context, depths, is_resumed),
        search_(context, edges, depths),
        outbox_(shard_.rank_count) {}

  void visit_reachable_states() {
    if (!run_steps_until_slow(std::max(estimate_shortcut_cost() / kCostPerInitialStep, kMinInitialStepCount)))
      return;
    if (shard_.profile.shares_memory && !is_mostly_paths(shard_, search_.edges))
      return search_shared_memory(context_, search_.edges, search_.state.depths, is_resumed_);
    const bool uses_forests = can_use_forests();
    if (!uses_forests && !run_steps_until_slow(kMinStepsWithoutForest)) return;
    for (std::uint64_t delay = 4 * kRateInterval;;) {
      const StateId old_count = monitor_.get_unvisited_count();
      if ((uses_forests && !search_with_forests()) || !search_with_paths() || !search_with_clusters()) return;
      if (has_progressed_since(old_count)) continue;
      delay = std::min<std::uint64_t>(delay * kBackoffFactor, kNoState);
      if (!run_steps_until_slow(delay)) return;
    }
  }

 private:
  /// Collective. Selecting parents sends an offer for each patch whose target is not hot, which costs too
  /// much on incompressible rows.
  bool can_use_forests() const {
    constexpr std::uint64_t kMaxPatchesPerRow = 12;
    if (shard_.placement.get_max_owned_count() >= 1U << (31 - shard_.chunk_bits)) return false;
    return is_forced_ || context_.input.get_patches_per_chunk() >> shard_.chunk_bits <= kMaxPatchesPerRow ||
           has_shared_targets(context_);
  }

  // Each function that runs steps returns whether the search goes on.

  /// A forest ends before each long cycle of parents, so there is a new one once the search has entered
  /// those.
  bool search_with_forests() {
    clusters_.reset();
    const Buffer<StateId> parents = select_hottest_parents(context_, search_.edges);
    for (unsigned failure_count = 0; failure_count < 2;) {
      const StateId old_count = monitor_.get_unvisited_count();
      forest_.emplace(context_, search_.state, parents);
      if (!run_steps_while_accelerating() || !run_steps_until_slow(kRateInterval)) return false;
      failure_count += has_progressed_since(old_count) ? 0 : 1;
    }
    forest_.reset();
    return true;
  }

  bool search_with_paths() {
    const StateId rank_share = monitor_.get_unvisited_count() / shard_.rank_count;
    // Paths and clusters work better if they know the visited states, which are cheap to send while they are
    // few.
    if (search_.known_states.is_exact() &&
        (shard_.shape.state_count - monitor_.get_unvisited_count()) / 4 < rank_share)
      search_.known_states.insert_visited_states(search_.state.is_visited);
    if (!is_forced_ && rank_share < context_.options.batch_record_count / kBatchesPerPathState) return true;
    visit_long_paths(context_, search_);
    return run_steps_until_slow(4 * kRateInterval);
  }

  bool search_with_clusters() {
    clusters_.reset();
    clusters_.emplace(context_, search_, assign_clusters_to_ranks(context_, search_));
    return run_steps_until_slow(8 * kRateInterval);
  }

  bool has_progressed_since(StateId unvisited_count) const {
    return monitor_.get_unvisited_count() <= kMaxUnvisitedFraction * unvisited_count;
  }

  /// In steps. A shortcut takes a rank about 1 µs for an unvisited state. It takes a quarter of that for any
  /// state, and far less if it reuses the parents of a forest. A step takes 2 ms, and 110 µs for each
  /// rank, because it waits for the slowest one (journal/machine-pauses.md).
  std::uint64_t estimate_shortcut_cost() const {
    if (shard_.profile.shares_memory) return kSharedSearchCost;
    const std::uint64_t fixed_us = shard_.shape.state_count / (forest_ ? 32 : 4);
    const std::uint64_t work_us = (fixed_us + monitor_.get_unvisited_count()) / shard_.rank_count;
    const std::uint64_t step_us = 2000 + 110 * shard_.rank_count;
    return kMinShortcutCost + work_us / step_us;
  }

  /// Runs `step_count` steps, and then more until their rate leaves enough steps to repay a shortcut, or they
  /// have cost two shortcuts.
  bool run_steps_until_slow(std::uint64_t step_count) {
    if (is_forced_) return run_steps(2);
    for (std::uint64_t extra_count = 0;; extra_count += step_count) {
      const StateId old_count = monitor_.get_unvisited_count();
      if (!run_steps(step_count)) return false;
      const StateId count = monitor_.get_unvisited_count();
      const std::uint64_t cost = estimate_shortcut_cost();
      if (count > (old_count - count) * cost / step_count || extra_count >= 2 * cost) return true;
      step_count = kRateInterval;
    }
  }

  /// Many small trees speed a search up only gradually.
  bool run_steps_while_accelerating() {
    for (StateId last_gain = 0;;) {
      const StateId old_count = monitor_.get_unvisited_count();
      if (!run_steps(kRateInterval)) return false;
      const StateId gain = old_count - monitor_.get_unvisited_count();
      if (gain - gain / 8 <= std::exchange(last_gain, gain)) return true;
    }
  }

  bool run_steps(std::uint64_t step_count) {
    for (; step_count != 0; --step_count) {
      if (!run_step()) return false;
    }
    return true;
  }

  /// Once the ranks have sent this many targets each, it costs less to tell them all visited states than to
  /// let them send those again.
  std::uint32_t get_sharing_threshold() const {
    constexpr StateId kStatesPerTarget = 32;
    constexpr std::uint32_t kMinThreshold = 16;
    if (!search_.known_states.is_exact() || shard_.rank_count == 1)
      return std::numeric_limits<std::uint32_t>::max();
    return shard_.shape.state_count / kStatesPerTarget + kMinThreshold;
  }

  bool run_step() {
    SearchState& state = search_.state;
    if (clusters_ && !clusters_->search_from_new_states()) clusters_.reset();
    search_.expand_frontier(std::min(context_.options.batch_record_count, get_sharing_threshold()));
    for (const StateId target : search_.remote_targets) {
      const StateLocation owner = shard_.placement.locate_state(target);
      outbox_[owner.rank].push_back(owner.index);
    }
    search_.remote_targets.clear();
    if (forest_) forest_->announce_roots(outbox_);
    std::uint32_t sent_count = 0;
    for (const Buffer<LocalIndex>& message : outbox_) sent_count += message.size();
    Summary summary =
        monitor_.make_summary(state.visited_count, sent_count != 0 || !state.get_frontier().empty());
    summary[kSentCount] = sent_count;
    summary[kMaxDepth] = state.max_depth > max_depth_ ? state.max_depth : 0;
    const Delivery<LocalIndex> delivery =
        exchange_records(shard_.communicator, outbox_, {.summary = summary, .is_sparse = is_sparse_});

    for (const Summary& source : delivery.summaries) max_depth_ = std::max(max_depth_, source[kMaxDepth]);
    for (const Buffer<LocalIndex>& message : delivery.messages) receive_message(message);
    if (!monitor_.finish_step(delivery.summaries)) return false;
    const std::uint64_t total_sent_count = sum_summaries(delivery.summaries, kSentCount);
    is_sparse_ = total_sent_count <= kMaxSparseTargetCount;
    if (2 * total_sent_count / shard_.rank_count >= get_sharing_threshold()) {
      search_.known_states.insert_visited_states(state.is_visited);
    }
    return true;
  }

  void receive_message(std::span<const LocalIndex> message) {
    // A tree uses up depths even if most of its states are visited.
    const bool visits_trees =
        forest_ && std::uint64_t{max_depth_} + 1 + forest_->get_height() + monitor_.get_unvisited_count() <
                       kUnvisitedDepth;
    for (const LocalIndex index : message) {
      if (index < shard_.local_state_count) {
        search_.state.visit_state(index, max_depth_ + 1);
      } else if (visits_trees) {
        forest_->visit_tree(index, max_depth_ + 1);
      }
    }
  }

  const RefineContext& context_;
  const Shard& shard_;
  bool is_forced_;
  bool is_resumed_;
  SearchMonitor monitor_;
  LocalSearch search_;
  std::optional<ForestSearch> forest_;
  std::optional<ClusterSearch> clusters_;
  Outbox<LocalIndex> outbox_;
  std::uint32_t max_depth_ = 0;  ///< Of all ranks, before the last exchange.
  bool is_sparse_ = false;
};

}  // namespace

void search_by_levels(const RefineContext& context, std::span<std::uint32_t> depths, bool is_resumed) {
  const ForwardEdges edges(context);
  LevelSearch(context, edges, depths, is_resumed).visit_reachable_states();
}

}  // namespace dfamin
