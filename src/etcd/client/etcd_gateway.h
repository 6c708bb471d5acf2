// JSON calls to whichever etcd member answers: the layer below EtcdClient.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "etcd/client/etcd_codec.h"
#include "etcd/client/etcd_connection.h"
#include "etcd/client/recovery_history.h"

namespace dfamin {

/// What it means if a reply's revision is below the high-water mark.
enum class RevisionCheck : std::uint8_t { kNone, kMemberLags, kWritesLost };

struct CallOptions {
  bool is_idempotent = true;  ///< If false, the call is repeated only when it certainly had no effect.
  bool requires_leader = true;
  RevisionCheck revision_check = RevisionCheck::kNone;
  /// Of the first attempt; later attempts get longer. A request forwarded to a dead leader is never answered.
  std::chrono::milliseconds attempt_timeout{1500};
  std::optional<std::chrono::milliseconds> timeout;  ///< Replaces the client's timeout.
  /// Marks a long call, which ends early on a stop request or once another member has answered another call.
  std::stop_token stop_token;
  std::optional<std::string> endpoint;  ///< Limits the call to one attempt on this member.
};

struct MemberReply {
  nlohmann::json body;
  std::string endpoint;
  Clock::duration latency{};
};

/// Thread-safe. All calls use one member until it fails, so that lease renewals also probe the member that
/// serves the watches.
class EtcdGateway {
 public:
  explicit EtcdGateway(EtcdClientOptions options);

  /// Posts `request` to /v3/`method`. Throws UnavailableError.
  nlohmann::json call_method(const std::string& method, const nlohmann::json& request,
                             const CallOptions& options = {});

  /// Likewise, and also returns which member answered.
  MemberReply call_member(const std::string& method, const nlohmann::json& request,
                          const CallOptions& options);

  /// Passes the messages of a streamed reply to `callback`, in arrays of those that have arrived, until that
  /// returns false, the stream ends, another member has answered a call, or a stop is requested.
  void stream_method(const std::string& method, const nlohmann::json& request,
                     std::chrono::milliseconds timeout, const std::stop_token& stop_token,
                     const std::function<bool(MemberReply)>& callback);

  /// Calls `is_confirmed_by` for other members than that of `reply` until it returns true, and then raises
  /// the high-water mark to `revision`. Below three voters, no other member needs to answer. Throws
  /// DamagedMemberError if those that answer contradict `reply`, and UnavailableError if none answers.
  void confirm_reply(const MemberReply& reply, Revision revision,
                     const std::function<bool(const CallOptions& witness)>& is_confirmed_by);

  /// Whether no second member answered the latest call of confirm_reply.
  bool lacks_witness() const { return lacks_witness_; }
  /// Makes lacks_witness true until the next confirmed reply.
  void record_missing_witness() { lacks_witness_ = true; }

  /// Keeps the current member if it is among `endpoints`. Those of `departing_endpoints` are a last resort.
  void set_endpoints(std::vector<std::string> endpoints,
                     const std::vector<std::string>& departing_endpoints = {});
  /// From three voters on, no member's own claim that there are fewer spares it a confirmation.
  void set_voter_count(std::size_t voter_count) { voter_count_ = voter_count; }
  /// That of the endpoints. A member of another generation that lacks writes is skipped, and proves no loss.
  void set_generation(std::int64_t generation) { generation_ = generation; }
  /// A member must have `key`, or a greater one with the same prefix up to the last slash. Unlike the
  /// high-water mark, this detects a history that has forked and then reached a higher revision.
  void set_required_key(std::string key);
  std::string get_required_key() const;
  /// The current member is first.
  std::vector<std::string> get_endpoints() const;
  /// Moves to the next member if `endpoint` is the current one.
  void abandon_endpoint(const std::string& endpoint);
  Generation get_generation() const { return {get_recovery_history().get_current_generation()}; }
  HighWaterMark get_high_water_mark() const;
  /// Requires that two members have reached `revision`, or that there are fewer than three voters.
  void raise_high_water_mark(Revision revision);
  /// Empty unless etcd has lost writes that this client has seen. All calls then fail with this message.
  std::string get_regression() const;
  /// Disables the client for good, and throws UnavailableError.
  [[noreturn]] void record_regression(const std::string& evidence);

  /// Makes running and later calls fail.
  void abort_calls() { is_aborted_ = true; }

 private:
  using PooledConnection = std::pair<std::string, EtcdConnection>;  ///< With its endpoint.

  std::string get_endpoint() const;
  void confirm_endpoint(const std::string& endpoint);
  bool is_superseded(const std::string& endpoint) const;
  void record_latency(Clock::duration latency);
  Clock::duration get_timeout_extension() const;
  PostResponse post_request(const std::string& endpoint, const PostRequest& request);
  std::optional<nlohmann::json> query_member(const std::string& endpoint, const char* method,
                                             const nlohmann::json& request);
  bool has_few_voters(const std::string& endpoint);
  std::vector<std::string> list_witnesses(const std::string& excluded_endpoint) const;
  RecoveryHistory get_recovery_history() const;
  bool translate_reply(const std::string& endpoint, nlohmann::json& reply);
  bool accept_header(const std::string& endpoint, const nlohmann::json& reply, HighWaterMark mark,
                     RevisionCheck check);
  // These two return nothing if the member does not answer.
  std::optional<bool> has_required_key(const std::string& endpoint);
  std::optional<bool> has_reached_mark(const std::string& endpoint, HighWaterMark mark);
  bool is_regression_confirmed(const std::string& endpoint,
                               const std::function<std::optional<bool>(const std::string&)>& has_writes);
  bool accept_history(const std::string& endpoint, const RecoveryHistory& history);

  const TransportCredentials credentials_;
  const std::chrono::milliseconds timeout_;
  const bool has_high_water_mark_;
  const Clock::time_point creation_time_ = Clock::now();
  std::atomic<bool> is_aborted_ = false;
  std::atomic<bool> lacks_witness_ = false;
  std::atomic<std::size_t> voter_count_ = 0;
  std::atomic<std::int64_t> generation_ = 0;
  std::atomic<Clock::time_point>
      witness_retry_time_{};  // Until then, fewer than three voters use no witness.

  mutable std::mutex mutex_;            // Guards the members below.
  std::vector<std::string> endpoints_;  // The first is the current one.
  bool has_current_answered_ = false;
  std::string witness_;  // The endpoint that was last asked for a confirmation.
  RecoveryHistory recovery_history_;
  std::map<std::uint64_t, std::uint64_t> history_terms_;  // By member ID, the Raft term of its last read.
  std::list<PooledConnection> idle_connections_;          // The most recently used is first.
  Clock::duration mean_latency_{};  // A moving average over the answered requests that need no disk write.
  HighWaterMark high_water_mark_;
  std::string required_key_;
  std::string regression_;  // Once set, every call fails with this message.
};

}  // namespace dfamin
