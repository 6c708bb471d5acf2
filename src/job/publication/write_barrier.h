#pragma once

#include <mutex>

#include "cluster/membership/outage_timers.h"
#include "job/publication/publication_client.h"

namespace dfamin {

/// Holds back a node's writes of jobs and of the placement until a publication has completed since its
/// services started. A rolled-back etcd reuses revisions and epoch numbers, and the records are ordered by
/// revision, so a write to it could replace a published end, commit or placement. The services restart after
/// every rollback. It closes again while no publication completes, because the other nodes may have rebuilt
/// etcd. Thread-safe.
class WriteBarrier {
 public:
  WriteBarrier(const NodeConfig& config, Transport& transport, Membership& membership)
      : timeout_(get_replacement_delay(config)),
        quorum_timeout_(2 * config.failure_timeout),
        transport_(transport),
        membership_(membership) {}

  /// Whether a publication has completed since the services started, and within two failure timeouts, which
  /// outlast the replacement of a coordinator. Otherwise this node's requests probably fail. Does not block.
  bool has_member_quorum() const { return Clock::now() - quorum_timeout_ < publication_time_.load(); }

  /// Throws UnavailableError if no publication has completed recently, and a further one fails.
  void await_recent_publication();

  /// Has no effect if this node uses the etcd of another generation, as before it learns of a rebuild.
  void record_publication(std::int64_t generation_counter);

 private:
  const Clock::duration timeout_;
  const Clock::duration quorum_timeout_;
  Transport& transport_;
  Membership& membership_;
  std::atomic<Clock::time_point> publication_time_ = Clock::time_point::min();
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;  // Guards the members below, which describe the latest failure in a long outage.
  std::string error_;
  Revision error_revision_ = 0;  // Of the view.
  Clock::time_point retry_time_;
};

}  // namespace dfamin
