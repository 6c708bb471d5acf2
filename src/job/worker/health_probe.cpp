#include "job/worker/health_probe.h"

#include <algorithm>
#include <ctime>

#include "base/scheduler_times.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kSampleInterval = 10ms;
/// A longer time between two samples counts as a pause.
constexpr double kMaxSampleGapSeconds = 0.02;
constexpr double kPingIntervalSeconds = 0.1;
/// With these two, one outage of any length barely moves the mean round trip.
constexpr double kMaxRoundTripSeconds = 0.3;
constexpr double kRoundTripWeight = 1.0 / 32;
constexpr auto kPingTimeout = 2s;

}  // namespace

HealthProbe::HealthProbe(Transport& transport, std::vector<NodeId> participants,
                         const std::vector<NodeId>& healthy_nodes)
    : transport_(transport),
      peers_(choose_peers(transport.get_node_id(), std::move(participants), healthy_nodes)),
      task_("health probe", kSampleInterval, [this] { take_sample(); }) {}

ActivityCounters HealthProbe::get_counters() const {
  const TrafficCounters traffic = transport_.get_total_traffic();
  return {.clock_seconds = sample_time_,
          .cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
          .paused_seconds = paused_seconds_,
          .steal_seconds = std::chrono::duration<double>(read_machine_delays().steal_time).count(),
          .traffic_bytes = traffic.bytes_sent + traffic.bytes_received,
          .collective_bytes_received = transport_.get_traffic(Lane::kCollective).bytes_received};
}

double HealthProbe::get_round_trip_seconds() const {
  double seconds = round_trips_->front().mean_seconds;
  for (std::size_t index = 1; index < peers_.size(); ++index)
    seconds = std::min(seconds, round_trips_->at(index).mean_seconds.load());
  return seconds;
}

std::vector<NodeId> HealthProbe::choose_peers(NodeId self, std::vector<NodeId> participants,
                                              const std::vector<NodeId>& healthy_nodes) {
  for (const NodeId node : healthy_nodes) {
    if (participants.size() <= kMaxPeerCount && std::ranges::count(participants, node) == 0)
      participants.push_back(node);
  }
  std::rotate(participants.begin(), std::ranges::find(participants, self) + 1, participants.end());
  participants.resize(std::min(participants.size() - 1, kMaxPeerCount));
  return participants;
}

void HealthProbe::take_sample() {
  const double now = get_clock_seconds();
  paused_seconds_ += std::max(0.0, now - sample_time_.exchange(now) - kMaxSampleGapSeconds);
  if (peers_.empty() || now < ping_time_ + kPingIntervalSeconds) return;
  ping_time_ = now;
  const std::size_t index = ping_count_++ % peers_.size();
  if (round_trips_->at(index).is_pending.exchange(true)) return;
  transport_.call_method(peers_[index], Lane::kControl, kPingMethod, {}, kPingTimeout,
                         [round_trips = round_trips_, index, now](const CallResult& /*result*/) {
                           RoundTrip& round_trip = round_trips->at(index);
                           const double seconds = std::min(get_clock_seconds() - now, kMaxRoundTripSeconds);
                           round_trip.mean_seconds += kRoundTripWeight * (seconds - round_trip.mean_seconds);
                           round_trip.is_pending = false;
                         });
}

}  // namespace dfamin
