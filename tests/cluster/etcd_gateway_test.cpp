#include "etcd/client/etcd_gateway.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;

/// Accepts a single connection, and answers each request on it after a delay.
class FakeMember {
 public:
  FakeMember(const TransportCredentials& credentials, Clock::duration reply_delay, int status = 200,
             std::string_view body = "{}")
      : reply_(fmt::format("HTTP/1.1 {} Any\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body)) {
    tls_.use_certificate_chain_file(credentials.certificate_file);
    tls_.use_private_key_file(credentials.key_file, asio::ssl::context::pem);
    thread_ = std::jthread([this, reply_delay] { serve_connection(reply_delay); });
  }

  const std::string& get_url() const { return url_; }

 private:
  void serve_connection(Clock::duration reply_delay) {
    asio::ssl::stream<tcp::socket> stream(acceptor_.accept(), tls_);
    acceptor_.close();
    boost::system::error_code error;
    stream.handshake(asio::ssl::stream_base::server, error);
    for (std::string request; asio::read_until(stream, asio::dynamic_buffer(request), "{}", error) > 0;
         request.clear()) {
      std::this_thread::sleep_for(reply_delay);
      asio::write(stream, asio::buffer(reply_), error);
    }
  }

  const std::string reply_;
  asio::io_context io_;
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
  std::string url_ = fmt::format("https://127.0.0.1:{}", acceptor_.local_endpoint().port());
  std::jthread thread_;
};

class EtcdGatewayTest : public ClusterTest {
 protected:
  EtcdGatewayTest() { create_cluster(1); }

  EtcdGateway make_gateway(const FakeMember& member) const {
    return EtcdGateway(
        {.endpoints = {member.get_url()}, .credentials = get_config(0).credentials, .timeout = 60s});
  }
};

TEST_F(EtcdGatewayTest, AlternatingBetweenMembersKeepsBothConnections) {
  const FakeMember first(get_config(0).credentials, 0s);
  const FakeMember second(get_config(0).credentials, 0s);
  EtcdGateway gateway = make_gateway(first);
  for (const FakeMember* member : {&first, &second, &first, &second}) {
    EXPECT_NO_THROW(gateway.call_method("any", nlohmann::json::object(),
                                        {.attempt_timeout = 60s, .endpoint = member->get_url()}));
  }
}

TEST_F(EtcdGatewayTest, SlowRepliesExtendTheAttemptTimeout) {
  const FakeMember member(get_config(0).credentials, 400ms);
  EtcdGateway gateway = make_gateway(member);
  for (int index = 0; index < 12; ++index)
    gateway.call_method("any", nlohmann::json::object(), {.attempt_timeout = 60s});
  EXPECT_NO_THROW(gateway.call_method("any", nlohmann::json::object(),
                                      {.is_idempotent = false, .attempt_timeout = 100ms}));
}

TEST_F(EtcdGatewayTest, WriteFailsOverFromAnOverloadedMember) {
  const FakeMember overloaded(get_config(0).credentials, 0s, 429,
                              R"({"message":"etcdserver: too many requests"})");
  const FakeMember healthy(get_config(0).credentials, 0s);
  EtcdGateway gateway = make_gateway(overloaded);
  gateway.set_endpoints({overloaded.get_url(), healthy.get_url()}, {});
  gateway.call_method("any", nlohmann::json::object(),
                      {.attempt_timeout = 60s, .endpoint = healthy.get_url()});
  EXPECT_NO_THROW(
      gateway.call_method("any", nlohmann::json::object(), {.is_idempotent = false, .attempt_timeout = 60s}));
}

TEST_F(EtcdGatewayTest, WriteFailsOverFromThePeerListenerOfAnImportingMember) {
  const FakeMember importing(get_config(0).credentials, 0s, 404, "404 page not found\n");
  const FakeMember healthy(get_config(0).credentials, 0s);
  EtcdGateway gateway = make_gateway(importing);
  gateway.set_endpoints({importing.get_url(), healthy.get_url()}, {});
  gateway.call_method("any", nlohmann::json::object(),
                      {.attempt_timeout = 60s, .endpoint = healthy.get_url()});
  EXPECT_NO_THROW(
      gateway.call_method("any", nlohmann::json::object(), {.is_idempotent = false, .attempt_timeout = 60s}));
}

TEST_F(EtcdGatewayTest, TwoVotersDoNotWaitForASilentWitnessOnEachCall) {
  const FakeMember member(get_config(0).credentials, 0s, 200, R"({"members":[{},{},{"isLearner":true}]})");
  EtcdGateway gateway = make_gateway(member);
  gateway.set_endpoints({member.get_url(), "silent-voter", "learner"});
  const MemberReply reply = gateway.call_member("any", nlohmann::json::object(), {.attempt_timeout = 60s});
  int witness_call_count = 0;
  for (int index = 0; index < 5; ++index) {
    gateway.confirm_reply(reply, 1, [&](const CallOptions&) -> bool {
      ++witness_call_count;
      throw UnavailableError("timeout");
    });
  }
  EXPECT_EQ(witness_call_count, 1);
}

TEST_F(EtcdGatewayTest, TwoVotersThatDifferBlockNoUpgrade) {
  const FakeMember member(get_config(0).credentials, 0s, 200, R"({"members":[{},{}]})");
  const FakeMember other(get_config(0).credentials, 0s, 200, R"({"members":[{},{}]})");
  EtcdGateway gateway = make_gateway(member);
  gateway.set_endpoints({member.get_url(), "desired-voter", other.get_url()});
  gateway.set_voter_count(3);
  const MemberReply reply = gateway.call_member("any", nlohmann::json::object(), {.attempt_timeout = 60s});
  const auto contradict = [&](const CallOptions& witness) {
    if (witness.endpoint != other.get_url()) throw UnavailableError("timeout");
    return false;
  };
  EXPECT_THROW(gateway.confirm_reply(reply, 1, contradict), DamagedMemberError);
  gateway.require_history({}, /*revision=*/1);
  EXPECT_NO_THROW(gateway.confirm_reply(reply, 1, contradict));
}

}  // namespace
}  // namespace dfamin
