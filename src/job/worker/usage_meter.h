#pragma once

#include <mutex>

#include "job/records/job_record.h"

namespace dfamin {

/// What one node has used for one job.
struct WorkerUsage {
  std::array<std::uint64_t, static_cast<std::size_t>(Phase::kDone)> phase_bytes_sent{};
  std::uint64_t peak_memory_bytes = 0;  ///< Resident, of the whole node process.
};

/// Requires at least one element. Leaves `workers` empty.
UsageSummary summarize_usage(std::span<const WorkerUsage> usages);

/// Accumulates a WorkerUsage over epochs. Thread-safe.
class UsageMeter {
 public:
  /// Resets the peak resident size of the process.
  UsageMeter();

  void begin_epoch();
  /// `epoch_bytes_sent` counts from the start of the current epoch.
  void begin_phase(Phase phase, std::uint64_t epoch_bytes_sent);
  WorkerUsage get_usage(std::uint64_t epoch_bytes_sent);

 private:
  void count_bytes(std::uint64_t epoch_bytes_sent);

  std::mutex mutex_;  ///< Guards all members.
  WorkerUsage usage_;
  Phase phase_ = Phase::kLoad;
  std::uint64_t counted_bytes_ = 0;
};

}  // namespace dfamin
