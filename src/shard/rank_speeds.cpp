#include "shard/rank_speeds.h"

#include <algorithm>

#include "collective/collectives.h"

namespace dfamin {
namespace {

/// Bounds the work that a wrong measurement moves.
constexpr double kMinSpeed = 0.25;
/// Moved work costs a transfer and further lookups, which a smaller deficit does not repay.
constexpr double kMaxSlowSpeed = 0.7;

std::uint32_t round_up_to_milliseconds(Clock::duration time) {
  return time / std::chrono::milliseconds(1) + 1;
}

double find_median(std::vector<Summary> summaries, std::size_t counter) {
  const auto median = summaries.begin() + (std::ssize(summaries) - 1) / 2;
  std::ranges::nth_element(summaries, median, {}, [=](const Summary& summary) { return summary[counter]; });
  return (*median)[counter];
}

}  // namespace

void RankSpeeds::update_speeds(Communicator& communicator, Times own_times) {
  const std::vector<Summary> times = exchange_summaries(
      communicator,
      {round_up_to_milliseconds(own_times.wall), round_up_to_milliseconds(own_times.processor)});
  const double median_wall_time = find_median(times, 0);
  const double median_processor_time = find_median(times, 1);
  speeds_.clear();
  for (const Summary& time : times) {
    const double speed = std::min(median_wall_time / time[0], median_processor_time / time[1]);
    speeds_.push_back(speed > kMaxSlowSpeed ? 1 : std::max(speed, kMinSpeed));
  }
}

}  // namespace dfamin
