#pragma once

#include <functional>
#include <string>
#include <thread>

#include "etcd/client/mirror_snapshot.h"

namespace dfamin {

/// Follows the keys under a prefix on a thread of its own: a read of the changes, then a watch of up to a
/// minute, and so on. Each change costs etcd a message per PrefixMirror, so only voters have one.
class PrefixMirror {
 public:
  using Entries = MirrorSnapshot::Entries;
  /// Runs on the mirror's thread after the first read and after changes. `entries` is the whole prefix at
  /// `revision`, which increases from call to call. Intermediate states may be skipped.
  using Callback = std::function<void(const Entries& entries, Revision revision)>;

  /// Does not wait for etcd. The destructor waits for a running callback.
  PrefixMirror(EtcdClient& etcd, std::string prefix, Callback callback);

 private:
  void follow_prefix(const std::stop_token& stop_token);
  void synchronize_entries(const std::stop_token& stop_token);
  void watch_entries(const std::stop_token& stop_token);

  EtcdClient& etcd_;
  const std::string prefix_;
  const Callback callback_;

  Entries entries_;  // Only thread_ uses this and the following members.
  Revision revision_ = 0;
  Revision synchronized_revision_ = 0;  // Of the last range read.
  std::jthread thread_;
};

}  // namespace dfamin
