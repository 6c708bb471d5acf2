#pragma once

#include "base/observable.h"
#include "job/scheduler/status_poller.h"

namespace dfamin {

/// On the coordinator, polls the free disk space of all nodes while several jobs are unfinished, so that the
/// scheduler never waits for a poll. Thread-safe.
class DiskWatch {
 public:
  DiskWatch(const NodeContext& node, StatusPoller& poller);

  /// Of the nodes that answered the latest poll. Empty before the first.
  std::vector<std::uint64_t> get_free_bytes() const { return *free_bytes_.get_value(); }

 private:
  void poll_if_due();

  NodeContext node_;
  StatusPoller& poller_;
  Observable<std::vector<std::uint64_t>> free_bytes_;
  Clock::time_point next_poll_time_;
  PeriodicTask task_;
  Subscription subscription_;
};

}  // namespace dfamin
