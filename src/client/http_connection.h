#pragma once

#include <chrono>
#include <memory>
#include <stop_token>
#include <string>

#include "api/client_config.h"
#include "base/buffer.h"
#include "base/curl_addresses.h"

namespace dfamin {

struct ApiRequest {
  std::string method;
  std::string target;  ///< The path and the query.
  ByteSpan body;
  bool is_bulk = false;  ///< The request or its response holds binary rows.
};

struct ApiResponse {
  unsigned status = 0;
  Bytes body;
  bool is_from_coordinator = false;
  std::chrono::milliseconds longest_silence{0};  ///< The time to connect counts as one.
};

/// The node made no progress within the silence timeout.
class SilentNodeError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

/// The peer's certificate is not one that the cluster's authority issued for its host.
class UntrustedNodeError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

/// A persistent HTTPS connection to one node. Not thread-safe.
class HttpConnection {
 public:
  HttpConnection(const ClientConfig& config, std::string endpoint);

  /// Returns the response, whatever its status, or throws UnavailableError. The request may take any time as
  /// long as its bodies make progress, and bytes or heartbeats are never `silence_timeout` apart. A slow
  /// transfer may pause for longer. Connecting gets half of `silence_timeout`.
  ApiResponse send_request(const ApiRequest& request, std::chrono::milliseconds silence_timeout,
                           std::stop_token stop_token);

 private:
  std::string endpoint_;
  std::string authorization_header_;
  std::string added_node_header_;
  CurlAddresses addresses_;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_;
};

}  // namespace dfamin
