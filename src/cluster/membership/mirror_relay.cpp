#include "cluster/membership/mirror_relay.h"

#include "automaton/zstd_frame.h"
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

Bytes compress_reply(const PollReply& reply) {
  Bytes compressed;
  compress_frame(encode_message(reply), /*level=*/1, compressed);
  return compressed;
}

PollReply call_relay(Transport& transport, NodeId relay, const PollRequest& request,
                     const std::stop_token& stop_token) {
  std::future<Bytes> reply = transport.call_method(
      relay, Lane::kControl, kPollMirrorMethod, encode_message(request), request.wait_time + kReplyTimeout);
  while (reply.wait_for(100ms) != std::future_status::ready) {
    if (stop_token.stop_requested()) throw UnavailableError("the node is shutting down");
  }
  return decode_message<PollReply>(decompress_frame(reply.get(), kMaxMessageSize));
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
  cached_replies_.clear();
  std::erase_if(polls_, std::bind_front(&MirrorRelay::try_answer_poll, this));
}

void MirrorRelay::expire_polls(bool is_current) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_current_, is_current) != is_current) cached_replies_.clear();
  std::erase_if(polls_, std::bind_front(&MirrorRelay::try_answer_poll, this));
}

bool MirrorRelay::try_answer_poll(const Poll& poll) {
  const bool has_changes = snapshot_->get_version().supersedes(poll.known_version);
  if (!has_changes && is_current_ && Clock::now() < poll.deadline) return false;
  if (!has_changes) {
    poll.responder.send_reply(compress_reply({is_current_}));
    return true;
  }
  const Revision known_revision = poll.known_version.revision;
  Bytes& reply = cached_replies_[known_revision];
  if (reply.empty()) reply = compress_reply({is_current_, snapshot_->list_changes(known_revision)});
  poll.responder.send_reply(Bytes(ByteSpan(reply)));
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
