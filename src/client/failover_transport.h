#pragma once

#include <mutex>
#include <stop_token>
#include <vector>

#include "client/api_client.h"
#include "client/http_connection.h"
#include "client/node_selector.h"
#include "client/silence_timeout.h"

namespace dfamin {

/// Sends idempotent requests to whichever node answers them. Thread-safe.
class FailoverTransport {
 public:
  FailoverTransport(ClientConfig config, RetryPolicy policy);

  /// Returns the body of the first successful response. Throws the exception of a definite refusal (see
  /// throw_http_error), UnavailableError after the policy's timeout, or AbortedError.
  Bytes send_request(const ApiRequest& request);

  void abort_requests() { stop_source_.request_stop(); }

 private:
  /// Sends `request` once. Throws UnavailableError, or the exception of an error response.
  Bytes send_to_node(std::size_t node, const ApiRequest& request, std::chrono::milliseconds silence_timeout);
  [[noreturn]] void throw_response_error(std::size_t node, const ApiResponse& response, bool is_slow);
  void pause_before_retry(std::size_t failure_count, const std::string& cause);

  const ClientConfig config_;
  const RetryPolicy policy_;
  std::stop_source stop_source_;

  std::mutex mutex_;  ///< Guards all members below.
  NodeSelector selector_;
  std::vector<std::vector<HttpConnection>> idle_connections_;  ///< Per node.
  /// Per node: the error of a transfer that failed slowly, until one succeeds. Such transfers cause 429s.
  std::vector<std::string> slow_failures_;
  SilenceTimeout silence_timeout_;
};

}  // namespace dfamin
