#pragma once

#include "job/records/job_record.h"
#include "shard/step.h"

namespace dfamin {

/// Keeps the display fields of a ProgressRecord current during one epoch. Time counts toward a phase only up
/// to the last sign of progress, so the wait for a failed node never does. `now` is of the monotonic clock.
class ProgressMeter {
 public:
  ProgressMeter(ProgressRecord& record, double now);

  void record_progress(const Progress& progress, double now);
  void record_step(const Step& step, double now);
  /// `operation_count` is that of the epoch's collective operations so far.
  void record_operation_count(std::uint64_t operation_count, double now);
  /// Adds the `node_delays` of `usage`, which are those of the epoch so far, to those of earlier epochs. If
  /// it has none, the previous ones of this epoch stay.
  void record_usage(UsageSummary usage);
  /// The record has reached etcd. A long time with neither a write nor progress counts as an outage, even if
  /// the epoch survives it.
  void record_write(double now);

 private:
  void count_time(double now);
  void count_outage(double now);
  void begin_step(std::string_view name, double fraction, double now);

  ProgressRecord& record_;
  std::vector<NodeDelay> earlier_delays_;
  std::vector<NodeDelay> epoch_delays_;
  double counted_time_;
  std::optional<double> write_time_;
  std::uint64_t operation_count_ = 0;
  std::uint64_t step_start_count_ = 0;  ///< The first count that was polled in this step, or 0.
  double step_start_time_ = 0;
  double step_start_fraction_ = 0;
  double sweep_seconds_ = -1;  ///< The latest estimate of one whole sweep. Negative if unknown.
  bool is_in_sweep_ = false;
};

}  // namespace dfamin
