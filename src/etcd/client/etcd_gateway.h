// JSON calls to whichever etcd member answers: the layer below EtcdClient.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "config/etcd_history.h"
#include "etcd/client/etcd_codec.h"
#include "etcd/client/etcd_connection.h"
#include "etcd/client/revision_offset.h"

namespace dfamin {

/// Unless kNone, a reply is refused if its revision is below one that the client has seen. That is normal
/// only for a monotonic read.
enum class RevisionCheck : std::uint8_t { kNone, kMonotonic, kLinearizable };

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

  /// Calls `is_confirmed_by` for other members than that of `reply` until it returns true, and then records
  /// `revision`. Below three voters, no other member needs to answer. Throws
  /// DamagedMemberError if those that answer contradict `reply`, and UnavailableError if none answers.
  void confirm_reply(const MemberReply& reply, Revision revision,
                     const std::function<bool(const CallOptions& witness)>& is_confirmed_by);

  /// Whether no second member answered the latest call of confirm_reply.
  bool lacks_witness() const { return lacks_witness_; }
  /// Returns whether members have contradicted each other since the previous call.
  bool take_damage_flag() { return has_seen_damage_.exchange(false); }

  /// Keeps the current member if it is among `endpoints`. Those of `departing_endpoints` are a last resort.
  void set_endpoints(std::vector<std::string> endpoints,
                     const std::vector<std::string>& departing_endpoints = {});
  /// From three voters on, no member's own claim that there are fewer spares it a confirmation.
  void set_voter_count(std::size_t voter_count) { voter_count_ = voter_count; }
  /// From now on, a member whose history does not contain `history`, or may not follow `revision`, is
  /// skipped.
  void require_history(EtcdHistory history, Revision revision = 0);
  /// The current member is first.
  std::vector<std::string> get_endpoints() const;
  /// Moves to the next member if `endpoint` is the current one.
  void abandon_endpoint(const std::string& endpoint);
  Generation get_generation() const { return get_revision_offset().get_generation(); }
  /// Later replies must have at least `revision`. See RevisionCheck.
  void record_revision(Revision revision);
  /// Whether this client has seen a history that etcd no longer has: that of an earlier generation, or
  /// revisions which the members have lost. Only a new client can continue.
  bool is_outdated() const;
  /// Whether all that this client has read and written is in the etcd of `generation`, as far as it knows.
  bool uses_generation(Generation generation) const {
    return get_generation() == generation && !is_outdated() && !is_aborted_;
  }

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
  bool lists_few_voters(const std::string& endpoint);
  std::vector<std::string> list_witnesses(const std::string& excluded_endpoint) const;
  RevisionOffset get_revision_offset() const;
  nlohmann::json translate_request(const nlohmann::json& request, bool is_write) const;
  bool translate_reply(const std::string& endpoint, nlohmann::json& reply);
  bool check_member_history(const std::string& endpoint, const nlohmann::json& reply);
  bool query_member_history(const std::string& endpoint);
  bool accept_revision(const nlohmann::json& reply, Revision min_revision, RevisionCheck check);

  const TransportCredentials credentials_;
  const std::chrono::milliseconds timeout_;
  const bool tracks_history_;
  std::atomic<bool> is_aborted_ = false;
  std::atomic<bool> lacks_witness_ = false;
  std::atomic<bool> has_seen_damage_ = false;
  std::atomic<bool> has_seen_unstored_history_ = false;  // As in an upgrade from a release before 0.5.0.
  std::atomic<std::size_t> voter_count_ = 0;
  std::atomic<Revision> seen_revision_ = 0;
  std::atomic<unsigned> regression_count_ = 0;  // Of consecutive linearizable replies below seen_revision_.
  std::atomic<Clock::time_point>
      witness_retry_time_{};  // Until then, fewer than three voters use no witness.

  mutable std::mutex mutex_;            // Guards the members below.
  std::vector<std::string> endpoints_;  // The first is the current one.
  bool has_current_answered_ = false;
  std::string witness_;                            // The endpoint that was last asked for a confirmation.
  std::optional<RevisionOffset> revision_offset_;  // Set by the first accepted reply.
  EtcdHistory required_history_;
  Revision followed_revision_ = 0;
  std::map<std::uint64_t, std::uint64_t> checked_terms_;  // By member ID. See check_member_history.
  std::list<PooledConnection> idle_connections_;          // The most recently used is first.
  Clock::duration mean_latency_{};  // A moving average over the answered requests that need no disk write.
};

}  // namespace dfamin
