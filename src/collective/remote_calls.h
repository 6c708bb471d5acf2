#pragma once

#include <condition_variable>
#include <map>

#include "collective/call_bundler.h"
#include "collective/local_communicator.h"
#include "collective/network_communicator.h"

namespace dfamin {

inline constexpr MethodId kRankCallMethod = 2;

/// Carries Communicator::call_ranks between the nodes of one group: one request and one reply per node for
/// each bundle of calls. Thread-safe.
class RemoteCalls : public std::enable_shared_from_this<RemoteCalls> {
 public:
  RemoteCalls(Transport& transport, EpochId epoch, std::vector<GroupMember> members,
              std::shared_ptr<LocalRanks> local_ranks, const RoutingOptions& options);

  CallAnnouncement announce_calls();

  /// Repeats the requests that a connection loses, until the local ranks are aborted.
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests);

  /// Answers a `message` of call_ranks, which starts with its EpochId.
  Bytes answer_message(ByteSpan message);

  /// Aborts the barrier of the local ranks, and with it their calls.
  void abort_ranks(const std::string& reason);

  /// Adds the sent bytes, and the nodes whose replies are overdue.
  void complete_progress(GroupProgress& progress) const;

 private:
  /// The reply `index` of a message.
  struct Reply {
    std::shared_ptr<const Bytes> message;
    std::size_t index;
  };

  /// Guarded by `mutex_` while `in_flight_count` is not 0. The `requests` are constant then.
  struct Call {
    std::optional<Clock::time_point> start_time;  ///< Of the first transmission.
    std::map<NodeId, Bytes> requests;  ///< To other nodes, which have not replied to an earlier transmission.
    std::size_t in_flight_count = 0;
    std::map<NodeId, Reply> replies;
    std::exception_ptr error;  ///< Of another thread, which transmitted the call or received a reply.
  };

  using Calls = std::list<std::shared_ptr<Call>>;

  /// Moves from the `requests` to other nodes.
  std::shared_ptr<Call> make_call(ServiceId service, std::span<Bytes> requests);
  void transmit_in_bundle(const std::shared_ptr<Call>& call);
  void transmit_calls(const Calls& calls);
  void finish_transmission(NodeId node, const Calls& calls, CallResult result);
  /// Passes the current exception to the threads of `calls`.
  void fail_calls(const Calls& calls);
  /// Returns when `call` has all replies.
  void await_replies(const std::shared_ptr<Call>& call);
  Bytes answer_request(ByteSpan node_request) const;

  Transport& transport_;
  const EpochId epoch_;
  const std::vector<GroupMember> members_;
  const std::shared_ptr<LocalRanks> local_ranks_;
  const Clock::duration delay_per_node_;
  CallBundler<std::shared_ptr<Call>> bundler_;
  std::atomic<std::uint64_t> bytes_sent_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable completion_;
  std::vector<std::weak_ptr<Call>> calls_;  ///< Oldest first. Guarded by `mutex_`.
};

}  // namespace dfamin
