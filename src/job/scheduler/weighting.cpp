#include "job/scheduler/weighting.h"

#include <spdlog/spdlog.h>

#include "job/worker/worker_report.h"

namespace dfamin {
namespace {

/// About two seconds of computing. A job gets one period of measurement per this many transitions a rank.
constexpr std::uint64_t kTransitionsPerPeriod = 1 << 26;
constexpr std::uint64_t kMaxPeriodCount = 2;
constexpr std::chrono::seconds kReplyTimeout{2};
constexpr std::uint64_t kMaxTableBytes = 64 << 20;
/// Smaller differences are mostly noise.
constexpr double kMinFullSpeedRatio = 0.85;
/// A node below this ratio gets less than its proportional share. It also handles its messages and its
/// fragments slowly, and usually competes for its cores.
constexpr double kMinProportionalRatio = 0.6;

}  // namespace

void assign_weights(EpochPlan& plan, const std::map<NodeId, double>& speeds) {
  if (speeds.empty()) return;
  std::vector<double> sorted_speeds;
  sorted_speeds.reserve(speeds.size());
  for (const auto& [node_id, speed] : speeds) sorted_speeds.push_back(speed);
  std::ranges::sort(sorted_speeds);
  // Not the maximum: a speed that is measured too high delays all nodes, and one that is too low hardly any.
  const double full_speed = sorted_speeds[(2 * sorted_speeds.size() - 1) / 3];
  for (const Participant& participant : plan.participants) {
    const auto speed = speeds.find(participant.node);
    if (speed == speeds.end() || speed->second >= kMinFullSpeedRatio * full_speed) continue;
    const double ratio = speed->second / full_speed;
    const auto weight =
        static_cast<Weight>(std::max(1.0, kFullWeight * ratio - (ratio < kMinProportionalRatio ? 2.5 : 0)));
    spdlog::info("event=slow_node_weighted node={} relative_speed={:.2f}", participant.node, ratio);
    plan.shard_weights.resize(plan.shard_count, kFullWeight);
    std::fill_n(plan.shard_weights.begin() + participant.first_shard, participant.rank_count, weight);
  }
}

std::map<NodeId, double> measure_speeds(Transport& transport, const EpochPlan& plan, const Shape& shape) {
  const std::uint64_t rank_transitions =
      std::uint64_t{shape.state_count} * shape.symbol_count / plan.shard_count;
  const std::chrono::milliseconds duration =
      kQuotaPeriod * std::min(rank_transitions / kTransitionsPerPeriod, kMaxPeriodCount);
  if (plan.participants.size() == 1 || duration.count() == 0) return {};
  return call_peers<double>(
      transport, plan.get_node_ids(), kSpeedMethod,
      encode_message(SpeedRequest{duration, std::min(plan.batch_bytes, kMaxTableBytes)}),
      duration + kReplyTimeout);
}

}  // namespace dfamin
