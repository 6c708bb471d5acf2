// JSON calls to whichever etcd member answers: the layer below EtcdClient.
#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "etcd/client/etcd_client.h"
#include "etcd/client/etcd_connection.h"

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

/// The gateway writes 64-bit integers as strings and omits zeros.
std::uint64_t get_integer(const nlohmann::json& object, const char* key);

/// Thread-safe. All calls use one member until it fails, so that lease renewals also probe the member that
/// serves the watches.
class EtcdGateway {
 public:
  explicit EtcdGateway(EtcdClientOptions options);

  /// Posts `request` to /v3/`method`. Throws UnavailableError.
  nlohmann::json call_method(const std::string& method, const nlohmann::json& request,
                             const CallOptions& options = {});

  /// Passes each message of a streamed reply to `callback`, until that returns false, the stream ends,
  /// another member has answered a call, or a stop is requested.
  void stream_method(const std::string& method, const nlohmann::json& request,
                     std::chrono::milliseconds timeout, const std::stop_token& stop_token,
                     const std::function<bool(const nlohmann::json&)>& callback);

  /// Keeps the current member if it is among `endpoints`.
  void set_endpoints(std::vector<std::string> endpoints);
  /// The current member is first.
  std::vector<std::string> get_endpoints() const;
  /// Moves to the next member if `endpoint` is the current one.
  void abandon_endpoint(const std::string& endpoint);
  HighWaterMark get_high_water_mark() const;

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
  bool accept_header(const nlohmann::json& header, Revision minimum_revision, RevisionCheck check);

  const TransportCredentials credentials_;
  const std::chrono::milliseconds timeout_;
  std::atomic<bool> is_aborted_ = false;

  mutable std::mutex mutex_;            // Guards the members below.
  std::vector<std::string> endpoints_;  // The first is the current one.
  bool has_current_answered_ = false;
  std::list<PooledConnection> idle_connections_;  // The most recently used is first.
  Clock::duration mean_latency_{};  // A moving average over the answered requests that need no disk write.
  HighWaterMark high_water_mark_;
  std::string regression_;  // Once set, every call fails with this message.
};

}  // namespace dfamin
