// Passes a voter's mirror on to the nodes without an etcd member, by long polls over the transport.
//
// etcd sends each event to each watcher separately, so N nodes that start or fail together would cost it
// N * N messages. A poll instead returns all changes since the previous one. See journal/control-plane.md.
#pragma once

#include <mutex>

#include "base/clock.h"
#include "etcd/client/mirror_snapshot.h"

namespace dfamin {

/// The serving side. Thread-safe.
class MirrorRelay {
 public:
  explicit MirrorRelay(Transport& transport);
  ~MirrorRelay();

  /// Answers the polls that lack `snapshot`.
  void publish_snapshot(std::shared_ptr<const MirrorSnapshot> snapshot);

  /// Answers the polls that have waited long enough. `is_current` is whether this node follows an etcd
  /// quorum; otherwise it answers every poll at once, and the poller moves on. Call it several times a
  /// second.
  void expire_polls(bool is_current);

 private:
  struct Poll {
    MirrorVersion known_version;
    Clock::time_point deadline;
    Responder responder;
  };

  /// Requires that `mutex_` is held. Returns false if the poll must wait.
  bool try_answer_poll(const Poll& poll);

  Transport& transport_;
  std::mutex mutex_;  ///< Guards the members below.
  std::shared_ptr<const MirrorSnapshot> snapshot_ = std::make_shared<MirrorSnapshot>();
  bool is_current_ = false;
  std::vector<Poll> polls_;
  /// The compressed replies with changes, by the known revision. After a rebuild of etcd, all nodes ask one
  /// relay for its whole snapshot.
  std::map<Revision, Bytes> cached_replies_;
};

struct RelayReply {
  bool is_current = false;                 ///< See MirrorRelay::expire_polls.
  std::optional<MirrorSnapshot> snapshot;  ///< Set if the relay's supersedes the known one.
};

/// Waits a few seconds at most for `relay` to have a snapshot that supersedes `known`. With `may_wait` false,
/// the relay answers at once, so that a silent one is noticed sooner. Throws UnavailableError.
RelayReply poll_relay(Transport& transport, NodeId relay, const MirrorSnapshot& known, bool may_wait,
                      const std::stop_token& stop_token);

}  // namespace dfamin
