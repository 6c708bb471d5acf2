#pragma once

#include <map>
#include <stop_token>

#include "base/periodic_task.h"
#include "job/publication/publication_client.h"
#include "node/job_segments.h"

namespace dfamin {

/// Keeps disk space free for the accepted jobs. The coordinator lists the segments that the checkpoints of
/// each unfinished job name, and has all nodes delete the others that the job can no longer name.
class SegmentCollector {
 public:
  SegmentCollector(const NodeContext& node, PublicationClient& publications);
  ~SegmentCollector();

 private:
  /// As of the last collections of a job.
  struct Schedule {
    Revision revision = 0;
    std::uint32_t latest_save_number = 0;
    Clock::time_point next_full_time{};
    Clock::time_point next_time{};
  };

  void update_job_reserve();
  void collect_all_jobs();
  void collect_if_due(const Job& job, Schedule& schedule);
  /// Returns the cost of its messages in bytes.
  std::uint64_t collect_segments(const std::string& job_name, std::span<const Retention> retentions,
                                 LogListing log_listing) const;

  const NodeContext node_;
  PublicationClient& publications_;
  std::stop_source stop_source_;

  // Only `task_` uses this group.
  std::pair<Revision, std::size_t>
      reserve_inputs_;  ///< Of the last job reserve, with the healthy node count.
  std::map<JobId, Schedule> schedules_;

  PeriodicTask task_;
};

}  // namespace dfamin
