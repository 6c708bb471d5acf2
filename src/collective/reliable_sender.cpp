#include "collective/reliable_sender.h"

#include "net/frame.h"

namespace dfamin {
namespace {

/// One acknowledgment is requested per this many bytes of direct messages, whichever peers they go to.
constexpr std::size_t kAcknowledgmentInterval = 256 << 10;
constexpr std::size_t kMaxPendingAcknowledgmentCount = 32;
constexpr std::size_t kMaxSmallMessageSize = 16 << 10;
constexpr std::uint64_t kSmallMessagesPerRoundTrip = 16;
/// In effect none: a call ends with its reply or its connection.
constexpr std::chrono::years kAcknowledgmentTimeout{1};

}  // namespace

void ReliableSender::send_message(const MessageKey& key, const SharedMessage& message) {
  std::unique_lock lock(mutex_);
  if (key.sequence < first_retained_sequence_) return;
  if (key.is_direct) {
    queued_messages_.emplace_back(key, message);
    lock.unlock();
    send_queued_messages();
  } else {
    retained_messages_.emplace(key, message);
    const bool is_sampled = measures_round_trips_ && sum_buffer_sizes(*message) <= kMaxSmallMessageSize &&
                            ++small_message_count_ % kSmallMessagesPerRoundTrip == 0;
    lock.unlock();
    transmit_message(key, message, /*requests_acknowledgment=*/is_sampled);
  }
}

void ReliableSender::retransmit_messages(NodeId peer) {
  std::vector<SharedMessage> messages;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, message] : retained_messages_) {
      if (key.peer == peer) messages.push_back(message);
    }
  }
  for (const SharedMessage& message : messages)
    transport_.send_shared_message(peer, Lane::kCollective, kCollectiveMethod, message);
}

void ReliableSender::release_messages_before(std::uint64_t sequence) {
  const std::lock_guard lock(mutex_);
  first_retained_sequence_ = std::max(first_retained_sequence_, sequence);
  retained_messages_.erase(retained_messages_.begin(), retained_messages_.lower_bound({sequence, 0, false}));
  std::erase_if(queued_messages_, [&](const auto& entry) { return entry.first.sequence < sequence; });
}

NetworkEstimate ReliableSender::get_network_estimate() const {
  const std::lock_guard lock(mutex_);
  return meter_.get_estimate();
}

std::vector<NodeId> ReliableSender::list_queued_peers() const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> peers;
  peers.reserve(queued_messages_.size());
  for (const auto& [key, message] : queued_messages_) peers.push_back(key.peer);
  return peers;
}

void ReliableSender::send_queued_messages() {
  std::unique_lock lock(mutex_);
  while (!queued_messages_.empty() && pending_acknowledgment_count_ < kMaxPendingAcknowledgmentCount) {
    const auto [key, message] = std::move(queued_messages_.front());
    queued_messages_.pop_front();
    retained_messages_.emplace(key, message);
    size_since_acknowledgment_request_ += sum_buffer_sizes(*message);
    // The first message to a peer may need a TLS handshake, so the window also limits concurrent handshakes.
    const bool is_first_message = contacted_peers_.insert(key.peer).second;
    const bool requests_acknowledgment =
        is_first_message || size_since_acknowledgment_request_ >= kAcknowledgmentInterval;
    if (requests_acknowledgment) {
      const bool starts_burst = pending_acknowledgment_count_ == 0 || is_first_message;
      if (starts_burst) burst_start_time_ = Clock::now();
      burst_size_ =
          starts_burst ? sum_buffer_sizes(*message) : burst_size_ + size_since_acknowledgment_request_;
      size_since_acknowledgment_request_ = 0;
      ++pending_acknowledgment_count_;
    }
    lock.unlock();
    transmit_message(key, message, requests_acknowledgment);
    lock.lock();
  }
}

void ReliableSender::transmit_message(const MessageKey& key, const SharedMessage& message,
                                      bool requests_acknowledgment) {
  bytes_sent_ += sum_buffer_sizes(*message);
  if (!requests_acknowledgment) {
    return transport_.send_shared_message(key.peer, Lane::kCollective, kCollectiveMethod, message);
  }
  // The callback keeps the sender alive, so that the queue drains after the group has finished.
  transport_.call_with_shared_message(
      key.peer, Lane::kCollective, kCollectiveMethod, message, kAcknowledgmentTimeout,
      [self = shared_from_this(), key, send_time = Clock::now()](const CallResult& result) {
        self->handle_acknowledgment(key, !result.error, send_time);
      });
}

void ReliableSender::handle_acknowledgment(const MessageKey& key, bool is_delivered,
                                           Clock::time_point send_time) {
  {
    const std::lock_guard lock(mutex_);
    if (key.is_direct) --pending_acknowledgment_count_;
    if (is_delivered) {
      retained_messages_.erase(key);
      if (!key.is_direct) return meter_.record_round_trip(Clock::now() - send_time);
      if (pending_acknowledgment_count_ == 0)
        meter_.record_burst(burst_size_, Clock::now() - burst_start_time_);
    }
  }
  send_queued_messages();
}

}  // namespace dfamin
