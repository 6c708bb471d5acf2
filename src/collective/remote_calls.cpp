// A request is the epoch, the service and a sized request for each rank of the node. A reply is an Outcome,
// followed by a sized reply for each rank or by the message of an error.
#include "collective/remote_calls.h"

#include <thread>

#include "base/serialization.h"
#include "base/trailing_bytes.h"
#include "net/wire_fields.h"

namespace dfamin {
namespace {

enum class Outcome : std::uint8_t { kAnswered, kNoHandler, kInvalidRequest };

/// In effect none: a call ends with its reply or its connection.
constexpr std::chrono::years kCallTimeout{1};
constexpr std::chrono::milliseconds kRetryDelay{100};
/// Some call is nearly always in flight, so only an older one counts as waiting.
constexpr std::chrono::seconds kOverdueTime{1};

/// Returns false if a rank had no handler.
bool parse_reply(ByteSpan message, std::span<Bytes> replies) {
  ByteReader reader(message);
  const auto outcome = reader.read_value<Outcome>();
  if (outcome == Outcome::kNoHandler) return false;
  if (outcome != Outcome::kAnswered)
    throw CorruptDataError(std::string(view_as_text(reader.get_remaining())));
  for (Bytes& reply : replies) reply = Bytes(read_sized_bytes(reader));
  reject_trailing_bytes(reader, "reply to a remote call");
  return true;
}

}  // namespace

RemoteCalls::RemoteCalls(Transport& transport, EpochId epoch, std::vector<GroupMember> members,
                         std::shared_ptr<LocalRanks> local_ranks)
    : transport_(transport),
      epoch_(epoch),
      members_(std::move(members)),
      local_ranks_(std::move(local_ranks)) {}

RemoteCalls::Messages RemoteCalls::bundle_requests(ServiceId service, std::vector<Bytes> requests) const {
  Messages messages;
  std::size_t own_end = 0;
  auto first = requests.begin();
  for (const auto& [node, rank_count] : members_) {
    const std::span node_requests(std::exchange(first, first + rank_count), rank_count);
    if (!std::ranges::all_of(node_requests, &Bytes::empty)) {
      ByteWriter header;
      header.write_value(epoch_);
      header.write_value(service);
      const auto message = std::make_shared<std::vector<Bytes>>(1, header.take_bytes());
      for (Bytes& request : node_requests) append_sized_bytes(message->back(), std::exchange(request, {}));
      messages.emplace_back(node, message);
    }
    if (node == transport_.get_node_id()) own_end = messages.size();
  }
  // Each node starts with another peer, and answers itself while the other messages are in flight.
  std::rotate(messages.begin(), messages.begin() + static_cast<std::ptrdiff_t>(own_end), messages.end());
  return messages;
}

void RemoteCalls::transmit_messages(const Messages& messages, const std::shared_ptr<Call>& call) {
  const auto finish_transmission = [self = shared_from_this(), call](NodeId node, CallResult result) {
    const std::lock_guard lock(self->mutex_);
    if (!result.error) {
      call->replies.emplace(node, std::move(result.reply));
      call->awaited_nodes.erase(node);
    }
    if (--call->in_flight_count == 0) self->completion_.notify_all();
  };
  call->in_flight_count = messages.size();
  for (const auto& [node, message] : messages) {
    if (node == transport_.get_node_id()) {
      finish_transmission(node, {answer_request(message->back())});
      continue;
    }
    bytes_sent_ += message->back().size();
    transport_.call_with_shared_message(node, Lane::kCollective, kRankCallMethod, message, kCallTimeout,
                                        std::bind_front(finish_transmission, node));
  }
  std::unique_lock lock(mutex_);
  completion_.wait(lock, [&] {
    local_ranks_->barrier.throw_if_aborted();
    return call->in_flight_count == 0;
  });
}

std::optional<std::vector<Bytes>> RemoteCalls::call_ranks(ServiceId service, std::vector<Bytes> requests) {
  std::vector<Bytes> replies(requests.size());
  Messages messages = bundle_requests(service, std::move(requests));
  const auto call = std::make_shared<Call>();
  for (const auto& [node, message] : messages) {
    if (node != transport_.get_node_id()) call->awaited_nodes.insert(node);
  }
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(calls_, [](const std::weak_ptr<Call>& other) { return other.expired(); });
    calls_.push_back(call);
  }
  while (!messages.empty()) {
    transmit_messages(messages, call);
    std::erase_if(messages, [&](const auto& message) { return call->replies.contains(message.first); });
    if (!messages.empty()) std::this_thread::sleep_for(kRetryDelay);
  }

  auto first = replies.begin();
  for (const auto& [node, rank_count] : members_) {
    const std::span node_replies(std::exchange(first, first + rank_count), rank_count);
    const auto reply = call->replies.extract(node);
    if (reply && !parse_reply(reply.mapped(), node_replies)) return std::nullopt;
  }
  return replies;
}

Bytes RemoteCalls::answer_request(ByteSpan message) const try {
  ByteReader reader(message);
  reader.read_value<EpochId>();
  const auto service = reader.read_value<ServiceId>();
  Bytes replies{static_cast<std::byte>(Outcome::kAnswered)};
  for (const HandlerTable& handlers : local_ranks_->handlers) {
    const ByteSpan request = read_sized_bytes(reader);
    const std::optional<Bytes> reply = request.empty() ? Bytes() : handlers.call_handler(service, request);
    if (!reply) return {static_cast<std::byte>(Outcome::kNoHandler)};
    append_sized_bytes(replies, *reply);
  }
  reject_trailing_bytes(reader, "remote call");
  return replies;
} catch (const CorruptDataError& error) {
  Bytes reply{static_cast<std::byte>(Outcome::kInvalidRequest)};
  reply.append(view_as_bytes(error.what()));
  return reply;
}

Bytes RemoteCalls::answer_message(ByteSpan message) {
  Bytes reply = answer_request(message);
  bytes_sent_ += reply.size();
  return reply;
}

void RemoteCalls::abort_ranks(const std::string& reason) {
  local_ranks_->barrier.abort(reason);
  const std::lock_guard lock(mutex_);
  completion_.notify_all();
}

void RemoteCalls::complete_progress(GroupProgress& progress) const {
  progress.bytes_sent += bytes_sent_;
  const std::lock_guard lock(mutex_);
  for (const std::weak_ptr<Call>& reference : calls_) {
    const std::shared_ptr<Call> call = reference.lock();
    if (!call || !progress.awaited_nodes.empty() || Clock::now() - call->start_time < kOverdueTime) continue;
    progress.awaited_nodes.assign(call->awaited_nodes.begin(), call->awaited_nodes.end());
    progress.current_wait_time = Clock::now() - call->start_time;
  }
}

}  // namespace dfamin
