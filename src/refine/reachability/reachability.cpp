#include "refine/reachability/reachability.h"

#include "refine/reachability/async_search.h"
#include "refine/reachability/order_proof.h"
#include "refine/reachability/path_search.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

/// A checkpoint of the search has a depth for every state, so it is made at every this many ticks of the
/// timer.
constexpr std::uint32_t kTicksPerCheckpoint = 8;
/// The steps before the first attempt at long paths, and after a successful one.
constexpr std::uint64_t kPathInterval = 16;
/// An attempt takes about this many exchanges, and must promise to save more steps.
constexpr std::uint64_t kPathCost = 256;
/// The search turns asynchronous after this many narrow steps, by which a shallow automaton has widened.
constexpr std::uint64_t kMinNarrowStepCount = 4;

enum StepCounter { kSentCount, kFrontierSize, kMaxDepth, kNeedsCheckpoint };

/// A breadth-first search in steps. In a step each rank expands its frontier to closure over its own states,
/// or until it has a batch of remote targets, and one exchange delivers those. While the frontier is narrow,
/// waves of the asynchronous search replace most steps.
class Search {
 public:
  Search(const RefineContext& context, SearchState& search)
      : context_(context),
        shard_(context.shard),
        search_(search),
        local_search_(context, search),
        outbox_(shard_.rank_count) {}

  void visit_reachable_states() {
    const bool is_forced = context_.options.jump_mode == JumpMode::kForced;
    std::uint64_t interval = is_forced ? 1 : kPathInterval;
    std::uint64_t visited_count = count_visited_states();
    for (std::uint32_t attempt = 0;;) {
      if (!run_steps(interval)) return;
      const std::uint64_t old_count = std::exchange(visited_count, count_visited_states());
      const std::uint64_t break_even_count = (visited_count - old_count) * kPathCost / interval;
      if (!is_forced && shard_.shape.state_count - visited_count < 2 * break_even_count) {
        interval += interval / 2;
        continue;
      }
      visit_long_paths(context_, local_search_.edges, attempt, search_);
      const std::uint64_t count_before = std::exchange(visited_count, count_visited_states());
      // After both rules have failed, they wait longer.
      if (visited_count - count_before <= break_even_count && ++attempt % 2 == 0)
        interval *= is_forced ? 2 : 32;
    }
  }

 private:
  std::uint64_t count_visited_states() { return all_reduce_value(shard_.communicator, search_.queue.size()); }

  /// Returns whether the search goes on. Ends with a step, so that no target is left undelivered.
  bool run_steps(std::uint64_t step_count) {
    const bool has_fast_datagrams = shard_.communicator.get_datagram_port().is_faster_than_collectives();
    for (; step_count != 0; --step_count) {
      if (has_fast_datagrams && narrow_step_count_ >= kMinNarrowStepCount && step_count > 1) {
        const std::uint64_t wave_count =
            search_asynchronously(local_search_, step_count - 1, [this] { return poll_checkpoint_timer(); });
        step_count -= wave_count;
        if (wave_count == 1) narrow_step_count_ = 1;
      }
      if (!run_step()) return false;
    }
    return true;
  }

  /// Returns whether a checkpoint is due. Only rank 0 knows.
  bool poll_checkpoint_timer() {
    if (shard_.profile.is_resumable && shard_.rank == 0 && context_.sink.poll_checkpoint_timer())
      ++tick_count_;
    return tick_count_ >= kTicksPerCheckpoint;
  }

  /// Once the ranks have sent about this many targets each, it costs less to tell them all visited states
  /// than to let them send those again.
  std::uint32_t get_sharing_threshold() const {
    constexpr StateId kStatesPerTarget = 32;
    constexpr std::uint32_t kMinThreshold = 16;
    if (!local_search_.known_states.is_exact()) return std::numeric_limits<std::uint32_t>::max();
    return shard_.shape.state_count / kStatesPerTarget + kMinThreshold;
  }

  /// Returns whether the search goes on.
  bool run_step() {
    local_search_.expand_frontier(std::min(context_.options.batch_record_count, get_sharing_threshold()));
    const auto sent_count = static_cast<std::uint32_t>(local_search_.remote_targets.size());
    for (const StateId target : local_search_.remote_targets) {
      const StateLocation owner = shard_.placement.locate_state(target);
      outbox_[owner.rank].push_back(owner.index);
    }
    local_search_.remote_targets.clear();
    const Summary summary{sent_count, static_cast<std::uint32_t>(search_.get_frontier().size()),
                          sent_count == 0 ? 0 : search_.max_depth, poll_checkpoint_timer() ? 1U : 0U};
    const Delivery<LocalIndex> delivery = exchange_records(
        shard_.communicator, outbox_, {.summary = summary, .is_sparse = narrow_step_count_ != 0});
    std::uint32_t depth = 0;
    for (const Summary& source : delivery.summaries) depth = std::max(depth, source[kMaxDepth] + 1);
    for (const Buffer<LocalIndex>& message : delivery.messages) {
      for (const LocalIndex index : message) search_.visit_state(index, depth);
    }
    const std::uint64_t total_sent_count = sum_summaries(delivery.summaries, kSentCount);
    if (2 * total_sent_count / shard_.rank_count >= get_sharing_threshold())
      local_search_.known_states.insert_visited_states(search_.is_visited);
    narrow_step_count_ = total_sent_count <= kMaxNarrowTargetCount ? narrow_step_count_ + 1 : 0;
    if (delivery.summaries[0][kNeedsCheckpoint] != 0) save_depths();
    return total_sent_count + sum_summaries(delivery.summaries, kFrontierSize) != 0;
  }

  void save_depths() {
    tick_count_ = 0;
    context_.checkpoint.quotient.search_depths =
        write_column<std::uint32_t>(shard_, search_.depths, Retention::kScratch);
    context_.commit_checkpoint();
  }

  const RefineContext& context_;
  const Shard& shard_;
  SearchState& search_;
  LocalSearch local_search_;
  Outbox<LocalIndex> outbox_;
  std::uint64_t narrow_step_count_ = 0;  ///< Since the last wide step.
  std::uint32_t tick_count_ = 0;         ///< Since the last checkpoint.
};

/// Visits the start and the states below `end_state`, whose order proves them reachable.
void visit_proved_states(const Shard& shard, StateId end_state, SearchState& search) {
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) search.visit_state(start.index, 0);
  for (LocalIndex index{}; index < shard.local_state_count && shard.get_state(index) < end_state; ++index) {
    const StateId state = shard.get_state(index);
    search.visit_state(index, state < shard.shape.start_state ? state + 1 : state);
  }
}

}  // namespace

Bitmap find_reachable_states(const RefineContext& context) {
  const Shard& shard = context.shard;
  Checkpoint& checkpoint = context.checkpoint;
  Dataset& stored_depths = checkpoint.quotient.search_depths;
  const bool is_finished = checkpoint.progress.phase > Phase::kReachability;
  if (!is_finished) {
    checkpoint.progress.phase = Phase::kReachability;
    context.report_phase(Phase::kReachability);
  }

  SearchState search(shard.local_state_count);
  bool needs_search = all_reduce_value(shard.communicator, stored_depths.size()) != 0;
  if (needs_search) {
    const Buffer<std::uint32_t> depths = read_column<std::uint32_t>(shard, stored_depths);
    for (LocalIndex index{}; index < depths.size(); ++index) {
      if (depths[index] != kUnvisitedDepth) search.visit_state(index, depths[index]);
    }
  } else {
    const StateId end_state = is_finished ? shard.shape.state_count : find_first_unproved_state(context);
    visit_proved_states(shard, end_state, search);
    needs_search = end_state != shard.shape.state_count;
  }
  if (!is_finished) {
    if (needs_search) {
      Search(context, search).visit_reachable_states();
      stored_depths = write_column<std::uint32_t>(shard, search.depths, Retention::kScratch);
    }
    checkpoint.progress.phase = Phase::kRounds;
    context.commit_checkpoint();
  }
  return std::move(search.is_visited);
}

}  // namespace dfamin
