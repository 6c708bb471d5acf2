#pragma once

#include <atomic>
#include <thread>

#include "base/observable.h"
#include "cluster/membership/mirror_relay.h"
#include "cluster/membership/registration.h"
#include "cluster/membership/voter_discovery.h"
#include "etcd/client/prefix_mirror.h"

namespace dfamin {

/// Keeps a node's copy of kMirroredPrefix current. A voter watches etcd, and any other node polls a voter, so
/// etcd has at most about ten watchers whatever the size of the cluster. A node that reaches etcd but no
/// voter's relay watches etcd too: it holds its lease, so it may be the coordinator.
class MetadataMirror {
 public:
  /// Publishes each new snapshot to `snapshots`. Their revisions never decrease; some may be skipped.
  MetadataMirror(Transport& transport, VoterDiscovery& discovery, const Registration& registration,
                 Observable<MirrorSnapshot>& snapshots);

  /// Whether most voters have failed this node's polls for seconds, although it holds its lease. Thread-safe.
  bool is_cut_off() const { return is_cut_off_; }

 private:
  void follow_source(const std::stop_token& stop_token);
  /// Returns the pause before the next poll.
  Clock::duration poll_voter(NodeId voter, const std::stop_token& stop_token);

  void adopt_snapshot(MirrorSnapshot snapshot);

  Transport& transport_;
  VoterDiscovery& discovery_;
  const Registration& registration_;
  Observable<MirrorSnapshot>& snapshots_;

  std::mutex adoption_mutex_;  ///< Serializes adopt_snapshot.
  MirrorRelay relay_{transport_};
  std::atomic<bool> is_cut_off_ = false;

  // Only `thread_` uses these.
  std::size_t voter_index_ = 0;
  unsigned failure_count_ = 1;  ///< Of consecutive polls; positive until one has succeeded.
  std::jthread thread_;
};

}  // namespace dfamin
