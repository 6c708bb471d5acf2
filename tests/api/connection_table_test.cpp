#include "server/connection_table.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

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

}  // namespace
}  // namespace dfamin
