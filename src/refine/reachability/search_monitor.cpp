#include "refine/reachability/search_monitor.h"

#include "shard/shard_io.h"

namespace dfamin {
namespace {

/// A checkpoint of the search has a depth for every state, so it is made at every this many ticks of the
/// timer.
constexpr std::uint32_t kTicksPerCheckpoint = 8;

enum Counter { kNewCount, kFlags };
enum Flag : std::uint32_t { kHasWork = 1, kNeedsCheckpoint = 2 };

}  // namespace

Summary SearchMonitor::make_summary(StateId visited_count, bool has_work) {
  const Shard& shard = context_.shard;
  if (shard.profile.is_resumable && shard.rank == 0 && context_.sink.poll_checkpoint_timer()) ++tick_count_;
  return {visited_count - std::exchange(reported_count_, visited_count),
          (has_work ? kHasWork : 0U) | (tick_count_ >= kTicksPerCheckpoint ? kNeedsCheckpoint : 0U)};
}

bool SearchMonitor::finish_step(std::span<const Summary> summaries) {
  visited_count_ += sum_summaries(summaries, kNewCount);
  context_.report_reached_states(visited_count_);
  std::uint32_t flags = 0;
  for (const Summary& summary : summaries) flags |= summary[kFlags];
  if ((flags & kHasWork) == 0 || get_unvisited_count() == 0) return false;
  if ((flags & kNeedsCheckpoint) != 0) {
    tick_count_ = 0;
    context_.checkpoint.quotient.search_depths = write_column(context_.shard, depths_, Retention::kScratch);
    context_.commit_checkpoint();
  }
  return true;
}

}  // namespace dfamin
