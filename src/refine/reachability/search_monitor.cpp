#include "refine/reachability/search_monitor.h"

namespace dfamin {
namespace {

enum Counter { kNewCount, kFlags };
enum Flag : std::uint32_t { kHasWork = 1, kNeedsCheckpoint = 2 };

}  // namespace

Summary SearchMonitor::make_summary(StateId visited_count, bool has_work) {
  return {visited_count - std::exchange(reported_count_, visited_count),
          (has_work ? kHasWork : 0U) | (save_timer_.poll_timer() ? kNeedsCheckpoint : 0U)};
}

bool SearchMonitor::finish_step(std::span<const Summary> summaries) {
  visited_count_ += sum_summaries(summaries, kNewCount);
  context_.report_reached_states(visited_count_);
  std::uint32_t flags = 0;
  for (const Summary& summary : summaries) flags |= summary[kFlags];
  if ((flags & kHasWork) == 0 || get_unvisited_count() == 0) return false;
  if ((flags & kNeedsCheckpoint) != 0)
    save_column(context_, depths_, context_.checkpoint.quotient.search_depths);
  return true;
}

}  // namespace dfamin
