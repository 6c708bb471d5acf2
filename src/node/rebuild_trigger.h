#pragma once

#include "base/periodic_task.h"
#include "cluster/membership/membership.h"
#include "cluster/provisioning/rebuild_messages.h"
#include "node/rebuild_policy.h"
#include "records/record_store.h"

namespace dfamin {

/// The rebuilds that have failed for a cause on this node. It outlasts the restarts of the node's services,
/// which the rebuild of another node causes.
struct RebuildFailures {
  std::atomic<std::uint32_t> count = 0;
  /// Until then, the node starts no rebuild by itself while etcd works for a majority.
  std::atomic<Clock::time_point> retry_time{};
};

/// Measures how long this node has had no publication, and finds out whether it should rebuild etcd. Of the
/// stalled members, only the first one asks all others. Calls must not overlap.
class RebuildTrigger {
 public:
  RebuildTrigger(const NodeConfig& config, Transport& transport, Membership& membership, RecordStore& store,
                 RebuildFailures& failures);
  ~RebuildTrigger();

  /// Blocks for seconds while the node is stalled.
  std::optional<RebuildRequest> find_due_rebuild();

  void record_rebuild_start();
  /// Lets the next member try.
  void yield_candidacy();
  /// Likewise, for a cause on this node.
  void record_local_failure(bool has_ended_etcd);
  bool may_end_working_etcd() const { return Clock::now() >= failures_.retry_time.load(); }

 private:
  void measure_stall();
  StallReport make_report() const;
  std::optional<StallSurvey> begin_survey();
  std::map<NodeId, StallReport> fetch_reports(const std::vector<NodeId>& nodes,
                                              std::chrono::milliseconds timeout);
  bool is_first_candidate(StallSurvey& survey);
  std::optional<std::string> find_reason(const StallSurvey& survey) const;

  const NodeConfig& config_;
  Transport& transport_;
  Membership& membership_;
  RecordStore& store_;
  RebuildFailures& failures_;
  std::atomic<bool> lacks_disk_space_ = false;
  std::atomic<Clock::time_point> rebuild_expiry_time_{};
  std::atomic<Clock::time_point> candidacy_expiry_time_{};
  Clock::time_point next_survey_time_;

  // Only `task_` writes these. They count only time in which it has run, and so no pause of the machine.
  std::atomic<Clock::duration> stall_duration_{};
  std::atomic<Clock::duration> refusal_duration_{};   // The part of the stall with refused publications.
  std::atomic<Clock::duration> fork_duration_{};      // Since a peer has named a rebuilt fork.
  std::atomic<std::int64_t> generation_counter_ = 0;  // To which the durations refer.
  StoreActivity activity_;
  Clock::time_point measurement_time_ = Clock::now();
  Clock::time_point refusal_time_;
  PeriodicTask task_;
};

}  // namespace dfamin
