#pragma once

#include "job/scheduler/status_poller.h"

namespace dfamin {

/// Responds to faults of the node's own disks. While a disk fails or hangs, the node gives up its lease, and
/// so its work, its role and its vote, unless the other nodes cannot do without it.
/// It also tells the storage service which jobs an earlier process may have stored on another disk.
class DiskMonitor {
 public:
  DiskMonitor(const NodeContext& node, StatusPoller& poller);

 private:
  void report_restart();
  void update_withdrawal();
  bool are_other_nodes_sufficient() const;

  const NodeContext node_;
  StatusPoller& poller_;

  // Only `withdrawal_task_` uses this group.
  Clock::time_point last_working_time_ = Clock::now();
  Clock::time_point next_withdrawal_time_{};
  bool is_withdrawn_ = false;

  // Only `restart_task_` uses this group.
  std::optional<Revision> restart_revision_;  ///< Of the registration of this process; 0 at the first start.
  Revision reported_revision_ = 0;            ///< Of the mirror, at the last report.

  PeriodicTask restart_task_;
  PeriodicTask withdrawal_task_;  ///< Does no disk I/O before it acts, and so logs only afterwards.
};

}  // namespace dfamin
