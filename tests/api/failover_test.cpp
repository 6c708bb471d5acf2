#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "api/protocol.h"
#include "client/api_client.h"
#include "client/http_connection.h"
#include "client/silence_timeout.h"
#include "tests/api/mock_cluster.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;
using testing::Return;
using testing::Throw;
using testing::ThrowsMessage;

TEST(FailoverTest, SkipsNodesWithoutQuorum) {
  MockCluster cluster(5);
  for (std::size_t node = 0; node < 4; ++node) {
    ON_CALL(cluster.get_service(node), get_status).WillByDefault(Throw(UnavailableError("no quorum")));
  }
  ON_CALL(cluster.get_service(4), get_status).WillByDefault(Return(json{{"state", "queued"}}));
  EXPECT_EQ(ApiClient(cluster.get_config()).get_status("job")["state"], "queued");
}

TEST(FailoverTest, NoErrorOfAMinorityIsFinal) {
  constexpr std::size_t kNodeCount = 31;
  for (const unsigned status :
       {http_status::kUnauthorized, http_status::kInternalServerError, http_status::kServiceUnavailable}) {
    std::atomic<std::size_t> request_count = 0;
    MockCluster cluster(kNodeCount);
    for (std::size_t node = 0; node < kNodeCount; ++node) {
      ON_CALL(cluster.get_service(node), list_jobs).WillByDefault([&] {
        if (request_count++ < kNodeCount / 2) throw HttpError(status, "a node of the minority");
        return json::array();
      });
    }
    EXPECT_EQ(ApiClient(cluster.get_config(), {.timeout = 0ms}).list_jobs(), json::array()) << status;
  }
}

TEST(FailoverTest, OnlyASlowAnswerExtendsTheSilenceTimeoutOfLaterRequests) {
  SilenceTimeout timeout;
  timeout.record_answer(/*used_timeout=*/10s, /*longest_silence=*/kHeartbeatInterval);
  EXPECT_EQ(timeout.get_duration(), SilenceTimeout::kMinDuration);
  timeout.record_answer(/*used_timeout=*/10s, /*longest_silence=*/3s);
  EXPECT_EQ(timeout.get_duration(), 10s);
  for (int answer = 0; answer < 30; ++answer) timeout.record_answer(timeout.get_duration(), 1ms);
  EXPECT_EQ(timeout.get_duration(), SilenceTimeout::kMinDuration);
}

TEST(FailoverTest, TriesEachStoppedNodeOnceWithoutAPause) {
  MockCluster cluster(1);
  ON_CALL(cluster.get_service(0), get_status).WillByDefault(Return(json{{"state", "queued"}}));
  ClientConfig config = cluster.get_config();
  // A socket that is bound and does not listen refuses connections, and no other process can take its port.
  boost::asio::io_context context;
  boost::asio::ip::tcp::socket stopped_node(context, {boost::asio::ip::address_v4::loopback(), 0});
  config.endpoints.resize(100, "https://127.0.0.1:" + std::to_string(stopped_node.local_endpoint().port()));
  int pause_count = 0;
  ApiClient client(config, {.timeout = 1h, .report_outage = [&](const std::string&) { ++pause_count; }});
  EXPECT_EQ(client.get_status("job")["state"], "queued");
  EXPECT_EQ(pause_count, 0);
}

TEST(FailoverTest, ReportsTheCauseAfterTheRetryTimeout) {
  MockCluster cluster(1);
  ON_CALL(cluster.get_service(0), list_jobs).WillByDefault(Throw(UnavailableError("no quorum")));
  ApiClient client(cluster.get_config(), {.timeout = 200ms});
  EXPECT_THAT([&] { client.list_jobs(); }, ThrowsMessage<UnavailableError>(HasSubstr("no quorum")));
}

TEST(FailoverTest, NodeThatIsBusyWithFailingTransfersDoesNotExtendTheRetryTimeout) {
  MockCluster cluster(1);
  ApiClient client(cluster.get_config(), {.timeout = 200ms});
  std::atomic<int> request_count = 0;
  ON_CALL(cluster.get_service(0), store_segment).WillByDefault([&]() -> SegmentReceipt {
    if (request_count == 30) client.abort_requests();
    if (request_count++ > 0) throw HttpError(http_status::kTooManyRequests, "too many transfers");
    std::this_thread::sleep_for(5s);
    throw UnavailableError("disk is full");
  });
  EXPECT_THAT([&] { client.store_segment("job", 1, {}, 0, view_as_bytes("rows")); },
              ThrowsMessage<UnavailableError>(HasSubstr("disk is full")));
}

TEST(FailoverTest, AbortEndsTheRetries) {
  MockCluster cluster(1);
  ApiClient client(cluster.get_config(), {.timeout = 1h});
  ON_CALL(cluster.get_service(0), list_jobs).WillByDefault([&]() -> json {
    client.abort_requests();
    throw UnavailableError("no quorum");
  });
  EXPECT_THROW(client.list_jobs(), AbortedError);
}

template <typename Error>
void expect_error_to_reach_client() {
  MockCluster cluster(1);
  ON_CALL(cluster.get_service(0), submit_job).WillByDefault(Throw(Error("the cause")));
  ApiClient client(cluster.get_config(), {.timeout = 1h});
  EXPECT_THAT([&] { client.submit_job("job", {}); }, ThrowsMessage<Error>(HasSubstr("the cause")));
}

TEST(FailoverTest, DefiniteErrorsKeepTheirTypeAndMessage) {
  expect_error_to_reach_client<InvalidInputError>();
  expect_error_to_reach_client<JobNotFoundError>();
  expect_error_to_reach_client<JobConflictError>();
  expect_error_to_reach_client<JobRefusedError>();
  expect_error_to_reach_client<std::runtime_error>();
}

TEST(FailoverTest, SendsNothingToTheNodeOfAnotherCluster) {
  MockCluster cluster(1);
  ClientConfig config = cluster.get_config();
  config.ca_certificate = generate_certificate_authority("other").certificate;
  EXPECT_CALL(cluster.get_service(0), list_jobs).Times(0);
  ApiClient client(config, {.timeout = 1h});
  EXPECT_THAT([&] { client.list_jobs(); }, ThrowsMessage<std::runtime_error>(HasSubstr("certificate")));
}

TEST(FailoverTest, HeartbeatsLetARequestOutlastTheSilenceTimeout) {
  constexpr auto kSilenceTimeout = 3s;
  MockCluster cluster(1);
  EXPECT_CALL(cluster.get_service(0), list_jobs).WillOnce([&] {
    std::this_thread::sleep_for(kSilenceTimeout + 1500ms);
    return json::array();
  });
  HttpConnection connection(cluster.get_config(), cluster.get_config().endpoints[0]);
  const ApiResponse response = connection.send_request({"GET", "/v1/jobs"}, kSilenceTimeout, {});
  EXPECT_EQ(view_as_text(response.body), "[]");
  EXPECT_GE(response.longest_silence, kHeartbeatInterval / 2);
}

}  // namespace
}  // namespace dfamin
