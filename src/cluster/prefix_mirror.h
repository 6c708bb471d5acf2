#pragma once

#include <functional>
#include <map>
#include <string>
#include <thread>

#include "base/clock.h"
#include "cluster/etcd_client.h"

namespace dfamin {

/// Follows the keys under a prefix on a thread of its own: one range read, then a watch that resumes after
/// failovers and compactions. Costs etcd nothing while the keys do not change, but each change costs a
/// message per mirror: keep frequently written keys out of prefixes that all nodes mirror.
class PrefixMirror {
 public:
  using Entries = std::map<std::string, KeyValue>;
  /// Runs on the mirror's thread after the first read and after changes. `entries` is the whole prefix at
  /// `revision`, which increases from call to call. Intermediate states may be skipped.
  using Callback = std::function<void(const Entries& entries, Revision revision)>;

  /// Does not wait for etcd. The destructor waits for a running callback.
  ///
  /// When N nodes start or fail together, their mirrors cost etcd N * N messages. With a positive
  /// `burst_pause_per_key`, a mirror that sees a burst of changes pauses and then receives them in one
  /// message.
  PrefixMirror(EtcdClient& etcd, std::string prefix, Callback callback,
               std::chrono::microseconds burst_pause_per_key = {});

 private:
  void follow_prefix(const std::stop_token& stop_token);
  void synchronize_entries(const std::stop_token& stop_token);
  bool watch_entries(const std::stop_token& stop_token);

  EtcdClient& etcd_;
  const std::string prefix_;
  const Callback callback_;
  const std::chrono::microseconds burst_pause_per_key_;
  Entries entries_;  // Only thread_ uses this and the following members.
  Revision revision_ = 0;
  Revision synchronized_revision_ = 0;  // Of the last range read.
  Clock::time_point next_synchronization_time_;
  std::jthread thread_;
};

}  // namespace dfamin
