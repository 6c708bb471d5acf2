#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <fstream>

#include "base/serialization.h"
#include "net/frame.h"
#include "tests/collective/workload.h"
#include "tests/support/test_network.h"
#include "tests/support/wait_until.h"

namespace dfamin {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::HasSubstr;

constexpr MethodId kEchoMethod = 10;
constexpr MethodId kOtherMethod = 11;
constexpr std::chrono::seconds kTimeout{120};

void register_echo(Transport& transport) {
  transport.register_handler(kEchoMethod, [](NodeId /*source*/, Bytes request, const Responder& responder) {
    responder.send_reply(std::move(request));
  });
}

/// Calls `method` on node 1. The result is the error message, or empty.
std::future<std::string> start_call(Transport& caller, MethodId method,
                                    std::chrono::milliseconds timeout = kTimeout) {
  const auto promise = std::make_shared<std::promise<std::string>>();
  std::future<std::string> error = promise->get_future();
  caller.call_method(1, Lane::kControl, method, {}, timeout,
                     [promise](const CallResult& result) { promise->set_value(result.error.value_or("")); });
  return error;
}

class TransportTest : public testing::Test {
 protected:
  TransportTest() { register_echo(server); }

  /// Returns the responder of the next call of kOtherMethod.
  std::future<Responder> intercept_call() {
    const auto promise = std::make_shared<std::promise<Responder>>();
    server.register_handler(
        kOtherMethod, [promise](NodeId /*source*/, const Bytes& /*request*/, const Responder& responder) {
          promise->set_value(responder);
        });
    return promise->get_future();
  }

  /// Checks that a transport with `credentials` can neither call a node nor receive its calls.
  void expect_refused(TransportCredentials credentials) {
    credentials.ca_file = network.make_options(0).credentials.ca_file;
    Transport outside_caller({.node_id = 0, .credentials = credentials});
    outside_caller.set_peer_address(1, make_loopback_address(server.get_listen_port()));
    EXPECT_NE(start_call(outside_caller, kEchoMethod).get(), "");

    Transport outside_server({.node_id = 1, .credentials = credentials});
    register_echo(outside_server);
    network.publish_address(outside_server);
    EXPECT_THAT(start_call(caller, kEchoMethod).get(), HasSubstr("certificate verify failed"));
  }

  tcp::socket open_control_socket() {
    tcp::socket socket(io);
    socket.connect({asio::ip::address_v4::loopback(), server.get_listen_port()});
    const Lane lane = Lane::kControl;
    asio::write(socket, asio::buffer(&lane, 1));
    return socket;
  }

  asio::io_context io;
  TestNetwork network{2};
  Transport& caller = network.get_transport(0);
  Transport& server = network.get_transport(1);
};

/// Returns the congestion control of each TCP socket of this process whose local or remote port is `port`.
std::vector<std::string> list_congestion_controls(std::uint16_t port) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    const auto has_port = [&](auto get_address) {
      tcp::endpoint endpoint;
      socklen_t size = endpoint.capacity();
      return get_address(descriptor, endpoint.data(), &size) == 0 && endpoint.port() == port;
    };
    std::array<char, 32> name{};
    socklen_t size = name.size() - 1;
    if ((has_port(getsockname) || has_port(getpeername)) &&
        getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0) {
      names.emplace_back(name.data());
    }
  }
  return names;
}

TEST_F(TransportTest, OnlyTheCollectiveLaneAndTheListenerAvoidBbr) {
  std::string default_name;
  std::ifstream("/proc/sys/net/ipv4/tcp_congestion_control") >> default_name;
  const std::string unpaced_name = default_name.starts_with("bbr") ? "reno" : default_name;
  for (const Lane lane : {Lane::kCollective, Lane::kBulk})
    caller.call_method(1, lane, kEchoMethod, {}, kTimeout).get();
  EXPECT_THAT(
      list_congestion_controls(server.get_listen_port()),
      testing::UnorderedElementsAre(unpaced_name, unpaced_name, unpaced_name, default_name, default_name));
}

TEST_F(TransportTest, MatchesConcurrentRepliesOfAllSizes) {
  const auto make_request = [](std::size_t seed) {
    return make_message(seed, 0, 0, std::size_t{1} << seed % 24);
  };
  std::vector<std::future<Bytes>> replies(100);
  for (std::size_t seed = 0; seed < replies.size(); ++seed) {
    replies[seed] = caller.call_method(1, seed % 5 == 0 ? Lane::kControl : Lane::kBulk, kEchoMethod,
                                       make_request(seed), kTimeout);
  }
  std::size_t total_size = 0;
  for (std::size_t seed = 0; seed < replies.size(); ++seed) {
    const Bytes reply = replies[seed].get();
    EXPECT_TRUE(reply == make_request(seed)) << seed;
    total_size += reply.size();
  }
  EXPECT_GT(caller.get_total_traffic().bytes_sent, total_size);
  EXPECT_GT(caller.get_total_traffic().bytes_received, total_size);
  EXPECT_EQ(caller.get_traffic(Lane::kCollective).bytes_sent, 0);
}

TEST_F(TransportTest, CallsItself) { EXPECT_EQ(start_call(server, kEchoMethod).get(), ""); }

TEST_F(TransportTest, RefusesAPeerOfAnotherVersion) {
  TransportOptions options = network.make_options(1);
  options.program_version += ".1";
  Transport other_server(options);
  register_echo(other_server);
  network.publish_address(other_server);
  EXPECT_NE(start_call(caller, kEchoMethod).get(), "");
  EXPECT_EQ(start_call(other_server, kEchoMethod).get(), "");
}

TEST_F(TransportTest, KeepsOrderOfMessages) {
  std::atomic<std::size_t> received_count = 0;
  server.register_handler(kOtherMethod,
                          [&](NodeId source, const Bytes& message, const Responder& /*responder*/) {
                            EXPECT_EQ(source, 0);
                            EXPECT_EQ(message.size(), received_count++);
                          });
  for (std::size_t size = 0; size < 3000; ++size)
    caller.send_shared_message(1, Lane::kBulk, kOtherMethod, make_shared_message(Bytes(size, std::byte{1})));
  EXPECT_TRUE(wait_until([&] { return received_count == 3000; }));
  server.unregister_handler(kOtherMethod);
  EXPECT_THAT(start_call(caller, kOtherMethod).get(), HasSubstr("method 11 has no handler"));
}

TEST_F(TransportTest, RepliesFromAnotherThread) {
  auto responder = intercept_call();
  auto reply = caller.call_method(1, Lane::kControl, kOtherMethod, {}, kTimeout);
  responder.get().send_reply(Bytes(view_as_bytes("reply")));
  EXPECT_EQ(view_as_text(reply.get()), "reply");
}

TEST_F(TransportTest, ControlLaneIsIndependentOfBulkLane) {
  std::promise<void> release;
  server.register_handler(kOtherMethod, [released = release.get_future().share()](
                                            const auto&... /*arguments*/) { released.wait(); });
  for (int index = 0; index < 4; ++index)
    caller.send_shared_message(1, Lane::kBulk, kOtherMethod,
                               make_shared_message(Bytes(4 << 20, std::byte{1})));
  EXPECT_EQ(start_call(caller, kEchoMethod).get(), "");
  release.set_value();
}

TEST_F(TransportTest, ListsPeerThatAnswersNoHandshake) {
  asio::io_context io;
  const asio::ip::tcp::acceptor silent_peer(io, {asio::ip::address_v4::loopback(), 0});
  caller.set_peer_address(9, make_loopback_address(silent_peer.local_endpoint().port()));
  EXPECT_EQ(start_call(caller, kEchoMethod).get(), "");
  caller.connect_peer(9, Lane::kBulk);
  EXPECT_TRUE(wait_until([&] { return caller.list_stalled_peers() == std::set<NodeId>{9}; }));
}

TEST_F(TransportTest, ReportsHandlerException) {
  server.register_handler(kOtherMethod,
                          [](const auto&... /*arguments*/) { throw std::runtime_error("disk is full"); });
  EXPECT_EQ(start_call(caller, kOtherMethod).get(), "node 1: disk is full");
}

TEST_F(TransportTest, TimesOutAndIgnoresLateReply) {
  ASSERT_EQ(start_call(caller, kEchoMethod).get(), "");
  auto responder = intercept_call();
  EXPECT_THAT(start_call(caller, kOtherMethod, 20ms).get(), HasSubstr("no reply within 20 ms"));
  responder.get().send_error("late");
  EXPECT_EQ(start_call(caller, kEchoMethod).get(), "");
}

TEST_F(TransportTest, FailsPendingCallOnDisconnectAndReconnects) {
  auto responder = intercept_call();
  auto error = start_call(caller, kOtherMethod);
  responder.wait();
  server.disconnect_peer(0);
  EXPECT_THAT(error.get(), HasSubstr("closed by the peer"));
  EXPECT_EQ(start_call(caller, kEchoMethod).get(), "");
}

TEST_F(TransportTest, FollowsAddressChanges) {
  caller.remove_peer(1);
  EXPECT_THAT(start_call(caller, kEchoMethod).get(), HasSubstr("address is unknown"));
  caller.set_peer_address(1, {"localhost", server.get_listen_port()});
  EXPECT_EQ(start_call(caller, kEchoMethod).get(), "");
  const Transport replacement(network.make_options(1));
  network.publish_address(replacement);
  EXPECT_THAT(start_call(caller, kEchoMethod).get(), HasSubstr("has no handler"));
}

TEST_F(TransportTest, FailsCallsDuringAndAfterShutdown) {
  auto responder = intercept_call();
  auto error = start_call(caller, kOtherMethod);
  caller.shut_down();
  EXPECT_THAT(error.get(), HasSubstr("shut down"));
  EXPECT_THROW(caller.call_method(1, Lane::kBulk, kEchoMethod, {}, kTimeout).get(), UnavailableError);
}

TEST_F(TransportTest, ReportsRefusedAndSilentPeers) {
  tcp::acceptor acceptor(io, tcp::v4());
  acceptor.bind({asio::ip::address_v4::loopback(), 0});
  const PeerAddress address{"127.0.0.1", acceptor.local_endpoint().port()};
  caller.set_peer_address(1, address);
  EXPECT_THAT(start_call(caller, kEchoMethod).get(), HasSubstr("cannot connect to 127.0.0.1"));

  acceptor.listen();
  TransportOptions options = network.make_options(0);
  options.connection_timeout = 50ms;
  Transport transport(options);
  transport.set_peer_address(1, address);
  EXPECT_THAT(start_call(transport, kEchoMethod).get(), HasSubstr("timed out"));
}

TEST_F(TransportTest, RefusesConnectionsBeyondLimit) {
  TransportOptions options = network.make_options(1);
  options.max_connection_count = 1;
  Transport limited_server(options);
  register_echo(limited_server);
  network.publish_address(limited_server);
  caller.call_method(1, Lane::kBulk, kEchoMethod, {}, kTimeout).get();
  EXPECT_NE(start_call(caller, kEchoMethod).get(), "");
}

TEST_F(TransportTest, RefusesMessagesForAnotherNode) {
  Transport other_node(network.make_options(5));
  register_echo(other_node);
  caller.set_peer_address(1, make_loopback_address(other_node.get_listen_port()));
  EXPECT_NE(start_call(caller, kEchoMethod).get(), "");
}

TEST_F(TransportTest, RefusesCertificateOfAnotherAuthority) {
  expect_refused(TestAuthority().issue_credentials());
}

TEST_F(TransportTest, RefusesClientCertificate) {
  expect_refused(network.get_authority().issue_credentials("clientAuth"));
}

TEST_F(TransportTest, RefusesCertificateWithoutKeyUsage) {
  expect_refused(network.get_authority().issue_credentials(""));
}

TEST_F(TransportTest, RefusesPeerWithoutCertificate) {
  asio::ssl::context context(asio::ssl::context::tlsv13_client);
  asio::ssl::stream<tcp::socket> stream(open_control_socket(), context);
  stream.handshake(asio::ssl::stream_base::client);
  char byte = 0;
  boost::system::error_code error;
  EXPECT_EQ(stream.read_some(asio::buffer(&byte, 1), error), 0);
  EXPECT_THAT(error.message(), HasSubstr("certificate required"));
}

TEST_F(TransportTest, ClosesPlaintextConnection) {
  tcp::socket socket = open_control_socket();
  asio::write(socket, asio::buffer("plaintext request"));
  std::string response;
  EXPECT_THROW(asio::read(socket, asio::dynamic_buffer(response)), boost::system::system_error);
  EXPECT_EQ(start_call(caller, kEchoMethod).get(), "");
}

TEST_F(TransportTest, RejectsKeyOfAnotherCertificate) {
  TransportOptions options = network.make_options(2);
  options.credentials.key_file = network.get_authority().issue_credentials().key_file;
  EXPECT_THROW(Transport{options}, InvalidInputError);
}

TEST_F(TransportTest, RejectsOversizedMessageOnBothSides) {
  EXPECT_THROW(caller.send_shared_message(1, Lane::kBulk, kEchoMethod,
                                          make_shared_message(Bytes(kMaxMessageSize + 1))),
               std::length_error);

  FrameDecoder decoder(kMaxMessageSize);
  const FrameHeader header{.size = kMaxMessageSize + 1};
  std::memcpy(decoder.get_write_buffer().data(), &header, sizeof header);
  EXPECT_THROW(decoder.commit_bytes(sizeof header), CorruptDataError);
}

}  // namespace
}  // namespace dfamin
