#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "base/clock.h"
#include "collective/remote_calls.h"
#include "collective/router.h"

namespace dfamin {

/// Passes each incoming collective message to the router of its epoch, buffers it if the epoch has not begun
/// on this node, or drops it if the epoch has ended. Thread-safe.
class EpochTable {
 public:
  /// Throws AbortedError if `epoch` has begun or ended before.
  void begin_epoch(EpochId epoch, const std::shared_ptr<Router>& router,
                   const std::shared_ptr<RemoteCalls>& calls);
  void end_epoch(EpochId epoch);

  void dispatch_message(NodeId source, Bytes message);
  /// Throws UnavailableError unless the epoch of `message` is running.
  Bytes answer_call(ByteSpan message);
  void retransmit_messages(NodeId peer);

 private:
  struct PendingEpoch {
    Clock::time_point first_arrival_time = Clock::now();
    std::vector<std::pair<NodeId, Bytes>> messages;
  };

  void expire_pending_epochs_locked();

  std::mutex mutex_;  ///< Guards all members.
  std::unordered_map<EpochId, PendingEpoch> pending_epochs_;
  std::unordered_map<EpochId, std::shared_ptr<Router>> routers_;
  std::unordered_map<EpochId, std::shared_ptr<RemoteCalls>> calls_;
  std::unordered_set<EpochId> used_epochs_;  ///< Running or ended.
};

}  // namespace dfamin
