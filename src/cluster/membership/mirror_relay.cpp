#include "cluster/membership/mirror_relay.h"

#include "net/rpc.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr MethodId kPollMirrorMethod = 202;

// Together they are below the shortest failure timeout, so that the nodes of a silent relay have another one
// before the coordinator starts an epoch without it.
constexpr auto kPollWaitTime = 1500ms;
constexpr auto kReplyTimeout = 2000ms;

struct PollRequest {
  MirrorVersion known_version;
  std::chrono::milliseconds wait_time{};
};

struct PollReply {
  bool is_current = false;
  std::optional<MirrorChanges> changes;
};

PollReply call_relay(Transport& transport, NodeId relay, const PollRequest& request,
                     const std::stop_token& stop_token) {
  std::future<Bytes> reply = transport.call_method(
      relay, Lane::kControl, kPollMirrorMethod, encode_message(request), request.wait_time + kReplyTimeout);
  while (reply.wait_for(100ms) != std::future_status::ready) {
    if (stop_token.stop_requested()) throw UnavailableError("the node is shutting down");
  }
  return decode_message<PollReply>(reply.get());
}

}  // namespace

MirrorRelay::MirrorRelay(Transport& transport) : transport_(transport) {
  transport_.register_handler(kPollMirrorMethod, [this](NodeId, const Bytes& bytes, Responder responder) {
    const auto request = decode_message<PollRequest>(bytes);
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
  PollReply reply{is_current_};
  if (has_changes) reply.changes = snapshot_->list_changes(poll.known_version.revision);
  poll.responder.send_reply(encode_message(reply));
  return true;
}

RelayReply poll_relay(Transport& transport, NodeId relay, const MirrorSnapshot& known, bool may_wait,
                      const std::stop_token& stop_token) {
  for (const PollRequest& request :
       {PollRequest{known.get_version(), may_wait ? kPollWaitTime : 0ms}, PollRequest{}}) {
    const auto [is_current, changes] = call_relay(transport, relay, request, stop_token);
    if (!changes) return {is_current};
    if (auto snapshot = known.apply_changes(*changes)) return {is_current, std::move(snapshot)};
  }
  throw UnavailableError("the relay's snapshot does not match its digest");
}

}  // namespace dfamin
