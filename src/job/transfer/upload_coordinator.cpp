#include "job/transfer/upload_coordinator.h"

#include <cereal/types/variant.hpp>

#include "job/worker/worker_report.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

/// Exceeds the timeout of a transaction, so that the error names its cause.
constexpr auto kRequestTimeout = 8s;
constexpr auto kReceiptCheckInterval = 200ms;
/// An upload expires early by at most this fraction of `upload_expiry`, and by at most kMaxActivityInterval.
constexpr int kActivityWritesPerExpiry = 64;
constexpr Clock::duration kMaxActivityInterval = 1min;

}  // namespace

UploadCoordinator::UploadCoordinator(const NodeContext& node)
    : node_(node), task_("committing uploads", kReceiptCheckInterval, [this] { serve_requests(); }) {
  node_.transport.register_handler(kUploadMethod, [this](NodeId, const Bytes& message, Responder responder) {
    auto request = decode_message<UploadRequest>(message);
    const std::lock_guard lock(mutex_);
    requests_.push_back(std::move(request));
    responders_.push_back(std::move(responder));
    task_.request_run();
  });
}

UploadCoordinator::~UploadCoordinator() { node_.transport.unregister_handler(kUploadMethod); }

UploadReply UploadCoordinator::run_action(const Job& job, UploadAction action) const {
  auto reply = decode_message<UploadReply>(send_request(job, std::move(action)).get());
  if (reply.outcome != UploadOutcome::kDone) throw JobChangedError();
  return reply;
}

void UploadCoordinator::post_receipt(const Job& job, AddReceipt receipt) const try {
  send_request(job, std::move(receipt));
} catch (const UnavailableError& error) {
  spdlog::debug("a receipt of job {} is not saved: {}", job.name, error.what());
}

std::future<Bytes> UploadCoordinator::send_request(const Job& job, UploadAction action) const {
  const auto view = node_.membership.get_view();
  if (!view->coordinator) throw UnavailableError("the cluster is electing a coordinator");
  return node_.transport.call_method(view->coordinator->node_id, Lane::kControl, kUploadMethod,
                                     encode_message(UploadRequest{job.name, job.revision, std::move(action)}),
                                     kRequestTimeout);
}

void UploadCoordinator::serve_requests() {
  std::unique_lock lock(mutex_);
  const std::vector<UploadRequest> requests = std::exchange(requests_, {});
  const std::vector<Responder> responders = std::exchange(responders_, {});
  lock.unlock();
  if (requests.empty() && !node_.is_coordinator()) return committer_.reset();
  std::size_t reply_count = 0;
  try {
    do {
      for (const UploadReply& reply : get_committer().commit_batch(std::span(requests).subspan(reply_count)))
        responders[reply_count++].send_reply(encode_message(reply));
    } while (reply_count < requests.size());
  } catch (const std::exception& error) {
    for (const Responder& responder : std::span(responders).subspan(reply_count))
      responder.send_error(error.what());
    throw;
  }
}

UploadCommitter& UploadCoordinator::get_committer() {
  const auto view = node_.membership.get_view();
  if (!view->coordinator || view->coordinator->node_id != node_.config.address.id)
    throw UnavailableError(fmt::format("node {} is not the coordinator", node_.config.address.id));
  if (std::exchange(term_, *view->coordinator) != *view->coordinator || !committer_) {
    const Clock::duration expiry = node_.config.upload_expiry;
    const auto adopt_lost_keys = [this](std::vector<std::string> job_names) {
      publications_.await_publication(
          {.job_names = std::move(job_names), .sufficient_head_revision = 1, .expects_only_head = true});
    };
    committer_.emplace(node_.etcd,
                       UploadCommitterOptions{.fence = term_.get_fence(),
                                              .activity_interval = std::min(expiry / kActivityWritesPerExpiry,
                                                                            kMaxActivityInterval),
                                              .adopt_lost_keys = adopt_lost_keys});
  }
  return *committer_;
}

}  // namespace dfamin
