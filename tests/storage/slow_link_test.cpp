// Timeouts measure silence, not the time that a call waits behind others on a slow link.
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "tests/storage/stored_segments.h"

namespace dfamin::storage {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;

/// Relays one connection to a loopback port, at up to 1 MB/s in each direction, until either side closes it.
class SlowRelay {
 public:
  explicit SlowRelay(std::uint16_t target_port)
      : thread_([this, target_port] {
          tcp::socket client = acceptor_.accept();
          tcp::socket server(io_);
          server.connect({asio::ip::address_v4::loopback(), target_port});
          const std::jthread reply_thread([&] { copy_bytes(server, client); });
          copy_bytes(client, server);
        }) {}

  PeerAddress get_address() const { return make_loopback_address(acceptor_.local_endpoint().port()); }

 private:
  static void copy_bytes(tcp::socket& source, tcp::socket& destination) {
    std::array<char, 16 << 10> block{};
    boost::system::error_code error;
    while (!error) {
      const std::size_t size = source.read_some(asio::buffer(block), error);
      std::this_thread::sleep_for(std::chrono::microseconds(size));
      if (!error) asio::write(destination, asio::buffer(block, size), error);
    }
    destination.shutdown(tcp::socket::shutdown_both, error);
  }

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

  void slow_down_links() {
    for (const NodeId node : {1, 2}) {
      Transport& transport = cluster.get_transport(0);
      transport.set_peer_address(
          node, relays.emplace_back(cluster.get_transport(node).get_listen_port()).get_address());
      transport.disconnect_peer(node);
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

}  // namespace
}  // namespace dfamin::storage
