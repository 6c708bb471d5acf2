#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <mutex>

#include "base/clock.h"

namespace dfamin {

/// In the order in which add_connection evicts.
enum class ConnectionState : std::uint8_t { kUnauthenticated, kIdle, kBusy };

/// The open connections of a server, with their deadlines and their reserved memory. It ends a connection by
/// shutdown(2), which fails the pending operation of the owner. Thread-safe.
class ConnectionTable {
 public:
  /// The sessions get a share of `memory_limit_bytes`, which is 0 for no limit.
  explicit ConnectionTable(std::uint64_t memory_limit_bytes = 0);

  /// If the table is full, evicts the oldest unauthenticated connection, or else the longest idle one.
  /// Returns false if all are busy.
  bool add_connection(int descriptor);

  /// Returns whether the connection may allocate its session. If not, it is queued and must call again, and
  /// one session for each queued connection is evicted if limits.h allows it, the longest idle one first. The
  /// memory of that is free only after its remove_connection.
  bool try_begin_session(int descriptor, Clock::time_point now);

  /// Must precede the closing of `descriptor`.
  void remove_connection(int descriptor);

  /// Any state but kBusy releases the reserved memory.
  void set_state(int descriptor, ConnectionState state, Clock::time_point deadline);

  /// Returns false if the total would exceed the transfer memory of limits.h.
  bool reserve_memory(int descriptor, std::size_t size);

  void close_expired_connections();

 private:
  struct Entry {
    ConnectionState state = ConnectionState::kUnauthenticated;
    Clock::time_point deadline;
    std::size_t reserved_bytes = 0;
  };

  struct Session {
    Clock::time_point start_time;
    bool is_evicted = false;
  };

  struct QueuedConnection {
    int descriptor;
    Clock::time_point arrival_time;
  };

  void assign_free_sessions(Clock::time_point now);
  void evict_sessions(Clock::time_point now);
  void release_memory(Entry& entry);

  const std::size_t max_session_count_;
  std::mutex mutex_;  ///< Guards all members below.
  std::map<int, Entry> entries_;
  std::map<int, Session> sessions_;
  std::deque<QueuedConnection> queue_;  ///< Those that wait for a session, oldest first.
  Clock::time_point last_authentication_time_;
  std::size_t reserved_bytes_ = 0;
};

}  // namespace dfamin
