#include "server/connection_table.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/clock.h"
#include "server/limits.h"

namespace dfamin {
namespace {

constexpr Clock::time_point kNoDeadline = Clock::time_point::max();

class SocketPair {
 public:
  SocketPair() { EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors_.data()), 0); }
  ~SocketPair() {
    for (const int descriptor : descriptors_) close(descriptor);
  }

  int get_descriptor() const { return descriptors_[0]; }
  bool is_shut_down() const {
    char byte = 0;
    return recv(descriptors_[1], &byte, 1, MSG_DONTWAIT) == 0;
  }

 private:
  std::array<int, 2> descriptors_{};
};

class ConnectionTableTest : public testing::Test {
 public:
  void add_connection(int descriptor, ConnectionState state, Clock::time_point deadline = kNoDeadline) {
    ASSERT_TRUE(table.add_connection(descriptor));
    table.set_state(descriptor, state, deadline);
  }

  /// Returns a negative descriptor, which stands for no socket.
  int add_busy_connection() {
    add_connection(--last_descriptor, ConnectionState::kBusy);
    return last_descriptor;
  }

  ConnectionTable table;
  int last_descriptor = 0;
};

TEST_F(ConnectionTableTest, EvictsUnauthenticatedThenIdleButNoBusyConnections) {
  const SocketPair idle;
  const SocketPair unauthenticated;
  add_connection(idle.get_descriptor(), ConnectionState::kIdle);
  add_connection(unauthenticated.get_descriptor(), ConnectionState::kUnauthenticated);
  for (std::size_t count = 2; count < kMaxConnectionCount; ++count) add_busy_connection();
  EXPECT_FALSE(unauthenticated.is_shut_down());

  add_busy_connection();
  EXPECT_TRUE(unauthenticated.is_shut_down());
  EXPECT_FALSE(idle.is_shut_down());
  add_busy_connection();
  EXPECT_TRUE(idle.is_shut_down());
  EXPECT_FALSE(table.add_connection(--last_descriptor));
}

TEST_F(ConnectionTableTest, ClosesOnlyExpiredConnections) {
  const SocketPair expired;
  const SocketPair current;
  add_connection(expired.get_descriptor(), ConnectionState::kBusy, Clock::time_point::min());
  add_connection(current.get_descriptor(), ConnectionState::kIdle);
  table.close_expired_connections();
  EXPECT_TRUE(expired.is_shut_down());
  EXPECT_FALSE(current.is_shut_down());
}

TEST_F(ConnectionTableTest, ReleasesMemoryWhenARequestOrConnectionEnds) {
  const int first = add_busy_connection();
  const int second = add_busy_connection();
  EXPECT_TRUE(table.reserve_memory(first, kTransferMemoryBytes));
  EXPECT_FALSE(table.reserve_memory(second, 1));
  table.set_state(first, ConnectionState::kIdle, kNoDeadline);
  EXPECT_TRUE(table.reserve_memory(second, kTransferMemoryBytes));
  table.remove_connection(second);
  EXPECT_TRUE(table.reserve_memory(first, kTransferMemoryBytes));
}

/// Each session belongs to a connection that has begun its handshake at `start_time`.
class SessionQueueTest : public testing::Test {
 public:
  static constexpr std::size_t kSessionCount = get_max_session_count(kMinMemoryLimitBytes);
  static constexpr std::size_t kProtectedCount = kSessionCount / kProtectedSessionDivisor;

  SessionQueueTest() {
    for (const SocketPair& session : sessions) {
      table.add_connection(session.get_descriptor());
      EXPECT_TRUE(table.try_begin_session(session.get_descriptor(), start_time));
    }
  }

  /// Returns a negative descriptor, which stands for no socket.
  int queue_connection(Clock::time_point now) {
    table.add_connection(--last_descriptor);
    EXPECT_FALSE(table.try_begin_session(last_descriptor, now));
    return last_descriptor;
  }

  std::size_t count_evictions() const { return std::ranges::count_if(sessions, &SocketPair::is_shut_down); }

  const Clock::time_point start_time = Clock::now() - 4 * kMinSessionDuration;
  const std::array<SocketPair, kSessionCount> sessions;
  ConnectionTable table{kMinMemoryLimitBytes};
  int last_descriptor = 0;
};

TEST_F(SessionQueueTest, EvictsOneIdleSessionForEachQueuedConnection) {
  for (const int index : {1, 2})
    table.set_state(sessions.at(index).get_descriptor(), ConnectionState::kIdle, kNoDeadline);
  const Clock::time_point now = Clock::now() + kMinSessionDuration;
  EXPECT_FALSE(table.try_begin_session(queue_connection(now), now));
  EXPECT_TRUE(sessions[1].is_shut_down());
  EXPECT_EQ(count_evictions(), 1U);
}

TEST_F(SessionQueueTest, KeepsSlowHandshakesWhileOthersSucceed) {
  const Clock::time_point now = Clock::now();
  table.set_state(sessions[0].get_descriptor(), ConnectionState::kBusy, kNoDeadline);
  const int queued = queue_connection(now);
  EXPECT_EQ(count_evictions(), 0U);
  EXPECT_FALSE(table.try_begin_session(queued, Clock::now() + kMinSessionDuration));
  EXPECT_EQ(count_evictions(), 1U);
}

TEST_F(SessionQueueTest, StalledHandshakesKeepOnlyTheProtectedSessions) {
  for (std::size_t count = 0; count < 2 * kSessionCount; ++count) queue_connection(start_time);
  EXPECT_EQ(count_evictions(), 0U);
  queue_connection(start_time + kMinSessionDuration);
  EXPECT_EQ(count_evictions(), kSessionCount - kProtectedCount);
}

TEST_F(SessionQueueTest, ServesTheOldestConnectionUntilItHasWaitedLongAndThenTheNewest) {
  const std::array queued{queue_connection(start_time), queue_connection(start_time),
                          queue_connection(start_time), queue_connection(start_time)};
  table.remove_connection(sessions[0].get_descriptor());
  EXPECT_FALSE(table.try_begin_session(queued[1], start_time));
  EXPECT_TRUE(table.try_begin_session(queued[0], start_time));

  table.remove_connection(queued[3]);
  table.remove_connection(sessions[1].get_descriptor());
  const Clock::time_point later = start_time + 2 * kMaxFifoWaitDuration;
  EXPECT_FALSE(table.try_begin_session(queued[1], later));
  EXPECT_TRUE(table.try_begin_session(queued[2], later));
}

}  // namespace
}  // namespace dfamin
