#include "refine/reachability/level_search.h"

#include <optional>

#include "refine/reachability/guest_graph.h"
#include "refine/reachability/path_search.h"
#include "refine/reachability/shared_search.h"
#include "refine/reachability/state_clusters.h"

namespace dfamin {
namespace {

/// The steps before the first shortcut, in which a shallow automaton ends or widens.
constexpr std::uint64_t kInitialStepCount = 96;
/// The steps between two shortcuts, in which the search spreads from the states that the first has visited.
constexpr std::uint64_t kShortcutInterval = 32;
/// A shortcut is taken if more steps than this remain at the recent rate. That is below its cost, because the
/// rate of a rule set keeps falling.
constexpr std::uint64_t kMinRemainingStepCount = 64;
/// The same if the ranks share memory, where a step is cheap and a shared bitmap is contended.
constexpr std::uint64_t kMinSharedStepCount = 1024;
/// For this many unvisited states on a rank, the bytes of the shortcuts cost as much time as one more step.
constexpr StateId kStatesPerStep = 1024;
/// Paths take far fewer bytes than clusters, but often leave work for those. So they are skipped if a rank's
/// unvisited states are fewer than this fraction of a batch.
constexpr StateId kBatchesPerPathState = 64;
/// If both shortcuts together leave more than this fraction unvisited, the next ones wait kBackoffFactor
/// times longer.
constexpr double kMaxUnvisitedFraction = 0.75;
constexpr std::uint64_t kBackoffFactor = 64;
/// A step in which all ranks together send at most this many targets predicts a sparse exchange.
constexpr std::uint64_t kMaxSparseTargetCount = 4096;

enum StepCounter { kSentCount = SearchMonitor::kFirstFreeCounter, kMaxDepth };

/// Collective. Whether almost all states have one target. Only pointer doubling visits those in parallel.
bool is_mostly_paths(const Shard& shard, const ForwardEdges& edges) {
  constexpr StateId kMinStatesPerBranch = 1024;
  StateId branch_count = 0;
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    branch_count += static_cast<StateId>(edges.get_targets(index).size() > 1);
  }
  return all_reduce_value(shard.communicator, branch_count) <= shard.shape.state_count / kMinStatesPerBranch;
}

class LevelSearch {
 public:
  LevelSearch(const RefineContext& context, const ForwardEdges& edges, std::span<std::uint32_t> depths)
      : context_(context),
        shard_(context.shard),
        is_forced_(context.options.jump_mode == JumpMode::kForced),
        monitor_(context, depths),
        search_(context, edges, depths),
        outbox_(shard_.rank_count) {}

  void visit_reachable_states() {
    if (!run_steps(is_forced_ ? 0 : kInitialStepCount)) return;
    const std::uint64_t short_interval = is_forced_ ? 1 : kShortcutInterval;
    for (std::uint64_t interval = short_interval; run_steps_until_slow(interval);) {
      if (shard_.profile.shares_memory && !is_mostly_paths(shard_, search_.edges)) {
        return search_shared_memory(context_, search_.edges, search_.state.depths);
      }
      const StateId old_count = monitor_.get_unvisited_count();
      const StateId rank_share = old_count / shard_.rank_count;
      // Both shortcuts work better if they know the visited states, which are cheap to send while they are
      // few.
      if (search_.known_states.is_exact() && (shard_.shape.state_count - old_count) / 4 < rank_share) {
        search_.known_states.insert_visited_states(search_.state.is_visited);
      }
      if (is_forced_ || rank_share >= context_.options.batch_record_count / kBatchesPerPathState) {
        visit_long_paths(context_, search_);
        if (!run_steps_until_slow(short_interval)) return;
      }
      guests_.reset();
      guests_.emplace(context_, search_, assign_cluster_hosts(context_, search_));
      if (!run_steps(short_interval)) return;
      if (monitor_.get_unvisited_count() > kMaxUnvisitedFraction * old_count)
        interval *= is_forced_ ? 2 : kBackoffFactor;
    }
  }

 private:
  /// Runs `interval` steps at a time, until their rate leaves enough steps to repay a shortcut. Returns
  /// whether the search goes on.
  bool run_steps_until_slow(std::uint64_t interval) {
    while (true) {
      const StateId old_count = monitor_.get_unvisited_count();
      if (!run_steps(interval)) return false;
      const StateId count = monitor_.get_unvisited_count();
      const std::uint64_t step_count =
          shard_.profile.shares_memory ? kMinSharedStepCount
                                       : kMinRemainingStepCount + count / shard_.rank_count / kStatesPerStep;
      if (is_forced_ || count > (old_count - count) * step_count / interval) return true;
    }
  }

  /// Returns whether the search goes on.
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

  /// Returns whether the search goes on.
  bool run_step() {
    SearchState& state = search_.state;
    if (guests_ && !guests_->search_from_new_states()) guests_.reset();
    search_.expand_frontier(std::min(context_.options.batch_record_count, get_sharing_threshold()));
    const auto sent_count = static_cast<std::uint32_t>(search_.remote_targets.size());
    for (const StateId target : search_.remote_targets) {
      const StateLocation owner = shard_.placement.locate_state(target);
      outbox_[owner.rank].push_back(owner.index);
    }
    search_.remote_targets.clear();
    Summary summary =
        monitor_.make_summary(state.visited_count, sent_count != 0 || !state.get_frontier().empty());
    summary[kSentCount] = sent_count;
    summary[kMaxDepth] = sent_count == 0 ? 0 : state.max_depth;
    const Delivery<LocalIndex> delivery =
        exchange_records(shard_.communicator, outbox_, {.summary = summary, .is_sparse = is_sparse_});

    std::uint32_t depth = 0;
    for (const Summary& source : delivery.summaries) depth = std::max(depth, source[kMaxDepth] + 1);
    for (const Buffer<LocalIndex>& message : delivery.messages) {
      for (const LocalIndex index : message) state.visit_state(index, depth);
    }
    if (!monitor_.finish_step(delivery.summaries)) return false;
    const std::uint64_t total_sent_count = sum_summaries(delivery.summaries, kSentCount);
    is_sparse_ = total_sent_count <= kMaxSparseTargetCount;
    if (2 * total_sent_count / shard_.rank_count >= get_sharing_threshold()) {
      search_.known_states.insert_visited_states(state.is_visited);
    }
    return true;
  }

  const RefineContext& context_;
  const Shard& shard_;
  bool is_forced_;
  SearchMonitor monitor_;
  LocalSearch search_;
  std::optional<GuestGraph> guests_;
  Outbox<LocalIndex> outbox_;
  bool is_sparse_ = false;
};

}  // namespace

void search_by_levels(const RefineContext& context, std::span<std::uint32_t> depths) {
  const ForwardEdges edges(context);
  LevelSearch(context, edges, depths).visit_reachable_states();
}

}  // namespace dfamin
