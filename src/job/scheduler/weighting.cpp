#include "job/scheduler/weighting.h"

#include <spdlog/spdlog.h>

namespace dfamin {
namespace {

/// About two seconds of computing. A job gets one period of measurement per this many transitions a rank.
constexpr std::uint64_t kTransitionsPerPeriod = 1 << 26;
constexpr std::uint64_t kMaxPeriodCount = 2;
constexpr std::chrono::seconds kReplyTimeout{1};
/// Smaller differences are mostly noise.
constexpr double kMinFullSpeedRatio = 0.85;
/// Processor models rank differently on a small kernel and on a job, so only a large difference counts.
constexpr double kMinFullProcessorRatio = 0.6;

/// Not the maximum: a speed that is measured too high delays all nodes, and one that is too low hardly any.
double find_full_value(const std::map<NodeId, NodeSpeed>& speeds, double NodeSpeed::*field) {
  std::vector<double> values;
  values.reserve(speeds.size());
  for (const auto& [node_id, speed] : speeds) values.push_back(speed.*field);
  std::ranges::sort(values);
  return values[values.size() * 2 / 3];
}

}  // namespace

void assign_weights(EpochPlan& plan, const std::map<NodeId, NodeSpeed>& speeds) {
  if (speeds.empty()) return;
  const double full_share = find_full_value(speeds, &NodeSpeed::cpu_share);
  const double full_processor_speed = find_full_value(speeds, &NodeSpeed::processor_speed);
  for (const Participant& participant : plan.participants) {
    if (!speeds.contains(participant.node)) continue;
    const NodeSpeed& speed = speeds.at(participant.node);
    const double processor_ratio = speed.processor_speed / full_processor_speed;
    const double ratio =
        speed.cpu_share / full_share * (processor_ratio < kMinFullProcessorRatio ? processor_ratio : 1);
    if (ratio >= kMinFullSpeedRatio) continue;
    // Less than proportional, since a slow node also handles its messages and its fragments more slowly.
    const auto weight = static_cast<Weight>(std::max(1.0, kFullWeight * ratio - 0.5));
    spdlog::info("event=slow_node_weighted node={} relative_speed={:.2f}", participant.node, ratio);
    plan.shard_weights.resize(plan.shard_count, kFullWeight);
    std::fill_n(plan.shard_weights.begin() + participant.first_shard, participant.rank_count, weight);
  }
}

std::map<NodeId, NodeSpeed> measure_speeds(Transport& transport, const EpochPlan& plan, const Shape& shape) {
  const std::uint64_t rank_transitions =
      std::uint64_t{shape.state_count} * shape.symbol_count / plan.shard_count;
  const std::chrono::milliseconds duration =
      kQuotaPeriod * std::min(rank_transitions / kTransitionsPerPeriod, kMaxPeriodCount);
  if (plan.participants.size() == 1 || duration.count() == 0) return {};
  return call_peers<NodeSpeed>(transport, plan.get_node_ids(), kSpeedMethod, encode_message(duration),
                               duration + kReplyTimeout);
}

}  // namespace dfamin
