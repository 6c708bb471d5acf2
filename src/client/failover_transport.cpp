#include "client/failover_transport.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "api/protocol.h"
#include "base/clock.h"
#include "base/periodic_task.h"

namespace dfamin {
namespace {

using std::chrono::milliseconds;

/// This many nodes are tried without a pause, whatever the retry timeout. They are a majority of 31. Larger
/// clusters rely on the random order.
constexpr std::size_t kImmediateAttemptCount = 16;
/// Only this many of those attempts have an extended silence timeout, which bounds their time.
constexpr std::size_t kExtendedAttemptCount = 8;
constexpr milliseconds kPausePerFailure{10};
constexpr milliseconds kSlowFailureDuration{5000};
constexpr milliseconds kMaxPause{500};
/// An internal error or a foreign certificate is final once this many attempts in a row end with one, and
/// those are a majority of the nodes.
constexpr std::size_t kMinHardFailureCount = 5;

const std::vector<std::string>& require_endpoints(const ClientConfig& config) {
  if (config.endpoints.empty()) throw InvalidInputError("the client configuration has no endpoints");
  return config.endpoints;
}

std::string get_error_message(const ApiResponse& response) {
  const auto document = nlohmann::json::parse(view_as_text(response.body), nullptr, false);
  return document.contains("error") ? document["error"].get<std::string>()
                                    : fmt::format("HTTP status {}", response.status);
}

}  // namespace

FailoverTransport::FailoverTransport(ClientConfig config, RetryPolicy policy)
    : config_(std::move(config)),
      policy_(std::move(policy)),
      selector_(require_endpoints(config_)),
      idle_connections_(config_.endpoints.size()),
      slow_failures_(config_.endpoints.size()) {}

Bytes FailoverTransport::send_request(const ApiRequest& request) {
  const std::size_t immediate_count = std::min(config_.endpoints.size(), kImmediateAttemptCount);
  const std::size_t majority_count = std::min(config_.endpoints.size() / 2 + 1, kImmediateAttemptCount);
  std::optional<SilenceTimeout> extended_timeout;
  std::optional<Clock::time_point> first_failure_time;
  std::size_t hard_failure_count = 0;
  std::set<std::size_t> tried_nodes;
  std::set<std::size_t> unauthorized_nodes;  // Since a node last accepted the token.
  std::string cause;
  bool is_cause_from_node = false;
  for (std::size_t failure_count = 1; !stop_source_.stop_requested(); ++failure_count) {
    std::unique_lock lock(mutex_);
    const std::size_t node = selector_.select_node(request.is_bulk, Clock::now(), tried_nodes);
    const bool is_extended = failure_count <= kExtendedAttemptCount || failure_count > immediate_count;
    const SilenceTimeout timeout =
        is_extended ? extended_timeout.value_or(silence_timeout_) : silence_timeout_;
    lock.unlock();
    bool is_busy = false;
    tried_nodes.insert(node);
    if (tried_nodes.size() == config_.endpoints.size()) tried_nodes.clear();
    try {
      return send_to_node(node, request, timeout.get_duration());
    } catch (const std::runtime_error& error) {
      const unsigned status = get_http_status(error);
      const bool is_unauthorized = status == http_status::kUnauthorized;
      if (status < http_status::kInternalServerError && status != http_status::kTooManyRequests &&
          !is_unauthorized)
        throw;
      if (stop_source_.stop_requested()) break;
      if (is_extended && dynamic_cast<const SilentNodeError*>(&error) != nullptr)
        extended_timeout.emplace(timeout).record_expiry();
      // What a node says, such as that etcd has no quorum, explains more than a refused connection.
      const bool is_from_node = dynamic_cast<const HttpError*>(&error) != nullptr;
      if (is_from_node || !is_cause_from_node)
        cause = fmt::format("{}: {}", config_.endpoints[node], error.what());
      is_cause_from_node |= is_from_node;
      if (is_from_node && !is_unauthorized) unauthorized_nodes.clear();
      if (is_unauthorized) unauthorized_nodes.insert(node);
      // A minority may have been down while the token was replaced.
      if (unauthorized_nodes.size() >= majority_count) throw HttpError(status, cause);
      const bool is_hard = status == http_status::kInternalServerError ||
                           dynamic_cast<const UntrustedNodeError*>(&error) != nullptr;
      hard_failure_count = is_hard ? hard_failure_count + 1 : 0;
      if (hard_failure_count == std::max(kMinHardFailureCount, majority_count))
        throw std::runtime_error(cause);
      // A node that is busy with other clients is no outage.
      is_busy = status == http_status::kTooManyRequests;
      if (!first_failure_time || is_busy) first_failure_time = Clock::now();
    }
    lock.lock();
    selector_.record_failure(node, Clock::now(), is_busy);
    idle_connections_[node].clear();
    lock.unlock();
    if (failure_count < immediate_count) continue;
    if (Clock::now() - *first_failure_time >= policy_.timeout) {
      throw UnavailableError("the cluster is unavailable: " + cause);
    }
    // Only a few of hundreds of nodes may be running, and pauses would use up the timeout before one is
    // tried.
    if (!is_cause_from_node && failure_count < config_.endpoints.size()) continue;
    pause_before_retry(failure_count, cause);
  }
  throw AbortedError(cause.empty() ? "no node has answered" : cause);
}

Bytes FailoverTransport::send_to_node(std::size_t node, const ApiRequest& request,
                                      milliseconds silence_timeout) {
  std::unique_lock lock(mutex_);
  std::vector<HttpConnection>& idle_connections = idle_connections_[node];
  if (idle_connections.empty()) idle_connections.emplace_back(config_, config_.endpoints[node]);
  HttpConnection connection = std::move(idle_connections.back());
  idle_connections.pop_back();
  lock.unlock();

  const auto start_time = Clock::now();
  ApiResponse response = connection.send_request(request, silence_timeout, stop_source_.get_token());
  if (response.status != http_status::kOk)
    throw_response_error(node, response,
                         request.is_bulk && Clock::now() - start_time >= kSlowFailureDuration);

  lock.lock();
  silence_timeout_.record_answer(silence_timeout, response.longest_silence);
  if (request.is_bulk) slow_failures_[node].clear();
  selector_.record_success(node, response.is_from_coordinator);
  idle_connections.push_back(std::move(connection));
  return std::move(response.body);
}

void FailoverTransport::throw_response_error(std::size_t node, const ApiResponse& response, bool is_slow) {
  const std::string message = get_error_message(response);
  // A node of an earlier release lacks some routes, which says nothing about the job.
  if (message.starts_with("no route for "))
    throw UnavailableError("the node runs another release: " + message);
  const std::lock_guard lock(mutex_);
  if (response.status == http_status::kServiceUnavailable && is_slow) slow_failures_[node] = message;
  if (response.status == http_status::kTooManyRequests && !slow_failures_[node].empty())
    throw HttpError(http_status::kServiceUnavailable, slow_failures_[node]);
  throw_http_error(response.status, message);
}

void FailoverTransport::pause_before_retry(std::size_t failure_count, const std::string& cause) {
  if (policy_.report_outage) policy_.report_outage(cause);
  const milliseconds limit = std::min<milliseconds>(kPausePerFailure * failure_count, kMaxPause);
  std::random_device random;
  const milliseconds pause(std::uniform_int_distribution(limit.count() / 2, limit.count())(random));
  sleep_until(Clock::now() + pause, stop_source_.get_token());
}

}  // namespace dfamin
