#pragma once

#include <array>
#include <atomic>

#include "base/periodic_task.h"
#include "job/worker/worker_report.h"

namespace dfamin {

/// Measures the speed of this node independently of the work that it has. Thread-safe.
class HealthProbe {
 public:
  /// `participants` includes this node. If they are few, the probe also uses other `healthy_nodes`.
  HealthProbe(Transport& transport, std::vector<NodeId> participants,
              const std::vector<NodeId>& healthy_nodes);

  ActivityCounters get_counters() const;
  double get_round_trip_seconds() const;

 private:
  /// With several peers, the lowest round trip is long only if this node is the slow end.
  static constexpr std::size_t kMaxPeerCount = 3;
  struct RoundTrip {
    std::atomic<double> mean_seconds = 0;  ///< A moving average, so that it includes retransmissions.
    std::atomic<bool> is_pending = false;
  };
  using RoundTrips = std::array<RoundTrip, kMaxPeerCount>;

  static std::vector<NodeId> choose_peers(NodeId self, std::vector<NodeId> participants,
                                          const std::vector<NodeId>& healthy_nodes);
  void take_sample();

  Transport& transport_;
  const std::vector<NodeId> peers_;
  const std::shared_ptr<RoundTrips> round_trips_ = std::make_shared<RoundTrips>();
  std::atomic<double> paused_seconds_ = 0;
  std::atomic<double> sample_time_ = get_clock_seconds();
  double ping_time_ = 0;  // Only `task_` uses this member and the next.
  std::size_t ping_count_ = 0;
  PeriodicTask task_;
};

}  // namespace dfamin
