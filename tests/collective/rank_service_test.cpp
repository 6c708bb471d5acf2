#include "collective/rank_service.h"

#include <gmock/gmock.h>

#include "collective/call_bundler.h"
#include "collective/in_process.h"
#include "tests/support/test_groups.h"
#include "tests/support/wait_until.h"

namespace dfamin {
namespace {

constexpr EpochId kEpoch = 7;
constexpr std::byte kInvalidRequest{255};

/// Each rank calls all ranks but its successor.
void check_calls(Communicator& communicator) {
  const Rank rank_count = communicator.get_rank_count();
  const auto self = static_cast<std::byte>(communicator.get_rank());
  const Rank successor = (communicator.get_rank() + 1) % rank_count;
  const RankService service(communicator, [=](ByteSpan request) {
    if (request[0] == kInvalidRequest) throw CorruptDataError("the request is invalid");
    return Bytes{request[0], self};
  });
  exchange_summaries(communicator, {});

  std::vector<Bytes> requests(rank_count, Bytes{self});
  requests[successor].clear();
  const std::vector<Bytes> replies = service.call_ranks(requests);
  for (Rank rank = 0; rank < rank_count; ++rank)
    EXPECT_EQ(replies[rank], (rank == successor ? Bytes() : Bytes{self, static_cast<std::byte>(rank)}));
  EXPECT_THROW(service.try_call_rank(successor, {kInvalidRequest}), CorruptDataError);

  if (communicator.get_rank() == 0) {
    const RankService lone_service(communicator, [](ByteSpan request) { return Bytes(request); });
    EXPECT_EQ(lone_service.try_call_rank(rank_count - 1, {self}), std::nullopt);
  }
  exchange_summaries(communicator, {});
}

TEST(RankServiceTest, AnswersInOneProcess) { run_in_process(4, check_calls); }

TEST(RankServiceTest, AnswersAcrossNodes) {
  TestGroups(3).run_group(kEpoch, {{2, 2}, {0, 1}, {1, 2}}, {}, check_calls);
}

TEST(RankServiceTest, RepeatsCallAfterLostConnection) {
  TestGroups network(2);
  std::atomic<int> call_count = 0;
  network.run_group(kEpoch, {{0, 1}, {1, 1}}, {}, [&](Communicator& communicator) {
    const RankService service(communicator, [&](ByteSpan request) {
      if (++call_count > 1) return Bytes(request);
      network.get_transport(0).disconnect_peer(1);
      throw UnavailableError("the reply must not overtake the disconnection");
    });
    exchange_summaries(communicator, {});
    if (communicator.get_rank() == 0) {
      EXPECT_EQ(service.try_call_rank(1, {std::byte{5}}), Bytes{std::byte{5}});
    }
    exchange_summaries(communicator, {});
  });
  EXPECT_GE(call_count, 2);
}

/// Only a complete bundle ends a wait.
constexpr RoutingOptions kUnlimitedCallDelay{.call_delay_per_node = std::chrono::hours(1)};

/// Runs `call_rank` on three announced ranks of node 0. The fourth rank has `handler`. Returns the bytes that
/// node 0 has sent for the calls.
std::uint64_t run_bundle(TestGroups& network, const CallHandler& handler,
                         const std::function<void(Rank, const RankService&)>& call_rank) {
  const auto callers = network.get_registry(0).create_group(kEpoch, {{0, 3}, {1, 1}}, kUnlimitedCallDelay);
  const auto owner = network.get_registry(1).create_group(kEpoch, {{0, 3}, {1, 1}}, kUnlimitedCallDelay);
  const RankService owner_service(owner->get_communicator(0), handler);
  std::array<CallAnnouncement, 3> announcements;
  for (CallAnnouncement& announcement : announcements)
    announcement = callers->get_communicator(0).announce_calls();
  run_local_ranks(*callers, [&](Communicator& communicator) {
    const CallAnnouncement announcement = std::move(announcements[communicator.get_rank()]);
    call_rank(communicator.get_rank(), RankService(communicator, handler));
  });
  return callers->get_progress().bytes_sent;
}

TEST(RankServiceTest, SendsAnnouncedCallsInOneMessage) {
  TestGroups network(2);
  const auto handler = [](ByteSpan request) {
    if (request[0] == kInvalidRequest) throw CorruptDataError("the request is invalid");
    return Bytes(request);
  };
  const std::uint64_t bytes_sent = run_bundle(network, handler, [](Rank rank, const RankService& service) {
    const Bytes request{static_cast<std::byte>(rank)};
    if (rank == 1) {
      EXPECT_THROW(service.try_call_rank(3, {kInvalidRequest}), CorruptDataError);
    } else {
      EXPECT_EQ(service.try_call_rank(3, request), request);
      // The end of the announcement of rank 1 completes this bundle.
      EXPECT_EQ(service.try_call_rank(3, request), request);
    }
  });
  // A call has its size, its service, the size of its request, and the request.
  EXPECT_EQ(bytes_sent, 2 * sizeof kEpoch + 5 * (sizeof(ServiceId) + 3));
}

TEST(RankServiceTest, RepeatsEachCallOfLostBundle) {
  TestGroups network(2);
  std::atomic<int> call_count = 0;
  const auto handler = [&](ByteSpan request) {
    if (++call_count != 2) return Bytes(request);
    network.get_transport(0).disconnect_peer(1);
    throw UnavailableError("the reply must not overtake the disconnection");
  };
  run_bundle(network, handler, [](Rank rank, const RankService& service) {
    const Bytes request{static_cast<std::byte>(rank)};
    EXPECT_EQ(service.try_call_rank(3, request), request);
  });
  EXPECT_GE(call_count, 5);
}

TEST(CallBundlerTest, EndsOnlyTheWaitsOfSimilarCallsAtTimeout) {
  CallBundler<int> bundler;
  for (int caller = 0; caller < 3; ++caller) bundler.add_caller();
  auto wide_bundle =
      std::async(std::launch::async, [&] { return bundler.join_bundle(1, std::chrono::hours(1)); });
  EXPECT_THAT(bundler.join_bundle(2, std::chrono::milliseconds(20)), testing::ElementsAre(2));
  bundler.abort();
  EXPECT_THAT(wide_bundle.get(), testing::ElementsAre(1));
}

TEST(RankServiceTest, ReportsSilentNodeUntilAborted) {
  TestGroups network(2);
  const auto group = network.get_registry(0).create_group(kEpoch, {{0, 1}, {1, 1}});
  const RankService service(group->get_communicator(0), [](ByteSpan request) { return Bytes(request); });
  auto reply = std::async(std::launch::async, [&] { return service.try_call_rank(1, {std::byte{1}}); });
  EXPECT_TRUE(wait_until([&] { return group->get_progress().awaited_nodes == std::vector<NodeId>{1}; }));
  group->abort("the test has ended");
  EXPECT_THROW(reply.get(), AbortedError);
}

}  // namespace
}  // namespace dfamin
