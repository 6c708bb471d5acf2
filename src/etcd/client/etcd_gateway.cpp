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
constexpr std::size_t kMinVoterCountForConfirmation = 3;
constexpr auto kWitnessTimeout = 700ms;
constexpr auto kWitnessRetryInterval = 10s;
constexpr auto kQueryTimeout = 1500ms;
constexpr auto kQuorumStartTimeout = 20s;
/// Status 429 of a member that lags in applying its log, and so proposes no request.
constexpr std::string_view kOverloadMessage = "etcdserver: too many requests";

/// Whether the revisions of `method` are those of RecoveryHistory. Maintenance uses etcd's own numbers.
bool has_translated_revisions(std::string_view method) {
  return method == "kv/range" || method == "kv/txn" || method == "lease/grant";
}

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
  return response.was_sent && cause != "etcdserver: no leader" && cause != kOverloadMessage &&
         cause != "etcdserver: rpc not supported for learner";
}

std::string explain_failure(const PostResponse& response) {
  std::string cause = describe_failure(response);
  if (!response.was_sent || may_have_been_processed(response) || cause == kOverloadMessage) return cause;
  return "the voters have no quorum";
}

/// Any other member would refuse the request too.
bool is_refusal(const PostResponse& response) {
  constexpr long kRequestTimeout = 408;
  return response.status / 100 == 4 && response.status != kRequestTimeout &&
         may_have_been_processed(response);
}

}  // namespace

EtcdGateway::EtcdGateway(EtcdClientOptions options)
    : credentials_(std::move(options.credentials)),
      timeout_(options.timeout),
      has_high_water_mark_(options.has_high_water_mark),
      endpoints_(std::move(options.endpoints)),
      high_water_mark_(options.high_water_mark) {}

json EtcdGateway::call_method(const std::string& method, const json& request, const CallOptions& options) {
  return call_member(method, request, options).body;
}

MemberReply EtcdGateway::call_member(const std::string& method, const json& request,
                                     const CallOptions& options) {
  const auto start_time = Clock::now();
  const auto deadline = start_time + options.timeout.value_or(timeout_);
  const HighWaterMark mark = get_high_water_mark();
  const bool is_translated = has_translated_revisions(method);
  PostRequest post{
      .body = (is_translated ? get_recovery_history().translate_request(request) : request).dump(),
      .requires_leader = options.requires_leader};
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
    PostResponse response = post_request(endpoint, post);
    // Calls through the Raft log are also slow with a slow disk, which must not delay a renewal's failover.
    if (response.status != 0 && options.revision_check != RevisionCheck::kWritesLost)
      record_latency(Clock::now() - attempt_time);
    if (options.stop_token.stop_requested()) throw UnavailableError("the etcd call was stopped");
    std::optional<json> reply = response.status == 200 ? parse_reply(response.body) : std::nullopt;
    if (reply && is_translated && !translate_reply(endpoint, *reply)) {
      reply.reset();
      response.body =
          "the member does not show the history that this node has seen, as if there were no quorum";
    }
    if (reply && accept_header(endpoint, *reply, mark, options.revision_check)) {
      confirm_endpoint(endpoint);
      return {std::move(*reply), endpoint, Clock::now() - attempt_time};
    }
    const bool may_catch_up = reply && options.revision_check == RevisionCheck::kMemberLags &&
                              Clock::now() < start_time + options.attempt_timeout;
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
                                const std::function<bool(MemberReply)>& callback) {
  const std::string endpoint = get_endpoint();
  const auto consume_lines = [&](std::string& body) {
    json messages = json::array();
    for (std::size_t end = body.find('\n'); end != std::string::npos; end = body.find('\n')) {
      std::optional<json> message = parse_reply(std::string_view(body).substr(0, end));
      body.erase(0, end + 1);
      if (!message || !translate_reply(endpoint, *message) ||
          !accept_header(endpoint, *message, get_high_water_mark(), RevisionCheck::kNone))
        return false;
      messages.push_back(std::move(*message));
    }
    if (!messages.empty() && !callback({std::move(messages), endpoint})) return false;
    return !stop_token.stop_requested() && !is_aborted_ && !is_superseded(endpoint);
  };
  // A stream ends by closing its connection, so it does not take one from the pool.
  const PostResponse response =
      EtcdConnection(credentials_)
          .post_request({.url = fmt::format("{}/v3/{}", endpoint, method),
                         .body = get_recovery_history().translate_request(request).dump(),
                         .timeout = timeout,
                         .on_progress = consume_lines});
  if (!response.was_sent && !stop_token.stop_requested()) abandon_endpoint(endpoint);
}

void EtcdGateway::confirm_reply(const MemberReply& reply, Revision revision,
                                const std::function<bool(const CallOptions&)>& is_confirmed_by) {
  if (get_endpoints().size() < kMinVoterCountForConfirmation) return raise_high_water_mark(revision);
  if (Clock::now() < witness_retry_time_.load() && has_few_voters(reply.endpoint))
    return raise_high_water_mark(revision);
  const auto deadline = Clock::now() + timeout_;
  auto timeout = kWitnessTimeout + 2 * std::chrono::ceil<std::chrono::milliseconds>(reply.latency);
  std::string cause;
  do {
    bool is_contradicted = false;
    for (const std::string& witness : list_witnesses(reply.endpoint)) {
      get_endpoint();  // Throws if the client is disabled.
      std::unique_lock lock(mutex_);
      witness_ = witness;
      lock.unlock();
      try {
        if (is_confirmed_by(
                {.attempt_timeout = timeout, .timeout = 2 * timeout + timeout_, .endpoint = witness})) {
          return raise_high_water_mark(revision);
        }
        is_contradicted = true;
      } catch (const UnavailableError& error) {
        // The endpoints include nodes that have yet to join.
        if (std::exchange(cause, error.what()).empty() && !is_contradicted &&
            has_few_voters(reply.endpoint)) {
          witness_retry_time_ = Clock::now() + kWitnessRetryInterval;
          return raise_high_water_mark(revision);
        }
      }
      if (Clock::now() >= deadline) break;
    }
    if (is_contradicted) {
      abandon_endpoint(reply.endpoint);
      throw DamagedMemberError(
          fmt::format("the etcd member {} differs from the others at revision {}", reply.endpoint, revision));
    }
    timeout += kMaxBackoff;
    std::this_thread::sleep_for(kMaxBackoff);
  } while (Clock::now() < deadline);
  lacks_witness_ = true;
  throw UnavailableError(fmt::format(
      "no second etcd member confirms revision {}, as if there were no quorum: {}", revision, cause));
}

void EtcdGateway::set_endpoints(std::vector<std::string> endpoints,
                                const std::vector<std::string>& departing_endpoints) {
  const std::lock_guard lock(mutex_);
  if (!endpoints_.empty()) {
    std::rotate(endpoints.begin(), std::ranges::find(endpoints, endpoints_.front()), endpoints.end());
  }
  endpoints_ = std::move(endpoints);
  std::ranges::copy(departing_endpoints, std::back_inserter(endpoints_));
  if (std::ranges::count(departing_endpoints, witness_) > 0) witness_.clear();
}

std::vector<std::string> EtcdGateway::get_endpoints() const {
  const std::lock_guard lock(mutex_);
  return endpoints_;
}

HighWaterMark EtcdGateway::get_high_water_mark() const {
  const std::lock_guard lock(mutex_);
  return high_water_mark_;
}

void EtcdGateway::raise_high_water_mark(Revision revision) {
  lacks_witness_ = false;
  const std::lock_guard lock(mutex_);
  if (has_high_water_mark_) high_water_mark_.revision = std::max(high_water_mark_.revision, revision);
}

void EtcdGateway::set_required_key(std::string key) {
  const std::lock_guard lock(mutex_);
  required_key_ = std::move(key);
}

std::string EtcdGateway::get_required_key() const {
  const std::lock_guard lock(mutex_);
  return required_key_;
}

std::string EtcdGateway::get_regression() const {
  const std::lock_guard lock(mutex_);
  return regression_;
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

/// One attempt, without any check of the reply.
std::optional<json> EtcdGateway::query_member(const std::string& endpoint, const char* method,
                                              const json& request) {
  const PostResponse response = post_request(
      endpoint,
      {.url = fmt::format("{}/v3/{}", endpoint, method),
       .body = request.dump(),
       .timeout = std::chrono::ceil<std::chrono::milliseconds>(kQueryTimeout + get_timeout_extension()),
       .on_progress = [this](std::string&) { return !is_aborted_; }});
  return response.status == 200 ? parse_reply(response.body) : std::nullopt;
}

bool EtcdGateway::has_few_voters(const std::string& endpoint) {
  if (voter_count_ >= kMinVoterCountForConfirmation) return false;
  const std::optional<json> reply = query_member(endpoint, "cluster/member/list", json::object());
  const auto is_voter = [](const json& member) { return !member.value("isLearner", false); };
  return reply &&
         std::cmp_less(std::ranges::count_if(reply->at("members"), is_voter), kMinVoterCountForConfirmation);
}

std::vector<std::string> EtcdGateway::list_witnesses(const std::string& excluded_endpoint) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> witnesses = endpoints_;
  std::erase(witnesses, excluded_endpoint);
  std::rotate(witnesses.begin(), std::ranges::find(witnesses, witness_), witnesses.end());
  return witnesses;
}

RecoveryHistory EtcdGateway::get_recovery_history() const {
  const std::lock_guard lock(mutex_);
  return recovery_history_;
}

/// A recovery starts a Raft term, so one read of the history for each member and term suffices. Returns false
/// if that read fails, or the member has another history.
bool EtcdGateway::translate_reply(const std::string& endpoint, json& reply) try {
  const std::uint64_t member_id = get_integer(reply.at("header"), "member_id");
  const std::uint64_t term = get_integer(reply.at("header"), "raft_term");
  std::unique_lock lock(mutex_);
  if (history_terms_[member_id] < term) {
    lock.unlock();
    const std::optional<json> record = query_member(endpoint, "kv/range", encode_key(kRecoveriesKey));
    if (!record) return false;
    const RecoveryHistory history(
        record->contains("kvs") ? std::optional(decode_entry(record->at("kvs").at(0))) : std::nullopt);
    if (!accept_history(endpoint, history)) return false;
    lock.lock();
    if (history.get_recovery_count() < recovery_history_.get_recovery_count()) return false;
    recovery_history_ = history;
    history_terms_[member_id] = term;
  }
  lock.unlock();
  reply = get_recovery_history().translate_reply(std::move(reply));
  return true;
} catch (const DamagedMemberError&) {
  return false;
}

/// `mark` is from before the request.
bool EtcdGateway::accept_header(const std::string& endpoint, const json& reply, HighWaterMark mark,
                                RevisionCheck check) {
  const json header = reply.value("header", json::object());
  const std::uint64_t cluster_id = get_integer(header, "cluster_id");
  const Revision revision = get_integer(header, "revision");
  if (cluster_id == 0) return check == RevisionCheck::kNone;
  const bool is_other_cluster = mark.cluster_id != 0 && mark.cluster_id != cluster_id;
  if (is_other_cluster || (check == RevisionCheck::kWritesLost && revision < mark.revision)) {
    const auto has_writes = [&](const std::string& witness) { return has_reached_mark(witness, mark); };
    if (!is_regression_confirmed(endpoint, has_writes)) return false;
    record_regression(fmt::format(
        "it reports cluster {:x} at revision {}, but this node has seen cluster {:x} at revision {}",
        cluster_id, revision, mark.cluster_id, mark.revision));
  }
  const std::lock_guard lock(mutex_);
  if (has_high_water_mark_ && high_water_mark_.cluster_id == 0) high_water_mark_.cluster_id = cluster_id;
  return check == RevisionCheck::kNone || revision >= mark.revision;
}

/// Returns whether the member's history has the writes of this client.
bool EtcdGateway::accept_history(const std::string& endpoint, const RecoveryHistory& history) {
  const bool is_expected_generation = history.get_current_generation() == generation_;
  if (const Revision revision = get_high_water_mark().revision; history.is_discarded(revision)) {
    if (!is_expected_generation) return false;
    record_regression(
        fmt::format("a recovery has discarded revision {}, which this node has seen", revision));
  }
  const std::optional<bool> has_key = has_required_key(endpoint);
  if (has_key == false && is_expected_generation &&
      is_regression_confirmed(endpoint, std::bind_front(&EtcdGateway::has_required_key, this)))
    record_regression("it lacks the last registration of this node, and all that the node has seen since");
  return has_key.value_or(false);
}

std::optional<bool> EtcdGateway::has_required_key(const std::string& endpoint) {
  const std::string key = get_required_key();
  if (key.empty()) return true;
  const std::string end_key = key.substr(0, key.rfind('/') + 1) + '~';
  const std::optional<json> reply =
      query_member(endpoint, "kv/range", encode_range(make_get_range(key, end_key, 1)));
  return reply ? std::optional(reply->contains("kvs")) : std::nullopt;
}

std::optional<bool> EtcdGateway::has_reached_mark(const std::string& endpoint, HighWaterMark mark) {
  std::optional<json> reply = query_member(endpoint, "kv/txn", encode_barrier());
  if (!reply || !translate_reply(endpoint, *reply)) return std::nullopt;
  return get_integer(reply->at("header"), "cluster_id") == mark.cluster_id &&
         get_revision(*reply) >= mark.revision;
}

/// The member at `endpoint` lacks writes. It is merely damaged if `has_writes` is true for another member.
bool EtcdGateway::is_regression_confirmed(
    const std::string& endpoint, const std::function<std::optional<bool>(const std::string&)>& has_writes) {
  bool has_witness = false;
  std::size_t silent_count = 0;
  for (const std::string& witness : list_witnesses(endpoint)) {
    const std::optional<bool> answer = has_writes(witness);
    if (answer.value_or(false)) return false;
    has_witness |= answer.has_value();
    if (!answer) ++silent_count;
  }
  // A quorum that has the writes may be starting together with this node.
  if (voter_count_ > 0 && 2 * silent_count > voter_count_ &&
      Clock::now() < creation_time_ + kQuorumStartTimeout)
    return false;
  return has_witness || has_few_voters(endpoint);
}

void EtcdGateway::record_regression(const std::string& evidence) {
  const std::string message = "etcd has lost writes: " + evidence;
  std::unique_lock lock(mutex_);
  const bool is_first = std::exchange(regression_, message).empty();
  lock.unlock();
  if (is_first) spdlog::critical(message);
  throw UnavailableError(message);
}

}  // namespace dfamin
