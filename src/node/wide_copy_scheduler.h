#pragma once

#include <deque>

#include "base/periodic_task.h"
#include "job/node_context.h"
#include "node/job_segments.h"
#include "storage/wide_copy.h"

namespace dfamin {

/// The coordinator divides the retained segments of each accepted job among the nodes, which complete their
/// wide copies and restore their unreadable stripes. It does so after each seal and completion, and for all
/// jobs after each audit of a fault. Its state is only in memory. See docs/design/wide-copies.md.
class WideCopyScheduler {
 public:
  explicit WideCopyScheduler(const NodeContext& node);
  ~WideCopyScheduler();

 private:
  struct Item {
    storage::FragmentId segment;
    bool is_irreplaceable = false;
  };

  /// Changes whenever a job retains other segments.
  struct JobVersion {
    JobStage stage = JobStage::kUnknown;
    bool has_adopted_names = false;

    bool operator==(const JobVersion&) const = default;
  };

  /// One version of a job since the last fault. A *pass* covers all its segments once.
  struct JobCopy {
    JobVersion version;
    std::optional<storage::WideCopyOutcome> outcome;  ///< Of the last pass.
    std::string obstacle;
    Clock::time_point retry_time{};
    Clock::duration retry_pause{};
    // Of the current pass.
    std::deque<Item> unassigned_items;
    std::size_t pending_count = 0;  ///< Includes the unassigned items.
    std::uint64_t task_bytes = 0;
    storage::WideCopyOutcome pass_outcome{};

    void finish_item(storage::WideCopyOutcome item_outcome, const std::string& item_obstacle);
  };

  struct Task {
    std::vector<std::pair<std::shared_ptr<JobCopy>, Item>> items;
    std::future<Bytes> reply;
  };

  Bytes answer_query(ByteSpan request);
  void run_tick();
  void collect_replies();
  void start_pass(const Job& job, JobCopy& copy, std::size_t node_count);
  void assign_tasks(const ClusterView& view);
  void publish_progress(const JobSnapshot& snapshot);

  const NodeContext node_;
  std::stop_source stop_source_;

  std::mutex mutex_;  ///< Guards the next two members, which only `task_` writes.
  std::optional<std::uint64_t> fault_digest_;
  std::map<JobId, JobVersion> copied_versions_;

  // Only `task_` uses this group.
  std::map<JobId, std::shared_ptr<JobCopy>> copies_;
  std::map<NodeId, Task> tasks_;
  /// A node whose task was incomplete gets the next one last.
  std::map<NodeId, Clock::time_point> failure_times_;

  PeriodicTask task_;
};

inline constexpr const char* kUncheckedCopiesClause =
    "the wide copies have not been checked since the last fault";

/// Asks the coordinator which jobs would not survive every minority, and returns a clause that names them, or
/// an empty string. It briefly waits for the copies that are under way, so that a steady
/// flow of small jobs does not hide that all earlier ones are safe.
std::string describe_uncopied_jobs(const NodeContext& node, NodeId coordinator, std::uint64_t fault_digest);

}  // namespace dfamin
