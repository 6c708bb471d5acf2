#include "etcd/client/etcd_gateway.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/clock.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr std::size_t kMaxIdleConnections = 8;
constexpr auto kInitialBackoff = 2ms;
constexpr auto kMaxBackoff = 200ms;
constexpr int kLatencyFactor = 6;
/// With these two, one slow reply barely extends the timeouts.
constexpr int kLatencySampleCount = 10;
constexpr Clock::duration kMaxLatencySample = 500ms;

/// Streaming methods wrap each message in "result", and report errors with HTTP status 200.
std::optional<json> parse_reply(std::string_view text) {
  json reply = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (reply.contains("result")) reply = json(std::move(reply["result"]));
  if (!reply.is_object() || reply.contains("error")) return std::nullopt;
  return reply;
}

std::string describe_failure(const PostResponse& response) {
  const json reply = json::parse(response.body, nullptr, /*allow_exceptions=*/false);
  return reply.is_object() ? reply.value("message", response.body) : response.body;
}

/// False if the request was not sent, or the member rejected it without looking at it.
bool may_have_been_processed(const PostResponse& response) {
  const std::string cause = describe_failure(response);
  return response.was_sent && cause != "etcdserver: no leader" &&
         cause != "etcdserver: rpc not supported for learner";
}

std::string explain_failure(const PostResponse& response) {
  return response.was_sent && !may_have_been_processed(response) ? "the voters have no quorum"
                                                                 : describe_failure(response);
}

/// Any other member would refuse the request too.
bool is_refusal(const PostResponse& response) {
  constexpr long kRequestTimeout = 408;
  return response.status / 100 == 4 && response.status != kRequestTimeout &&
         may_have_been_processed(response);
}

}  // namespace

std::uint64_t get_integer(const json& object, const char* key) { return std::stoull(object.value(key, "0")); }

EtcdGateway::EtcdGateway(EtcdClientOptions options)
    : credentials_(std::move(options.credentials)),
      timeout_(options.timeout),
      endpoints_(std::move(options.endpoints)),
      high_water_mark_(options.high_water_mark) {}

json EtcdGateway::call_method(const std::string& method, const json& request, const CallOptions& options) {
  const auto start_time = Clock::now();
  const auto deadline = start_time + options.timeout.value_or(timeout_);
  const Revision minimum_revision = get_high_water_mark().revision;
  PostRequest post{.body = request.dump(), .requires_leader = options.requires_leader};
  auto attempt_timeout = options.attempt_timeout;
  for (auto backoff = kInitialBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    const std::string endpoint = options.endpoint.value_or(get_endpoint());
    post.url = fmt::format("{}/v3/{}", endpoint, method);
    post.timeout = std::chrono::ceil<std::chrono::milliseconds>(
        std::min(attempt_timeout + get_timeout_extension(), deadline - Clock::now()));
    post.on_progress = [&](std::string&) {
      return !is_aborted_ && !options.stop_token.stop_requested() &&
             !(options.stop_token.stop_possible() && is_superseded(endpoint));
    };
    const auto attempt_time = Clock::now();
    const PostResponse response = post_request(endpoint, post);
    // Calls through the Raft log are also slow with a slow disk, which must not delay a renewal's failover.
    if (response.status != 0 && options.revision_check != RevisionCheck::kWritesLost)
      record_latency(Clock::now() - attempt_time);
    if (options.stop_token.stop_requested()) throw UnavailableError("the etcd call was stopped");
    std::optional<json> reply = response.status == 200 ? parse_reply(response.body) : std::nullopt;
    if (reply &&
        accept_header(reply->value("header", json::object()), minimum_revision, options.revision_check)) {
      confirm_endpoint(endpoint);
      return std::move(*reply);
    }
    const bool may_catch_up = reply && Clock::now() < start_time + options.attempt_timeout;
    if (!may_catch_up && !is_refusal(response)) abandon_endpoint(endpoint);
    if (options.endpoint || is_refusal(response) ||
        (!options.is_idempotent && may_have_been_processed(response)) ||
        Clock::now() + 2 * backoff >= deadline) {
      throw UnavailableError(fmt::format("etcd call {} failed: {}", method,
                                         reply ? "the member lags behind" : explain_failure(response)));
    }
    if (response.status == 0)
      attempt_timeout = std::min(attempt_timeout * 5 / 4, 2 * options.attempt_timeout);
    std::this_thread::sleep_for(backoff);
  }
}

void EtcdGateway::stream_method(const std::string& method, const json& request,
                                std::chrono::milliseconds timeout, const std::stop_token& stop_token,
                                const std::function<bool(const json&)>& callback) {
  const std::string endpoint = get_endpoint();
  const auto consume_lines = [&](std::string& body) {
    for (std::size_t end = body.find('\n'); end != std::string::npos; end = body.find('\n')) {
      const std::optional<json> message = parse_reply(std::string_view(body).substr(0, end));
      body.erase(0, end + 1);
      if (!message) return false;
      accept_header(message->value("header", json::object()), 0, RevisionCheck::kNone);
      if (!callback(*message)) return false;
    }
    return !stop_token.stop_requested() && !is_aborted_ && !is_superseded(endpoint);
  };
  // A stream ends by closing its connection, so it does not take one from the pool.
  const PostResponse response = EtcdConnection(credentials_)
                                    .post_request({.url = fmt::format("{}/v3/{}", endpoint, method),
                                                   .body = request.dump(),
                                                   .timeout = timeout,
                                                   .on_progress = consume_lines});
  if (!response.was_sent && !stop_token.stop_requested()) abandon_endpoint(endpoint);
}

void EtcdGateway::set_endpoints(std::vector<std::string> endpoints) {
  const std::lock_guard lock(mutex_);
  if (!endpoints_.empty()) {
    std::rotate(endpoints.begin(), std::ranges::find(endpoints, endpoints_.front()), endpoints.end());
  }
  endpoints_ = std::move(endpoints);
}

std::vector<std::string> EtcdGateway::get_endpoints() const {
  const std::lock_guard lock(mutex_);
  return endpoints_;
}

HighWaterMark EtcdGateway::get_high_water_mark() const {
  const std::lock_guard lock(mutex_);
  return high_water_mark_;
}

std::string EtcdGateway::get_endpoint() const {
  const std::lock_guard lock(mutex_);
  if (is_aborted_) throw UnavailableError("the node is shutting down");
  if (!regression_.empty()) throw UnavailableError(regression_);
  if (endpoints_.empty()) throw UnavailableError("no etcd member is known");
  return endpoints_.front();
}

void EtcdGateway::abandon_endpoint(const std::string& endpoint) {
  const std::lock_guard lock(mutex_);
  if (endpoints_.empty() || endpoints_.front() != endpoint) return;
  std::rotate(endpoints_.begin(), endpoints_.begin() + 1, endpoints_.end());
  has_current_answered_ = false;
}

void EtcdGateway::confirm_endpoint(const std::string& endpoint) {
  const std::lock_guard lock(mutex_);
  if (endpoints_.front() == endpoint) has_current_answered_ = true;
}

/// While all members are slow, moving expensive requests between them would only add to their load.
bool EtcdGateway::is_superseded(const std::string& endpoint) const {
  const std::lock_guard lock(mutex_);
  return has_current_answered_ && endpoints_.front() != endpoint;
}

void EtcdGateway::record_latency(Clock::duration latency) {
  const std::lock_guard lock(mutex_);
  mean_latency_ += (std::min(latency, kMaxLatencySample) - mean_latency_) / kLatencySampleCount;
}

/// A timeout closes its connection. With fixed timeouts, the handshakes that follow keep an overloaded
/// cluster overloaded. See journal/overload.md.
Clock::duration EtcdGateway::get_timeout_extension() const {
  const std::lock_guard lock(mutex_);
  return kLatencyFactor * mean_latency_;
}

PostResponse EtcdGateway::post_request(const std::string& endpoint, const PostRequest& request) {
  std::unique_lock lock(mutex_);
  std::list<PooledConnection> taken;
  if (const auto idle = std::ranges::find(idle_connections_, endpoint, &PooledConnection::first);
      idle != idle_connections_.end()) {
    taken.splice(taken.begin(), idle_connections_, idle);
  } else {
    taken.emplace_front(endpoint, credentials_);
  }
  lock.unlock();
  PostResponse response = taken.front().second.post_request(request);
  if (response.status == 0) return response;
  lock.lock();
  idle_connections_.splice(idle_connections_.begin(), taken);
  if (idle_connections_.size() > kMaxIdleConnections) idle_connections_.pop_back();
  return response;
}

bool EtcdGateway::accept_header(const json& header, Revision minimum_revision, RevisionCheck check) {
  const std::uint64_t cluster_id = get_integer(header, "cluster_id");
  const Revision revision = get_integer(header, "revision");
  if (cluster_id == 0) return check == RevisionCheck::kNone;
  const std::lock_guard lock(mutex_);
  const bool is_other_cluster = high_water_mark_.cluster_id != 0 && high_water_mark_.cluster_id != cluster_id;
  if (is_other_cluster || (check == RevisionCheck::kWritesLost && revision < minimum_revision)) {
    regression_ = fmt::format(
        "etcd has lost writes: it reports cluster {:x} at revision {}, but this node has seen cluster {:x} "
        "at revision {}",
        cluster_id, revision, high_water_mark_.cluster_id, high_water_mark_.revision);
    spdlog::critical(regression_);
    throw UnavailableError(regression_);
  }
  high_water_mark_ = {cluster_id, std::max(revision, high_water_mark_.revision)};
  return check == RevisionCheck::kNone || revision >= minimum_revision;
}

}  // namespace dfamin
