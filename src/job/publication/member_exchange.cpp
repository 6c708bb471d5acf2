#include "job/publication/member_exchange.h"

#include "job/publication/publication_client.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kRetryInterval = 200ms;
constexpr auto kStepTimeout = 10s;
constexpr auto kOfferTimeout = 60s;
constexpr std::size_t kMaxControlMessageSize = std::size_t{256} << 10;

}  // namespace

void WakeupSignal::notify_waiter() {
  const std::lock_guard lock(mutex_);
  is_notified_ = true;
  condition_.notify_one();
}

void WakeupSignal::wait_until(Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  condition_.wait_until(lock, deadline, [this] { return is_notified_; });
  is_notified_ = false;
}

MemberExchange::MemberExchange(Transport& transport, Publisher& publisher,
                               std::shared_ptr<WakeupSignal> wakeup)
    : transport_(transport), publisher_(publisher), wakeup_(std::move(wakeup)) {}

void MemberExchange::exchange_messages(const std::set<NodeId>& nodes) {
  std::unique_lock lock(inbox_->mutex);
  const std::vector<Reply> replies = std::exchange(inbox_->replies, {});
  lock.unlock();
  const Clock::time_point now = Clock::now();
  for (const Reply& reply : replies) {
    Link& link = links_[reply.node];
    link = reply.result.error ? Link{now + kRetryInterval, reply.result.error, link.first_unanswered_time}
                              : Link();
  }
  for (const Reply& reply : replies) {
    if (reply.result.error) continue;
    const auto decoded = decode_message<PublishReply>(reply.result.reply);
    if (!decoded.disk_error.empty()) links_[reply.node].error = decoded.disk_error;
    publisher_.handle_reply(reply.node, reply.round_number, decoded);
  }
  for (const NodeId node : nodes) {
    if (now < links_[node].next_call_time) continue;
    if (const std::optional<Publisher::Call> call = publisher_.make_request(node)) send_request(node, *call);
  }
}

void MemberExchange::send_request(NodeId node, const Publisher::Call& call) {
  Bytes request = encode_message(call.request);
  const std::optional<RecordComparison>& comparison = call.request.comparison;
  const bool is_large = request.size() > kMaxControlMessageSize ||
                        (comparison && comparison->requested_job_ids.size() > comparison->offer.jobs.size());
  Link& link = links_[node];
  link.next_call_time = Clock::time_point::max();
  link.first_unanswered_time = std::min(link.first_unanswered_time, Clock::now());
  transport_.call_method(
      node, is_large ? Lane::kBulk : Lane::kControl, kPublishMethod, std::move(request),
      is_large ? kOfferTimeout : kStepTimeout,
      [inbox = inbox_, wakeup = wakeup_, node, round_number = call.round_number](CallResult result) {
        const std::lock_guard lock(inbox->mutex);
        inbox->replies.push_back({node, round_number, std::move(result)});
        wakeup->notify_waiter();
      });
}

std::set<NodeId> MemberExchange::list_silent_nodes(Clock::time_point time) const {
  std::set<NodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (link.first_unanswered_time < time) nodes.insert(node);
  }
  return nodes;
}

std::map<NodeId, std::string> MemberExchange::list_errors() const {
  std::map<NodeId, std::string> errors;
  for (const auto& [node, link] : links_) {
    if (link.error) errors.emplace(node, *link.error);
  }
  return errors;
}

}  // namespace dfamin
