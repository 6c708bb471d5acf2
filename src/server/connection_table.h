#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "base/clock.h"

namespace dfamin {

/// In order of eviction.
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

  /// Returns whether the connection may allocate its session. If not, begins to evict another session in the
  /// same order, whose memory is free only after its remove_connection.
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

  void release_memory(Entry& entry);

  const std::size_t max_session_count_;
  std::mutex mutex_;  ///< Guards all members below.
  std::map<int, Entry> entries_;
  /// The start time of each session, or nothing once it is evicted.
  std::map<int, std::optional<Clock::time_point>> sessions_;
  std::size_t reserved_bytes_ = 0;
};

}  // namespace dfamin
