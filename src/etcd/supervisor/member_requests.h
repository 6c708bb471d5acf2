// What other nodes and the operator ask of a node's etcd supervisor.
#pragma once

#include <map>
#include <mutex>

#include "base/clock.h"
#include "net/transport.h"

namespace dfamin {

enum class MemberRequest : std::uint8_t {
  kConfirmDisk,     ///< The operator states that the disk was not rolled back.
  kConfirmVoters,   ///< See needs_voter_confirmation.
  kScrub,           ///< Members have contradicted each other.
  kStopForRemoval,  ///< etcd 3.4 panics if a removed member gets a request.
  kExpectRemoval,   ///< The quorum needs the member until then, so it only gets no more requests.
};

/// A request expires after seconds unless its sender repeats it. Thread-safe.
class MemberRequests {
 public:
  explicit MemberRequests(Transport& transport);
  ~MemberRequests();

  /// Returns whether `request` is pending. If so, runs `handler`, and then acknowledges it.
  bool handle_request(MemberRequest request, const std::function<void()>& handler);

 private:
  struct State {
    Clock::time_point expiry_time;
    bool is_acknowledged = false;
  };

  Transport& transport_;
  std::mutex mutex_;  // Guards states_.
  std::map<MemberRequest, State> states_;
};

/// Returns whether all `node_ids` have acknowledged an earlier copy of `request`.
bool send_member_request(Transport& transport, const std::vector<NodeId>& node_ids, MemberRequest request);

}  // namespace dfamin
