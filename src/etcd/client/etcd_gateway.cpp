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
/// The attempts of about one call, which passes through all members.
constexpr unsigned kMaxRegressionCount = 20;
/// Status 429 of a member that lags in applying its log, and so proposes no request.
constexpr std::string_view kOverloadMessage = "etcdserver: too many requests";
/// The reply of a peer listener. The importing member of a rebuild has that on its client port.
constexpr std::string_view kUnknownPathMessage = "404 page not found";
constexpr const char* kOtherHistoryMessage =
    "the member does not show the history that this node has seen, as if there were no quorum";

/// Whether the revisions of `method` are those of RevisionOffset. Maintenance uses etcd's own numbers.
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
         cause != "etcdserver: rpc not supported for learner" && !cause.starts_with(kUnknownPathMessage);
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
      tracks_history_(options.tracks_history),
      endpoints_(std::move(options.endpoints)) {}

json EtcdGateway::call_method(const std::string& method, const json& request, const CallOptions& options) {
  return call_member(method, request, options).body;
}

MemberReply EtcdGateway::call_member(const std::string& method, const json& request,
                                     const CallOptions& options) {
  const auto start_time = Clock::now();
  const auto deadline = start_time + options.timeout.value_or(timeout_);
  const Revision min_revision = seen_revision_;
  const bool is_translated = has_translated_revisions(method);
  // After a rebuild, one address can have a member of either etcd.
  const bool is_member_call = tracks_history_ && method.starts_with("cluster/");
  PostRequest post{
      .body = (is_translated ? translate_request(request, !options.is_idempotent) : request).dump(),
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
    // A change of the members takes no condition, and the check of its reply would come too late.
    const bool may_send = !is_member_call || options.is_idempotent || query_member_history(endpoint);
    PostResponse response =
        may_send ? post_request(endpoint, post) : PostResponse{.body = kOtherHistoryMessage};
    // Calls through the Raft log are also slow with a slow disk, which must not delay a renewal's failover.
    if (response.status != 0 && options.revision_check != RevisionCheck::kLinearizable)
      record_latency(Clock::now() - attempt_time);
    if (options.stop_token.stop_requested()) throw UnavailableError("the etcd call was stopped");
    std::optional<json> reply = response.status == 200 ? parse_reply(response.body) : std::nullopt;
    if (reply && (is_translated || is_member_call) && !translate_reply(endpoint, *reply)) {
      reply.reset();
      response.body = kOtherHistoryMessage;
    }
    if (reply && accept_revision(*reply, min_revision, options.revision_check)) {
      confirm_endpoint(endpoint);
      return {std::move(*reply), endpoint, Clock::now() - attempt_time};
    }
    const bool may_catch_up = reply && options.revision_check == RevisionCheck::kMonotonic &&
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
      if (!message || !translate_reply(endpoint, *message)) return false;
      messages.push_back(std::move(*message));
    }
    if (!messages.empty() && !callback({std::move(messages), endpoint})) return false;
    return !stop_token.stop_requested() && !is_aborted_ && !is_superseded(endpoint);
  };
  // A stream ends by closing its connection, so it does not take one from the pool.
  const PostResponse response =
      EtcdConnection(credentials_)
          .post_request({.url = fmt::format("{}/v3/{}", endpoint, method),
                         .body = get_revision_offset().translate_request(request).dump(),
                         .timeout = timeout,
                         .on_progress = consume_lines});
  if (!response.was_sent && !stop_token.stop_requested()) abandon_endpoint(endpoint);
}

void EtcdGateway::confirm_reply(const MemberReply& reply, Revision revision,
                                const std::function<bool(const CallOptions&)>& is_confirmed_by) {
  const auto accept_reply = [&] {
    lacks_witness_ = false;
    record_revision(revision);
  };
  if (get_endpoints().size() < kMinVoterCountForConfirmation) return accept_reply();
  if (Clock::now() < witness_retry_time_.load() && has_few_voters(reply.endpoint)) return accept_reply();
  const auto deadline = Clock::now() + timeout_;
  auto timeout = kWitnessTimeout + 2 * std::chrono::ceil<std::chrono::milliseconds>(reply.latency);
  std::string cause;
  do {
    bool is_contradicted = false;
    std::string contradicting_witness;
    for (const std::string& witness : list_witnesses(reply.endpoint)) {
      get_endpoint();  // Throws if the calls are aborted.
      std::unique_lock lock(mutex_);
      witness_ = witness;
      lock.unlock();
      try {
        if (is_confirmed_by(
                {.attempt_timeout = timeout, .timeout = 2 * timeout + timeout_, .endpoint = witness})) {
          return accept_reply();
        }
        is_contradicted = true;
        contradicting_witness = witness;
        has_seen_damage_ = true;
      } catch (const UnavailableError& error) {
        // The endpoints include nodes that have yet to join.
        if (std::exchange(cause, error.what()).empty() && !is_contradicted &&
            has_few_voters(reply.endpoint)) {
          witness_retry_time_ = Clock::now() + kWitnessRetryInterval;
          return accept_reply();
        }
      }
      if (Clock::now() >= deadline) break;
    }
    if (is_contradicted) {
      // No third member can decide. The upgrade compares the other database once it has stored this one.
      // Its record of the voters may be outdated, so both members are asked for their number.
      if (has_seen_unstored_history_ && lists_few_voters(reply.endpoint) &&
          lists_few_voters(contradicting_witness))
        return accept_reply();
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

void EtcdGateway::record_revision(Revision revision) {
  const std::lock_guard lock(mutex_);
  if (tracks_history_) seen_revision_ = std::max(seen_revision_.load(), revision);
}

void EtcdGateway::require_history(EtcdHistory history, Revision revision) {
  const std::lock_guard lock(mutex_);
  if (history != required_history_) checked_terms_.clear();
  if (revision > 0 && !history.has_stored_records()) has_seen_unstored_history_ = true;
  required_history_ = std::move(history);
  followed_revision_ = revision;
}

bool EtcdGateway::is_outdated() const {
  const std::lock_guard lock(mutex_);
  return regression_count_ >= kMaxRegressionCount ||
         (revision_offset_ && revision_offset_->get_generation() < required_history_.generation);
}

std::string EtcdGateway::get_endpoint() const {
  const std::lock_guard lock(mutex_);
  if (is_aborted_) throw UnavailableError("the node is shutting down");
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
  return voter_count_ < kMinVoterCountForConfirmation && lists_few_voters(endpoint);
}

bool EtcdGateway::lists_few_voters(const std::string& endpoint) {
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

RevisionOffset EtcdGateway::get_revision_offset() const {
  const std::lock_guard lock(mutex_);
  return revision_offset_.value_or(RevisionOffset());
}

json EtcdGateway::translate_request(const json& request, bool is_write) const {
  std::unique_lock lock(mutex_);
  const std::optional<RevisionOffset> offset = revision_offset_;
  lock.unlock();
  json translated = offset.value_or(RevisionOffset()).translate_request(request);
  // The check of the reply would come too late for a write.
  if (is_write && offset && tracks_history_)
    translated["compare"].push_back(offset->encode_generation_condition());
  return translated;
}

/// Returns false if the member has another history, or does not show it.
bool EtcdGateway::translate_reply(const std::string& endpoint, json& reply) {
  if (!check_member_history(endpoint, reply)) return false;
  reply = get_revision_offset().translate_reply(std::move(reply));
  return true;
}

/// A member that continues another history starts a Raft term, so one read for each member and term suffices.
bool EtcdGateway::check_member_history(const std::string& endpoint, const json& reply) {
  const json& header = reply.at("header");
  const auto find_checked_term = [&]() -> std::optional<std::uint64_t> {
    const std::lock_guard lock(mutex_);
    const auto checked = checked_terms_.find(get_integer(header, "member_id"));
    return checked == checked_terms_.end() ? std::nullopt : std::optional(checked->second);
  };
  // Another member may have taken the address since `reply`.
  return find_checked_term() == get_integer(header, "raft_term") ||
         (query_member_history(endpoint) && find_checked_term().has_value());
}

/// Returns whether the member that is at `endpoint` now has an acceptable history.
bool EtcdGateway::query_member_history(const std::string& endpoint) try {
  std::optional<json> reply = query_member(
      endpoint, "kv/txn",
      encode_transaction(
          {.on_success = {make_get(kStartRevisionsKey), make_get(kNonceKey), make_get(kMemberChangesKey)}}));
  if (!reply) return false;
  const auto entries = decode_transaction(*reply, 0).entries;
  const RevisionOffset offset(entries.at(0), entries.at(1));
  EtcdHistory history{offset.get_generation()};
  for (const KeyValue& entry : entries.at(2)) history.member_changes = json::parse(entry.value);

  const std::lock_guard lock(mutex_);
  if (!history.contains(required_history_) || !history.may_follow(followed_revision_)) return false;
  if (revision_offset_ && tracks_history_ && revision_offset_->get_generation() != history.generation)
    return false;
  revision_offset_ = offset;
  const json& header = reply->at("header");
  checked_terms_[get_integer(header, "member_id")] = get_integer(header, "raft_term");
  return true;
} catch (const DamagedMemberError&) {
  return false;
}

/// `min_revision` is from before the request.
bool EtcdGateway::accept_revision(const json& reply, Revision min_revision, RevisionCheck check) {
  if (check == RevisionCheck::kNone) return true;
  const bool is_accepted = reply.contains("header") && get_revision(reply) >= min_revision;
  if (check == RevisionCheck::kLinearizable) regression_count_ = is_accepted ? 0 : regression_count_ + 1;
  return is_accepted;
}

}  // namespace dfamin
