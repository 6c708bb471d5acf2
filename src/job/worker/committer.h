#pragma once

#include <mutex>

#include "base/format_version.h"
#include "base/periodic_task.h"
#include "job/records/checkpoint_store.h"
#include "job/records/job_history.h"
#include "job/records/job_table.h"
#include "job/worker/progress_meter.h"
#include "job/worker/worker_report.h"

namespace dfamin {

/// Returns the least time between two writes of one of `running_job_count` jobs, with which etcd gets at most
/// 50 a second from all.
double get_min_commit_interval(std::size_t running_job_count);

/// Records the progress, the checkpoints and the outcome of one epoch, on the node of rank 0. No method
/// blocks: a thread writes the latest state, and retries until it succeeds or the epoch is over. Thread-safe.
class Committer {
 public:
  /// `job` has the epoch's record and the progress from which it resumes.
  Committer(
      EtcdClient& etcd, SegmentStore& store, const Job& job,
      std::function<std::size_t()> count_running_jobs = [] { return 1; });

  /// Call it before commit_checkpoint. A checkpoint that equals the previous one is not committed, because a
  /// commit counts as progress, and a recurring error would never stall the job.
  void set_resumed_checkpoint(ByteSpan encoded);

  // See ProgressSink.
  void report_progress(const Progress& progress);
  bool poll_checkpoint_timer();
  void commit_checkpoint(const Checkpoint& checkpoint);

  void report_step(const Step& step);
  /// `operation_count` is that of the epoch's collective operations so far.
  void report_usage(UsageSummary usage, std::uint64_t operation_count);

  /// The only path to JobState::kComplete. `manifest` is what store_result has returned for `result`.
  void complete_job(const Checkpoint& result, const SegmentRef& manifest, UsageSummary usage);

  /// Queues the job with the `specification` that the grouping of its shard files has given.
  void complete_grouping(const JobSpecification& specification);

  /// Queues an attempt that checks the `fault` of the shard files, which `reason` describes. If this attempt
  /// has refuted an earlier one, that counts as a failed verification.
  void suspect_input(const InputFault& fault, const std::string& reason);

  /// Fails the job, because this attempt has confirmed that its shard files are no automaton.
  void reject_input(const std::string& reason);

  /// Queues an attempt with the next seed, or fails the job if no seed is left.
  void reject_result(const VerificationError& error);

  /// Queues an attempt with the first seed, because the checkpoint is of an earlier version.
  void discard_checkpoint(const UnsupportedVersionError& error);

  EpochAge get_age(std::span<const JobSummary> history) const;

  /// Is set while writes have been failing for several seconds.
  EpochError get_error() const;

 private:
  struct PendingWrite {
    ProgressRecord progress;  ///< Names the latest checkpoint that is stored.
    std::shared_ptr<const Checkpoint> checkpoint;
    std::optional<JobRecord> final_record;
  };

  void count_rejection(JobRecord& record, const std::string& reason) const;
  void end_attempt(JobRecord record);
  /// Queues the job without a checkpoint, unless `record` has ended.
  void end_epoch(JobRecord record);

  /// Requires `mutex_`.
  void set_usage(UsageSummary usage);

  void publish_if_due();
  /// Returns nothing if `checkpoint` equals the previous one.
  std::optional<SegmentRef> store_checkpoint(const Checkpoint& checkpoint);
  void write_records(PendingWrite write);

  EtcdClient& etcd_;
  SegmentStore& store_;
  const std::string name_;
  const JobRecord epoch_record_;
  const std::uint32_t resumed_round_;
  const std::function<std::size_t()> count_running_jobs_;
  const double start_time_ = get_clock_seconds();

  mutable std::mutex mutex_;  ///< Guards this group of members.
  PendingWrite pending_;
  double checkpoint_clock_ = get_clock_seconds();
  ProgressMeter meter_{pending_.progress, checkpoint_clock_};
  double publish_time_ = checkpoint_clock_;  ///< Of the last successful write.
  std::string write_error_;
  double min_interval_seconds_ = get_min_commit_interval(1);
  EpochAge age_;  ///< As of the last commit.

  // Only `task_` uses this group.
  Job job_;
  SliceWriter checkpoint_writer_;
  std::shared_ptr<const Checkpoint> stored_checkpoint_;
  std::optional<std::uint64_t> stored_checksum_;
  bool has_uncommitted_checkpoint_ = false;
  bool is_epoch_over_ = false;

  PeriodicTask task_;
};

}  // namespace dfamin
