#pragma once

#include <thread>

#include "collective/network_communicator.h"
#include "engine/engine.h"
#include "job/node_context.h"
#include "job/worker/collective_trace.h"
#include "job/worker/committer.h"
#include "job/worker/health_probe.h"
#include "job/worker/oom_kill_marker.h"
#include "job/worker/pause_point.h"

namespace dfamin {

/// What a node keeps across the epochs of one attempt of a job.
struct AttemptState {
  JobId job_id = 0;
  std::uint32_t attempt = 0;
  std::uint32_t reduction_count = 0;  ///< See MemoryHistory. `caches` were built for its budget.
  std::vector<std::unique_ptr<RankEngine>> engines;  ///< By local rank.
  std::atomic<bool> has_damaged_scratch = false;     ///< The next epoch trusts none of `caches`.
  UsageMeter usage_meter;
};

/// This node's ranks in one epoch, each on a thread of reduced priority. They start at construction, and the
/// destructor aborts and joins them. An error stops them and appears in the report.
class EpochRun {
 public:
  /// Requires that this node is a participant of `job`. `attempt` is used by no other run.
  EpochRun(const NodeContext& node, GroupRegistry& groups, Job job, AttemptState& attempt,
           ScratchSpace& scratch_space);
  ~EpochRun();

  Revision get_epoch() const { return job_.revision; }

  /// Fills in the fields of `report` that concern the epoch. Thread-safe.
  void complete_report(const ReportRequest& request, WorkerReport& report);

 private:
  class RankSink;

  std::uint64_t get_bytes_sent() const;
  void start_ranks(GroupRegistry& groups);
  void run_rank(Rank local_index);
  /// Creates `committer_`, and returns the checkpoint from which the epoch resumes, or nothing if the
  /// job has to start a new attempt.
  std::optional<Checkpoint> start_committer();
  /// Turns an exception of `function` into the error of the epoch.
  void catch_errors(const std::function<void()>& function);
  void abort_ranks(EpochError error);
  bool is_aborted();

  NodeContext node_;
  const Job job_;
  AttemptState& attempt_;
  const OomKillMarker oom_kill_marker_;
  ScratchSpace& scratch_space_;
  const Placement placement_;
  const std::shared_ptr<JobStore> store_;
  std::unique_ptr<NetworkGroup> group_;  ///< Null if the start failed.
  std::optional<CollectiveTrace> trace_;
  HealthProbe health_probe_;
  std::atomic<std::uint64_t> commit_count_ = 0;
  PausePoint pause_point_;

  std::mutex
      mutex_;  ///< Guards `error_`, `rank_thread_ids_` and the pointer `committer_`, which only rank 0 sets.
  EpochError error_;
  std::vector<pid_t> rank_thread_ids_;
  std::unique_ptr<Committer> committer_;

  std::vector<std::jthread> rank_threads_;
};

}  // namespace dfamin
