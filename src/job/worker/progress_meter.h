#pragma once

#include "job/records/job_record.h"
#include "shard/step.h"

namespace dfamin {

/// Keeps the display fields of a ProgressRecord current during one epoch. Time counts toward a phase only up
/// to the last sign of progress, so the wait for a failed node never does. `now` is of the monotonic clock.
class ProgressMeter {
 public:
  ProgressMeter(ProgressRecord& record, StateId state_count, double now);

  void record_progress(const Progress& progress, double now);
  void record_step(const Step& step, double now);
  /// `operation_count` is that of the epoch's collective operations so far.
  void record_operation_count(std::uint64_t operation_count, double now);

 private:
  void count_time(double now);
  void estimate_rounds(double now);
  void begin_step(std::string_view name, double fraction, double now);

  ProgressRecord& record_;
  StateId state_count_;
  double counted_time_;
  std::uint64_t operation_count_ = 0;
  std::uint64_t step_start_count_ = 0;  ///< The first count that was polled in this step, or 0.
  double step_start_time_ = 0;
  double step_start_fraction_ = 0;
  double sweep_seconds_ = -1;  ///< The latest estimate of one whole sweep. Negative if unknown.
  bool is_in_sweep_ = false;
  /// Over which the rate of the rounds is measured. Its block count is 0 until it begins.
  double window_start_time_ = 0;
  std::uint64_t window_block_count_ = 0;
};

}  // namespace dfamin
