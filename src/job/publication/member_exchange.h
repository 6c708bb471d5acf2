#pragma once

#include <condition_variable>
#include <mutex>

#include "base/clock.h"
#include "records/publisher.h"

namespace dfamin {

/// Wakes one waiting thread. Thread-safe.
class WakeupSignal {
 public:
  void notify_waiter();
  /// Returns at once if notify_waiter was called since the last wait.
  void wait_until(Clock::time_point deadline);

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_notified_ = false;
};

/// Carries the requests of a Publisher over the network, one at a time for each node. Not thread-safe.
class MemberExchange {
 public:
  /// `wakeup` is notified of each reply, also after the destruction of this object.
  MemberExchange(Transport& transport, Publisher& publisher, std::shared_ptr<WakeupSignal> wakeup);

  /// Passes the replies that have arrived to the publisher, and sends its requests to those of `nodes` that
  /// have no call in progress and no recent failure. Does not block.
  void exchange_messages(const std::set<NodeId>& nodes);

  /// The nodes whose latest call has failed, with the errors.
  std::map<NodeId, std::string> list_errors() const;
  /// The nodes that have been called since before `time`, and have not answered.
  std::set<NodeId> list_silent_nodes(Clock::time_point time) const;

 private:
  struct Reply {
    NodeId node = 0;
    std::uint64_t round_number = 0;
    CallResult result;
  };
  struct Inbox {
    std::mutex mutex;
    std::vector<Reply> replies;
  };
  struct Link {
    Clock::time_point next_call_time{};  ///< The maximum while a call is in progress.
    std::optional<std::string> error;
    Clock::time_point first_unanswered_time = Clock::time_point::max();
  };

  void send_request(NodeId node, const Publisher::Call& call);

  Transport& transport_;
  Publisher& publisher_;
  const std::shared_ptr<WakeupSignal> wakeup_;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::map<NodeId, Link> links_;
};

}  // namespace dfamin
