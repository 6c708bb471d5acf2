#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "base/curl_addresses.h"
#include "net/transport.h"

namespace dfamin {

struct PostRequest {
  std::string url;
  std::string body;
  std::chrono::milliseconds timeout{};
  bool requires_leader = true;  ///< A member without a leader then refuses at once.
  /// Called after data arrives, and several times a second. May consume a prefix of the body received so far.
  /// Returning false aborts the request.
  std::function<bool(std::string& body)> on_progress;
};

struct PostResponse {
  long status = 0;  ///< The HTTP status, or 0 if there is no complete response; `body` then names the cause.
  std::string body;
  bool was_sent = false;  ///< If false, the server cannot have seen the request.
};

/// A persistent HTTPS connection with a client certificate. Not thread-safe.
class EtcdConnection {
 public:
  explicit EtcdConnection(const TransportCredentials& credentials);

  /// Sends `request` at most once.
  PostResponse post_request(const PostRequest& request);

 private:
  CURLcode run_transfer(const std::function<bool()>& should_continue);

  CurlAddresses addresses_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{nullptr, get_curl().multi_cleanup};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy_{nullptr, get_curl().easy_cleanup};
};

}  // namespace dfamin
