#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_set>

#include "collective/network_meter.h"
#include "net/transport.h"

namespace dfamin {

inline constexpr MethodId kCollectiveMethod = 1;

/// Sends the messages of one group at least once. Thread-safe.
///
/// Small messages are not acknowledged, since that would double the message count. They are retained until a
/// later operation proves their arrival. Direct messages pass through a window that acknowledgments advance.
class ReliableSender : public std::enable_shared_from_this<ReliableSender> {
 public:
  struct MessageKey {
    std::uint64_t sequence;
    NodeId peer;
    bool is_direct;

    auto operator<=>(const MessageKey&) const = default;  // NOLINT(modernize-use-nullptr): false positive.
  };

  /// If `measures_round_trips`, a few of the small messages are acknowledged too.
  ReliableSender(Transport& transport, bool measures_round_trips)
      : transport_(transport), measures_round_trips_(measures_round_trips) {}

  void send_message(const MessageKey& key, const SharedMessage& message);
  /// Sends the retained messages for `peer` again.
  void retransmit_messages(NodeId peer);
  /// Drops the messages, now and in future, of all operations before `sequence`.
  void release_messages_before(std::uint64_t sequence);

  std::uint64_t get_bytes_sent() const { return bytes_sent_; }
  NetworkEstimate get_network_estimate() const;
  std::vector<NodeId> list_queued_peers() const;

 private:
  void send_queued_messages();
  void transmit_message(const MessageKey& key, const SharedMessage& message, bool requests_acknowledgment);
  void handle_acknowledgment(const MessageKey& key, bool is_delivered, Clock::time_point send_time);

  Transport& transport_;
  const bool measures_round_trips_;
  std::atomic<std::uint64_t> bytes_sent_{0};

  mutable std::mutex mutex_;  ///< Guards all members below. Not held during a call of the transport.
  std::uint64_t first_retained_sequence_ = 0;
  std::map<MessageKey, SharedMessage> retained_messages_;
  std::deque<std::pair<MessageKey, SharedMessage>> queued_messages_;
  std::unordered_set<NodeId> contacted_peers_;
  std::size_t size_since_acknowledgment_request_ = 0;
  std::size_t pending_acknowledgment_count_ = 0;  ///< Of direct messages.
  NetworkMeter meter_;
  std::uint64_t small_message_count_ = 0;
  // A burst lasts while acknowledgments are pending, and begins anew with each handshake.
  Clock::time_point burst_start_time_;
  std::uint64_t burst_size_ = 0;
};

}  // namespace dfamin
