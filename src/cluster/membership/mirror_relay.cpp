#include "cluster/membership/mirror_relay.h"

#include "cluster/membership/peer_calls.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

// Together they are below the shortest failure timeout, so that the nodes of a silent relay have another one
// before the coordinator starts an epoch without it.
constexpr auto kPollWaitTime = 1500ms;
constexpr auto kReplyTimeout = 2000ms;

struct PollRequest {
  MirrorVersion known_version;
  std::chrono::milliseconds wait_time{};
};

/// The reply is one byte for `is_current`, and the changes if there are any.
Bytes call_relay(Transport& transport, NodeId relay, const PollRequest& request,
                 const std::stop_token& stop_token) {
  ByteWriter writer;
  writer.write_value(request);
  std::future<Bytes> reply = transport.call_method(relay, Lane::kControl, kPollMirrorMethod,
                                                   writer.take_bytes(), request.wait_time + kReplyTimeout);
  while (reply.wait_for(100ms) != std::future_status::ready) {
    if (stop_token.stop_requested()) throw UnavailableError("the node is shutting down");
  }
  return reply.get();
}

}  // namespace

MirrorRelay::MirrorRelay(Transport& transport) : transport_(transport) {
  transport_.register_handler(kPollMirrorMethod, [this](NodeId, const Bytes& bytes, Responder responder) {
    const auto request = ByteReader(bytes).read_value<PollRequest>();
    Poll poll{request.known_version, Clock::now() + std::clamp(request.wait_time, 0ms, kPollWaitTime),
              std::move(responder)};
    const std::lock_guard lock(mutex_);
    if (!try_answer_poll(poll)) polls_.push_back(std::move(poll));
  });
}

MirrorRelay::~MirrorRelay() { transport_.unregister_handler(kPollMirrorMethod); }

void MirrorRelay::publish_snapshot(std::shared_ptr<const MirrorSnapshot> snapshot) {
  const std::lock_guard lock(mutex_);
  snapshot_ = std::move(snapshot);
  std::erase_if(polls_, std::bind_front(&MirrorRelay::try_answer_poll, this));
}

void MirrorRelay::expire_polls(bool is_current) {
  const std::lock_guard lock(mutex_);
  is_current_ = is_current;
  std::erase_if(polls_, std::bind_front(&MirrorRelay::try_answer_poll, this));
}

bool MirrorRelay::try_answer_poll(const Poll& poll) const {
  const bool has_changes = snapshot_->get_version().supersedes(poll.known_version);
  if (!has_changes && is_current_ && Clock::now() < poll.deadline) return false;
  ByteWriter writer;
  writer.write_value<std::uint8_t>(is_current_ ? 1 : 0);
  if (has_changes) writer.write_bytes(snapshot_->encode_changes(poll.known_version.revision));
  poll.responder.send_reply(writer.take_bytes());
  return true;
}

RelayReply poll_relay(Transport& transport, NodeId relay, const MirrorSnapshot& known, bool may_wait,
                      const std::stop_token& stop_token) {
  for (const PollRequest& request :
       {PollRequest{known.get_version(), may_wait ? kPollWaitTime : 0ms}, PollRequest{}}) {
    const Bytes bytes = call_relay(transport, relay, request, stop_token);
    ByteReader reader(bytes);
    const bool is_current = reader.read_value<std::uint8_t>() != 0;
    if (reader.get_remaining().empty()) return {is_current};
    if (auto snapshot = known.apply_changes(reader.get_remaining())) return {is_current, std::move(snapshot)};
  }
  throw UnavailableError("the relay's snapshot does not match its digest");
}

}  // namespace dfamin
