#pragma once

#include <condition_variable>
#include <set>

#include "collective/local_communicator.h"
#include "collective/network_communicator.h"

namespace dfamin {

inline constexpr MethodId kRankCallMethod = 2;

/// Carries Communicator::call_ranks between the nodes of one group: one request and one reply per node.
/// Thread-safe.
class RemoteCalls : public std::enable_shared_from_this<RemoteCalls> {
 public:
  RemoteCalls(Transport& transport, EpochId epoch, std::vector<GroupMember> members,
              std::shared_ptr<LocalRanks> local_ranks);

  /// Repeats the requests that a connection loses, until the local ranks are aborted.
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests);

  /// Answers a `message` of call_ranks, which starts with its EpochId.
  Bytes answer_message(ByteSpan message);

  /// Aborts the barrier of the local ranks, and with it their calls.
  void abort_ranks(const std::string& reason);

  /// Adds the sent bytes, and the nodes whose replies are overdue.
  void complete_progress(GroupProgress& progress) const;

 private:
  /// Guarded by `mutex_` while `in_flight_count` is not 0.
  struct Call {
    Clock::time_point start_time = Clock::now();
    std::size_t in_flight_count = 0;
    std::set<NodeId> awaited_nodes;
    std::map<NodeId, Bytes> replies;
  };

  using Messages = std::vector<std::pair<NodeId, SharedMessage>>;

  Messages bundle_requests(ServiceId service, std::vector<Bytes> requests) const;
  /// Returns when each message has a reply in `call` or is lost.
  void transmit_messages(const Messages& messages, const std::shared_ptr<Call>& call);
  Bytes answer_request(ByteSpan message) const;

  Transport& transport_;
  const EpochId epoch_;
  const std::vector<GroupMember> members_;
  const std::shared_ptr<LocalRanks> local_ranks_;
  std::atomic<std::uint64_t> bytes_sent_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable completion_;
  std::vector<std::weak_ptr<Call>> calls_;  ///< Oldest first. Guarded by `mutex_`.
};

}  // namespace dfamin
