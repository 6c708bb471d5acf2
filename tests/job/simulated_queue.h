#pragma once

#include "job/scheduler/queue_policy.h"

namespace dfamin {

/// A cluster whose jobs only take time, with the steps that Scheduler takes for them. It checks the
/// invariants of the allocation after each write.
class SimulatedQueue {
 public:
  static constexpr double kStepSeconds = 0.25;

  struct Workload {
    JobSpecification specification;
    double node_seconds = 0;  ///< Its work, which is lost back to the last commit if an epoch ends.
    double load_seconds = 0;  ///< With which each epoch begins.
  };

  explicit SimulatedQueue(ClusterView initial_view) : view(std::move(initial_view)) {}

  /// Returns the job's name.
  std::string submit_job(const Workload& workload);
  void change_priority(const std::string& name, std::int32_t priority);
  /// Advances the time by kStepSeconds. The coordinator changes after `max_write_count` writes.
  void run_step(std::size_t max_write_count = SIZE_MAX);
  void run_for(double seconds);

  const JobSnapshot& get_snapshot() const { return snapshot_; }
  bool has_ended(const std::string& name) const { return !snapshot_.jobs.contains(name); }
  const JobRecord& get_record(const std::string& name) const { return snapshot_.jobs.at(name)->record; }
  std::size_t count_workers(const std::string& name) const {
    return get_record(name).plan.participants.size();
  }
  double get_committed_seconds(const std::string& name) const { return runs_.at(name).committed_seconds; }
  double get_time() const { return now_; }

  ClusterView view;
  std::uint64_t free_disk_bytes = UINT64_MAX;  ///< Of each node.

 private:
  struct Run {
    Workload workload;
    double committed_seconds = 0;
    double uncommitted_seconds = 0;
    double commit_time = 0;
    EpochAge age;
    bool has_new_commit = false;
  };

  SchedulingState make_state() const;
  void compute_step();
  /// Both return whether there was anything to do.
  bool supervise_epochs();
  bool advance_queue();
  void start_epoch(const Job& job, const EpochPlan& plan, const std::string& cause);
  void stall_job(const Job& job);
  void write_record(Job job, JobRecord record);
  void check_invariants() const;

  JobSnapshot snapshot_;
  std::map<std::string, Run> runs_;
  RetryStates retries_;
  double now_ = 1000;
  bool knows_ages_ = true;
  std::size_t remaining_write_count_ = SIZE_MAX;
};

}  // namespace dfamin
