// A message is the epoch and a sized request for each call of a bundle, and is answered by a sized reply for
// each. A request is the service and a sized request for each rank of the node. A reply is an Outcome,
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
/// A larger request and its reply cost mostly their bytes, so a bundle would save little.
constexpr std::size_t kMaxSmallRequestSize = 16 << 10;

/// Returns false if a rank had no handler.
bool parse_reply(ByteSpan message, std::size_t index, std::span<Bytes> replies) {
  ByteReader bundle(message);
  while (index-- > 0) read_sized_bytes(bundle);
  ByteReader reader(read_sized_bytes(bundle));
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
                         std::shared_ptr<LocalRanks> local_ranks, const RoutingOptions& options)
    : transport_(transport),
      epoch_(epoch),
      members_(std::move(members)),
      local_ranks_(std::move(local_ranks)),
      delay_per_node_(options.call_delay_per_node) {}

CallAnnouncement RemoteCalls::announce_calls() {
  bundler_.add_caller();
  return {this, [self = shared_from_this()](const void*) { self->bundler_.remove_caller(); }};
}

std::shared_ptr<RemoteCalls::Call> RemoteCalls::make_call(ServiceId service, std::span<Bytes> requests) {
  auto call = std::make_shared<Call>();
  auto first = requests.begin();
  for (const auto& [node, rank_count] : members_) {
    const std::span node_requests(std::exchange(first, first + rank_count), rank_count);
    if (node == transport_.get_node_id() || std::ranges::all_of(node_requests, &Bytes::empty)) continue;
    Bytes& node_request = call->requests[node] = Bytes(std::as_bytes(std::span(&service, 1)));
    for (Bytes& request : node_requests) append_sized_bytes(node_request, std::exchange(request, {}));
  }
  call->in_flight_count = call->requests.size();
  const std::lock_guard lock(mutex_);
  std::erase_if(calls_, [](const std::weak_ptr<Call>& other) { return other.expired(); });
  calls_.push_back(call);
  return call;
}

void RemoteCalls::transmit_in_bundle(const std::shared_ptr<Call>& call) {
  if (call->requests.empty()) return;
  const auto small_count = std::ranges::count_if(
      call->requests, [](const auto& entry) { return entry.second.size() <= kMaxSmallRequestSize; });
  const Calls calls = bundler_.join_bundle(call, small_count * delay_per_node_);
  try {
    transmit_calls(calls);
  } catch (...) {
    fail_calls(calls);
  }
}

void RemoteCalls::fail_calls(const Calls& calls) {
  const std::lock_guard lock(mutex_);
  for (const std::shared_ptr<Call>& call : calls) call->error = std::current_exception();
  completion_.notify_all();
}

void RemoteCalls::transmit_calls(const Calls& calls) {
  // By the distance from this node, so that each node starts with another peer.
  std::map<NodeId, Calls> node_calls;
  for (const std::shared_ptr<Call>& call : calls) {
    const std::lock_guard lock(mutex_);
    if (!call->start_time) call->start_time = Clock::now();
    for (const auto& [node, request] : call->requests)
      node_calls[node - transport_.get_node_id()].push_back(call);
  }
  for (auto& [distance, shared_calls] : node_calls) {
    const NodeId node = transport_.get_node_id() + distance;
    Bytes message(std::as_bytes(std::span(&epoch_, 1)));
    for (const std::shared_ptr<Call>& call : shared_calls)
      append_sized_bytes(message, call->requests.at(node));
    bytes_sent_ += message.size();
    transport_.call_method(node, Lane::kCollective, kRankCallMethod, std::move(message), kCallTimeout,
                           std::bind_front(&RemoteCalls::finish_transmission, shared_from_this(), node,
                                           std::move(shared_calls)));
  }
}

void RemoteCalls::finish_transmission(NodeId node, const Calls& calls, CallResult result) try {
  const auto message = std::make_shared<const Bytes>(std::move(result.reply));
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; const std::shared_ptr<Call>& call : calls) {
    if (!result.error) call->replies.emplace(node, Reply{message, index++});
    if (--call->in_flight_count == 0) completion_.notify_all();
  }
} catch (...) {
  fail_calls(calls);
}

void RemoteCalls::await_replies(const std::shared_ptr<Call>& call) {
  while (true) {
    std::unique_lock lock(mutex_);
    completion_.wait(lock, [&] {
      local_ranks_->barrier.throw_if_aborted();
      if (call->error) std::rethrow_exception(call->error);
      return call->in_flight_count == 0;
    });
    std::erase_if(call->requests, [&](const auto& entry) { return call->replies.contains(entry.first); });
    call->in_flight_count = call->requests.size();
    if (call->requests.empty()) return;
    lock.unlock();
    std::this_thread::sleep_for(kRetryDelay);
    // Alone, because the replies of a bundle may together have exceeded kMaxMessageSize.
    transmit_calls({call});
  }
}

std::optional<std::vector<Bytes>> RemoteCalls::call_ranks(ServiceId service, std::vector<Bytes> requests) {
  const std::shared_ptr<Call> call = make_call(service, requests);
  transmit_in_bundle(call);
  // This node answers itself while the other messages are in flight.
  std::optional<std::vector<Bytes>> replies = local_ranks_->call_handlers(service, std::move(requests));
  await_replies(call);
  if (!replies) return std::nullopt;

  auto first = replies->begin();
  for (const auto& [node, rank_count] : members_) {
    const std::span node_replies(std::exchange(first, first + rank_count), rank_count);
    const auto reply = call->replies.extract(node);
    if (reply && !parse_reply(*reply.mapped().message, reply.mapped().index, node_replies))
      return std::nullopt;
  }
  return replies;
}

Bytes RemoteCalls::answer_request(ByteSpan node_request) const try {
  ByteReader reader(node_request);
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
  ByteReader reader(message);
  reader.read_value<EpochId>();
  Bytes reply;
  while (!reader.get_remaining().empty()) append_sized_bytes(reply, answer_request(read_sized_bytes(reader)));
  bytes_sent_ += reply.size();
  return reply;
}

void RemoteCalls::abort_ranks(const std::string& reason) {
  local_ranks_->barrier.abort(reason);
  bundler_.abort();
  const std::lock_guard lock(mutex_);
  completion_.notify_all();
}

void RemoteCalls::complete_progress(GroupProgress& progress) const {
  progress.bytes_sent += bytes_sent_;
  const std::lock_guard lock(mutex_);
  for (const std::weak_ptr<Call>& reference : calls_) {
    const std::shared_ptr<Call> call = reference.lock();
    if (!call || !call->start_time || !progress.awaited_nodes.empty()) continue;
    if (Clock::now() - *call->start_time < kOverdueTime) continue;
    for (const auto& [node, request] : call->requests) {
      if (!call->replies.contains(node)) progress.awaited_nodes.push_back(node);
    }
    progress.current_wait_time = Clock::now() - *call->start_time;
  }
}

}  // namespace dfamin
