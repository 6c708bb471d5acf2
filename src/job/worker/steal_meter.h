#pragma once

#include <cmath>
#include <optional>

#include "base/scheduler_times.h"

namespace dfamin {

/// Measures which part of the processor time that this machine has recently asked for was withheld by its
/// host. So it shows a slow machine during the upload, before a job has an epoch. Not thread-safe.
class StealMeter {
 public:
  /// `now` is in seconds.
  void record_sample(const MachineDelays& delays, double now) {
    if (previous_delays_) {
      const double weight = std::exp((previous_time_ - now) / kAverageSeconds);
      steal_time_ = steal_time_ * weight + (delays.steal_time - previous_delays_->steal_time);
      busy_time_ = busy_time_ * weight + (delays.busy_time - previous_delays_->busy_time);
    }
    previous_delays_ = delays;
    previous_time_ = now;
  }

  /// Returns nothing if the machine has been nearly idle.
  std::optional<double> get_steal_share() const {
    const Seconds requested_time = steal_time_ + busy_time_;
    return requested_time < kMinRequestedTime ? std::nullopt : std::optional(steal_time_ / requested_time);
  }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr double kAverageSeconds = 20;
  /// Of each processor.
  static constexpr Seconds kMinRequestedTime{0.6};

  std::optional<MachineDelays> previous_delays_;
  double previous_time_ = 0;
  Seconds steal_time_{};
  Seconds busy_time_{};
};

}  // namespace dfamin
