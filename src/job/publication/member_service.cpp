#include "job/publication/member_service.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/process.h"
#include "job/publication/publication_client.h"

namespace dfamin {
namespace {

/// A coordinator sends one request at a time, so more than these are left over from timeouts.
constexpr int kMaxPendingCount = 4;

}  // namespace

MemberService::MemberService(Transport& transport, const Membership& membership, RecordStore& store)
    : transport_(transport), membership_(membership), store_(store) {
  // Every answer to a client waits for this thread, which must not queue behind the ranks.
  boost::asio::post(pool_, raise_thread_priority);
  transport_.register_handler(kPublishMethod, [this](NodeId, Bytes request, const Responder& responder) {
    if (pending_count_ >= kMaxPendingCount) return responder.send_error("its disk does not respond");
    ++pending_count_;
    boost::asio::post(pool_, [this, request = std::move(request), responder] {
      handle_request(request, responder);
      --pending_count_;
    });
  });
}

MemberService::~MemberService() {
  transport_.unregister_handler(kPublishMethod);
  pool_.stop();
  pool_.join();
}

void MemberService::handle_request(ByteSpan request, const Responder& responder) try {
  const auto decoded = decode_message<PublishRequest>(request);
  if (!MemberChanges{.node_id_count = decoded.node_id_count}.covers_node_ids(
          membership_.get_required_id_count()))
    return responder.send_error("it uses the etcd of an earlier release, which has later voters");
  const PublishReply reply = store_.handle_publication(decoded);
  if (!std::exchange(has_failed_, !reply.disk_error.empty()) && has_failed_)
    spdlog::error("cannot store the job records: {}", reply.disk_error);
  responder.send_reply(encode_message(reply));
} catch (const std::exception& error) {
  responder.send_error(error.what());
}

}  // namespace dfamin
