#pragma once

#include <mutex>

#include "base/clock.h"
#include "config/node_config.h"
#include "server/http_server.h"

namespace dfamin {

/// Decides which requests a node serves. Thread-safe.
class AccessControl {
 public:
  /// While `is_node_removed` returns true, every request fails with UnavailableError: the tokens of a removed
  /// node miss each rotation. `require_node` gets the ID of kAddedNodeHeader, and throws to refuse the
  /// request.
  explicit AccessControl(
      AccessTokens tokens, std::function<bool()> is_node_removed = [] { return false; },
      std::function<void(NodeId)> require_node = [](NodeId) {})
      : is_node_removed_(std::move(is_node_removed)),
        require_node_(std::move(require_node)),
        tokens_(std::move(tokens)) {}

  /// Applies to the next request of every connection.
  void set_tokens(AccessTokens tokens);
  AccessTokens get_tokens();

  /// Throws HttpError unless the request has a token: as a bearer token or, for GET only, as the password of
  /// basic authentication. A browser attaches the latter to cross-site requests too, so it may change
  /// nothing.
  void authorize_request(const RequestHeader& header);

 private:
  void check_token(const RequestHeader& header);
  /// Requires that `mutex_` is held.
  void log_refusal(const RequestHeader& header, std::string_view reason);

  const std::function<bool()> is_node_removed_;
  const std::function<void(NodeId)> require_node_;
  std::mutex mutex_;  ///< Guards the members below.
  AccessTokens tokens_;
  Clock::time_point next_log_time_{};
  std::uint64_t refusal_count_ = 0;
};

}  // namespace dfamin
