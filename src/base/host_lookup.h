// Resolves host names in the background. A lookup cannot be cancelled, and takes 5 s for each silent name
// server.
#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace dfamin {

inline constexpr std::chrono::milliseconds kLookupPollInterval{5};

struct HostLookup {
  std::vector<std::string> addresses;  ///< Numeric. Of the last lookup that succeeded.
  std::string error;                   ///< Of the last lookup, if it failed.
  bool is_pending = false;             ///< The caller should poll again.
};

/// Never blocks, and starts a lookup unless one of `host` is running or recent. The first lookup is pending
/// until it ends, and a later one only for a moment. Thread-safe.
HostLookup poll_host(const std::string& host);

}  // namespace dfamin
