#include "refine/reachability/shortcut_schedule.h"

#include "refine/reachability/forest_shortcut.h"
#include "refine/reachability/group_shortcut.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The steps over which the rate of the search is measured.
constexpr std::uint64_t kRateInterval = 8;
constexpr double kMinRateGrowth = 1.125;
/// Half the exchanges of a shortcut. It is priced below its cost, because the rate of a rule set keeps
/// falling.
constexpr std::uint64_t kMinShortcutCost = 24;
/// The first shortcut waits until the steps have cost this fraction of it, because the rate of a young search
/// says little.
constexpr std::uint64_t kCostPerInitialStep = 8;
/// A forest has failed if it leaves more than this fraction unvisited.
constexpr double kMaxUnvisitedFraction = 0.75;
/// The first groups serve for about as many steps as new shortcuts would cost, and the next ones
/// kBackoffFactor times longer.
constexpr std::uint64_t kFirstGroupStepCount = 256;
constexpr std::uint64_t kBackoffFactor = 32;

/// Collective. The cost of the rows in a shortcut, as a multiple of that of a rule set's.
std::uint64_t estimate_row_cost(const RefineContext& context) {
  constexpr std::uint64_t kPatchesPerRuleSetRow = 6;
  const std::uint64_t patch_count = context.input.get_patches_per_chunk() >> context.shard.chunk_bits;
  return patch_count <= 2 * kPatchesPerRuleSetRow || context.input.has_shared_targets()
             ? 1
             : patch_count / kPatchesPerRuleSetRow;
}

/// Each function that runs steps returns whether the search goes on.
class ShortcutSchedule {
 public:
  ShortcutSchedule(const RefineContext& context, DepthSearch& search)
      : context_(context), shard_(context.shard), search_(search), row_cost_(estimate_row_cost(context)) {}

  void finish_search() {
    if (!run_steps_until_slow(std::max(estimate_shortcut_cost() / kCostPerInitialStep, kRateInterval)))
      return;
    context_.input.release_buffers();
    const bool is_compressible = row_cost_ == 1;
    shard_.report_step({"choosing parents"});
    graph_ = build_parent_graph(context_, search_.get_edges(), is_compressible);
    for (std::uint64_t step_count = kFirstGroupStepCount; search_with_forests(is_compressible ? 2 : 1);
         step_count = std::min<std::uint64_t>(step_count * kBackoffFactor, UINT32_MAX)) {
      StateGroupShortcut groups(context_, search_);
      if (!run_steps_until_slow(step_count, &groups)) return;
      while (is_true_on_any_rank(shard_.communicator, groups.has_queued_replicas())) {
        if (!search_.run_steps(kRateInterval, &groups)) return;
      }
    }
  }

 private:
  /// The root of a long cycle of parents may be far from its entry, so there is a new forest once the search
  /// has entered those.
  bool search_with_forests(unsigned min_forest_count) {
    for (unsigned forest_count = 1;; ++forest_count) {
      const StateCount old_count = search_.get_unvisited_count();
      shard_.report_step({"finding roots"});
      ForestShortcut forest(context_, search_, *graph_);
      shard_.report_step({"searching with a forest"});
      if (!run_steps_until_slow(kRateInterval, &forest)) return false;
      if (forest_count >= min_forest_count &&
          search_.get_unvisited_count() > kMaxUnvisitedFraction * old_count)
        return true;
    }
  }

  /// In steps. A shortcut takes a rank about 1 µs for an unvisited state. It takes a quarter of that for any
  /// state, and far less once the parents exist. A step takes 30 µs in shared memory. Otherwise it takes 2
  /// ms, and 110 µs for each rank, because it waits for the slowest one (journal/machine-pauses.md).
  std::uint64_t estimate_shortcut_cost() const {
    const std::uint64_t fixed_us = shard_.shape.state_count / (graph_ ? 32 : 4);
    const std::uint64_t work_us = (fixed_us + search_.get_unvisited_count()) / shard_.rank_count;
    const std::uint64_t step_us = shard_.profile.shares_memory ? 30 : 2000 + 110 * shard_.rank_count;
    return row_cost_ * (kMinShortcutCost + work_us / step_us);
  }

  /// Runs `step_count` steps, and then more until their rate leaves enough steps to repay a shortcut, or they
  /// have cost two shortcuts. A `shortcut` also stays while the rate grows, as it does with many small trees.
  bool run_steps_until_slow(std::uint64_t step_count, Shortcut* shortcut = nullptr) {
    if (context_.options.jump_mode == JumpMode::kForced)
      return search_.run_steps(shortcut == nullptr ? 2 : 5, shortcut);
    double last_rate = 0;
    for (std::uint64_t extra_count = 0;; step_count = kRateInterval) {
      const StateCount old_count = search_.get_unvisited_count();
      if (!search_.run_steps(step_count, shortcut)) return false;
      const StateCount count = search_.get_unvisited_count();
      const double rate = (old_count - count) / static_cast<double>(step_count);
      if (shortcut != nullptr && rate > kMinRateGrowth * std::exchange(last_rate, rate)) continue;
      const std::uint64_t cost = estimate_shortcut_cost();
      if (count > rate * static_cast<double>(cost) || extra_count >= 2 * cost) return true;
      extra_count += kRateInterval;
    }
  }

  const RefineContext& context_;
  const Shard& shard_;
  DepthSearch& search_;
  std::uint64_t row_cost_;
  std::optional<ParentGraph> graph_;
};

}  // namespace

void search_with_shortcuts(const RefineContext& context, DepthSearch& search) {
  ShortcutSchedule(context, search).finish_search();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
