// The limits of a node's HTTP server. docs/reference/api.md states them.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "base/memory_budget.h"

namespace dfamin {

inline constexpr std::size_t kMaxConnectionCount = 1024;
inline constexpr std::size_t kMaxHeaderSize = 8 << 10;

/// A connection has a *session* from its first byte on: TLS buffers, a header and a small body.
inline constexpr std::size_t kSessionBytes = 192 << 10;
/// All sessions get the memory limit divided by this.
inline constexpr std::size_t kSessionMemoryDivisor = 16;
/// `memory_limit_bytes` is 0 for no limit.
constexpr std::size_t get_max_session_count(std::uint64_t memory_limit_bytes) {
  if (memory_limit_bytes == 0) return SIZE_MAX;
  return std::max(memory_limit_bytes, kMinMemoryLimitBytes) / kSessionMemoryDivisor / kSessionBytes;
}
/// An unauthenticated session is evicted only if it is this old, and no session has authenticated for as
/// long.
inline constexpr std::chrono::milliseconds kMinSessionDuration{500};
/// The oldest unauthenticated sessions, up to the session count divided by this, are never evicted. Clients
/// that are all slower than kMinSessionDuration would otherwise evict each other for ever.
inline constexpr std::size_t kProtectedSessionDivisor = 4;
/// While a connection has waited longer for a session, the newest one is served first: its client has not
/// given up, and a flood of earlier connections does not delay it.
inline constexpr std::chrono::milliseconds kMaxFifoWaitDuration{500};
inline constexpr std::chrono::milliseconds kSessionPollInterval{50};

/// Bodies up to this size need no admission: the session count bounds their memory.
inline constexpr std::size_t kMaxSmallBodySize = 64 << 10;
/// Of the JSON list of finished parts, which has one receipt per uploaded segment.
inline constexpr std::size_t kMaxPartListSize = 64 << 20;

/// The memory of all larger request bodies and of all result responses. MemoryBudget may allow less.
inline constexpr std::size_t kTransferMemoryBytes = 256 << 20;
/// A transfer reserves at least this much of it.
inline constexpr std::size_t kMinTransferReservation = 4 << 20;

/// For the TLS handshake and the first request header together.
inline constexpr std::chrono::seconds kHandshakeTimeout{10};
/// From a response to the end of the next request header.
inline constexpr std::chrono::seconds kIdleTimeout{60};
/// For the next TLS record of a request or response body.
inline constexpr std::chrono::seconds kBodyProgressTimeout{30};

inline constexpr std::chrono::milliseconds kMaxLongPollTimeout{5000};

inline constexpr std::size_t kMaxControlThreadCount = 32;
inline constexpr std::size_t kMaxTransferThreadCount = 16;
inline constexpr std::size_t kMaxLongPollThreadCount = 256;

}  // namespace dfamin
