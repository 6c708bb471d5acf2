#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/curl_library.h"

namespace dfamin {

/// Gives a libcurl handle the addresses of poll_host, so that it neither looks a name up nor waits for that.
class CurlAddresses {
 public:
  /// Waits for the host of `url` while `should_wait` holds. Returns the cause if it has no address. After one
  /// success, it does nothing.
  std::optional<std::string> assign_addresses(CURL* handle, const std::string& url,
                                              const std::function<bool()>& should_wait);

 private:
  bool is_assigned_ = false;
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> entries_{nullptr, get_curl().slist_free_all};
};

}  // namespace dfamin
