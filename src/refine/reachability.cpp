#include "refine/reachability.h"

#include "refine/order_proof.h"
#include "refine/path_search.h"
#include "refine/recent_states.h"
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
constexpr std::uint64_t kMaxSparseRecordCount = 4096;

enum StepCounter { kSentCount, kFrontierSize, kMaxDepth, kTimerTick };

/// A breadth-first search in steps. In a step each rank expands its frontier to closure over its own states,
/// or until it has a batch of remote targets, and one exchange delivers those.
class Search {
 public:
  Search(const RefineContext& context, SearchState& search)
      : context_(context),
        shard_(context.shard),
        search_(search),
        edges_(context, [](LocalIndex) { return true; }),
        sent_states_(shard_.shape.state_count),
        outbox_(shard_.rank_count) {}

  void visit_reachable_states() {
    const bool is_forced = context_.options.jump_mode == JumpMode::kForced;
    std::uint64_t interval = is_forced ? 1 : kPathInterval;
    std::uint64_t visited_count = count_visited_states();
    for (std::uint32_t attempt = 0;;) {
      for (std::uint64_t step = 0; step < interval; ++step) {
        if (!run_step()) return;
      }
      const std::uint64_t old_count = std::exchange(visited_count, count_visited_states());
      const std::uint64_t break_even_count = (visited_count - old_count) * kPathCost / interval;
      if (!is_forced && shard_.shape.state_count - visited_count < 2 * break_even_count) {
        interval += interval / 2;
        continue;
      }
      visit_long_paths(context_, edges_, attempt, search_);
      const std::uint64_t count_before = std::exchange(visited_count, count_visited_states());
      // After both rules have failed, they wait longer.
      if (visited_count - count_before <= break_even_count && ++attempt % 2 == 0)
        interval *= is_forced ? 2 : 32;
    }
  }

 private:
  std::uint64_t count_visited_states() { return all_reduce_value(shard_.communicator, search_.queue.size()); }

  // GCC drops a call of a function that only prefetches.
  [[gnu::always_inline]] void prefetch_frontier() const {
    constexpr std::size_t kRowPrefetchDistance = 8;
    const std::span<const LocalIndex> frontier = search_.get_frontier();
    if (frontier.size() <= 2 * kRowPrefetchDistance) return;
    edges_.prefetch_row(frontier[2 * kRowPrefetchDistance]);
    __builtin_prefetch(&search_.depths[frontier[kRowPrefetchDistance]]);
    const std::span<const StateId> row = edges_.get_targets(frontier[kRowPrefetchDistance]);
    for (std::size_t offset = 0; offset < row.size(); offset += 16) __builtin_prefetch(&row[offset]);
  }

  /// Returns the number of remote targets.
  std::uint32_t expand_frontier() {
    std::uint32_t sent_count = 0;
    while (!search_.get_frontier().empty() && sent_count < context_.options.batch_record_count) {
      prefetch_frontier();
      const LocalIndex index = search_.queue[search_.expanded_count++];
      const std::uint32_t depth = search_.depths[index] + 1;
      if (shard_.rank_count == 1) {
        for (const StateId target : edges_.get_targets(index)) search_.visit_state(target, depth);
        continue;
      }
      for (const StateId target : edges_.get_targets(index)) {
        const StateLocation owner = shard_.placement.locate_state(target);
        if (owner.rank == shard_.rank) {
          search_.visit_state(owner.index, depth);
        } else if (sent_states_.insert_state(target)) {
          outbox_[owner.rank].push_back(owner.index);
          ++sent_count;
        }
      }
    }
    return sent_count;
  }

  /// Returns whether the search goes on.
  bool run_step() {
    const std::uint32_t sent_count = expand_frontier();
    const bool is_tick = context_.is_resumable && shard_.rank == 0 && context_.sink.poll_checkpoint_timer();
    const Summary summary{sent_count, static_cast<std::uint32_t>(search_.get_frontier().size()),
                          sent_count == 0 ? 0 : search_.max_depth, is_tick ? 1U : 0U};
    const Delivery<LocalIndex> delivery =
        exchange_records(shard_.communicator, outbox_, {.summary = summary, .is_sparse = is_sparse_});
    std::uint32_t depth = 0;
    for (const Summary& source : delivery.summaries) depth = std::max(depth, source[kMaxDepth] + 1);
    for (const Buffer<LocalIndex>& message : delivery.messages) {
      for (const LocalIndex index : message) search_.visit_state(index, depth);
    }
    const std::uint64_t total_sent_count = sum_summaries(delivery.summaries, kSentCount);
    is_sparse_ = total_sent_count <= kMaxSparseRecordCount;
    if (delivery.summaries[0][kTimerTick] != 0 && ++tick_count_ % kTicksPerCheckpoint == 0) {
      context_.checkpoint.quotient.search_depths =
          write_column<std::uint32_t>(shard_, search_.depths, Retention::kScratch);
      context_.commit_checkpoint();
    }
    return total_sent_count + sum_summaries(delivery.summaries, kFrontierSize) != 0;
  }

  const RefineContext& context_;
  const Shard& shard_;
  SearchState& search_;
  ForwardEdges edges_;
  RecentStates sent_states_;
  Outbox<LocalIndex> outbox_;
  bool is_sparse_ = false;
  std::uint32_t tick_count_ = 0;
};

/// Visits the start and the states below `end_state`, whose order proves them reachable.
void visit_proved_states(const Shard& shard, StateId end_state, SearchState& search) {
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) search.visit_state(start.index, 0);
  for (LocalIndex index = 0; index < shard.local_state_count && shard.get_state(index) < end_state; ++index) {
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
    for (LocalIndex index = 0; index < depths.size(); ++index) {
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
