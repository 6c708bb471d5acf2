// Timeouts measure silence, not the time that a call waits behind others on a slow link.
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "tests/storage/stored_segments.h"
#include "tests/support/wait_until.h"

namespace dfamin::storage {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;

/// Relays one connection to a loopback port, with `byte_time` for each byte, until either side closes it.
class SlowRelay {
 public:
  SlowRelay(std::uint16_t target_port, std::chrono::microseconds byte_time)
      : byte_time_(byte_time), thread_([this, target_port] {
          tcp::socket client = acceptor_.accept();
          tcp::socket server(io_);
          server.connect({asio::ip::address_v4::loopback(), target_port});
          const std::jthread reply_thread([&] { copy_bytes(server, client); });
          copy_bytes(client, server);
        }) {}

  PeerAddress get_address() const { return make_loopback_address(acceptor_.local_endpoint().port()); }
  std::size_t get_relayed_bytes() const { return relayed_bytes_; }
  void remove_limit() { byte_time_ = 0us; }

 private:
  void copy_bytes(tcp::socket& source, tcp::socket& destination) {
    std::array<char, 16 << 10> block{};
    boost::system::error_code error;
    while (!error) {
      const std::size_t size = source.read_some(asio::buffer(block), error);
      std::this_thread::sleep_for(byte_time_.load() * size);
      relayed_bytes_ += size;
      if (!error) asio::write(destination, asio::buffer(block, size), error);
    }
    destination.shutdown(tcp::socket::shutdown_both, error);
  }

  std::atomic<std::chrono::microseconds> byte_time_;
  std::atomic<std::size_t> relayed_bytes_ = 0;
  asio::io_context io_;
  tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
  std::jthread thread_;
};

class SlowLinkTest : public testing::Test {
 protected:
  /// Node 0 stores nothing, and so needs both other nodes.
  SlowLinkTest() {
    cluster.options.reserved_disk_bytes = std::uint64_t{1} << 60;
    cluster.start_node(0);
  }

  void TearDown() override {
    for (SlowRelay& relay : relays) relay.remove_limit();
  }

  void slow_down_links(const std::vector<NodeId>& nodes = {1, 2}, std::chrono::microseconds byte_time = 1us) {
    for (const NodeId node : nodes) {
      Transport& transport = cluster.get_transport(0);
      transport.set_peer_address(
          node, relays.emplace_back(cluster.get_transport(node).get_listen_port(), byte_time).get_address());
      transport.connect_peer(node, Lane::kBulk);
    }
  }

  /// They take over twice the timeout.
  const std::vector<std::size_t> sizes = std::vector<std::size_t>(24, 500'000);
  std::deque<SlowRelay> relays;
  StorageCluster cluster{3, {.reserved_disk_bytes = 0, .operation_timeout = 5s, .repair_interval = 1h}};
  StoredSegments stored;
};

TEST_F(SlowLinkTest, WritesWaitBehindEachOther) {
  slow_down_links();
  stored.write_segments(*cluster.open_store(0), sizes);
  stored.expect_readable(*cluster.open_store(1));
}

TEST_F(SlowLinkTest, WritesWaitForTheirTurnWhileTheHoldersHaveNoLeases) {
  slow_down_links();
  for (const NodeId node : {1, 2}) cluster.set_healthy(node, false);
  stored.write_segments(*cluster.open_store(0), std::vector<std::size_t>(14, 500'000));
  stored.expect_readable(*cluster.open_store(1));
}

TEST_F(SlowLinkTest, ReadsOfManyThreadsWaitBehindEachOther) {
  slow_down_links();
  cluster.set_healthy(0, false);  // Its links stay idle during the writes.
  stored.write_segments(*cluster.open_store(1), sizes);
  cluster.pause_node(2);
  cluster.set_healthy(2, false);
  const auto store = cluster.open_store(0);
  std::vector<std::future<Bytes>> reads;
  reads.reserve(stored.segments.size());
  for (const SegmentRef& segment : stored.segments) {
    reads.push_back(std::async(std::launch::async, [&] {
      return Bytes(store->read_ranges(std::array{SegmentRange{segment, 0, segment.size}})[0].bytes);
    }));
  }
  for (std::size_t index = 0; index < reads.size(); ++index)
    EXPECT_TRUE(reads[index].get() == stored.contents[index]);
}

TEST_F(SlowLinkTest, ProbeDoesNotWaitBehindTheFragmentsOfASlowHolder) {
  stored.write_segments(*cluster.open_store(1), sizes);
  slow_down_links({2}, 20us);
  constexpr MethodId kLargeReplyMethod = 199;
  cluster.get_transport(2).register_handler(kLargeReplyMethod,
                                            [](NodeId, const Bytes&, const Responder& responder) {
                                              responder.send_reply(make_random_bytes(8 << 20, 0));
                                            });
  cluster.get_transport(0).call_method(2, Lane::kBulk, kLargeReplyMethod, {}, 1h);
  ASSERT_TRUE(wait_until([&] { return relays[0].get_relayed_bytes() > 50'000; }));
  const auto store = cluster.open_store(0);
  const auto probe = std::async(
      std::launch::async, [&] { EXPECT_EQ(store->probe_segments(stored.segments), Readability::kReadable); });
  EXPECT_TRUE(wait_until([&] { return probe.wait_for(0s) == std::future_status::ready; }));
  relays[0].remove_limit();
}

TEST_F(SlowLinkTest, RepairReadsAroundASlowHolder) {
  stored.write_segments(*cluster.open_store(1), sizes);
  cluster.options.reserved_disk_bytes = 0;
  cluster.options.repair_interval = 10s;
  cluster.start_node(0);
  slow_down_links({2}, 50us);
  EXPECT_TRUE(wait_until(
      [&] { return cluster.get_service(0).get_status().repaired_fragment_count >= sizes.size(); }));
}

}  // namespace
}  // namespace dfamin::storage
