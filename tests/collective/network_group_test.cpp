#include <gmock/gmock.h>

#include <thread>

#include "collective/collectives.h"
#include "collective/reliable_sender.h"
#include "collective/routed_operation.h"
#include "net/frame.h"
#include "tests/collective/workload.h"
#include "tests/support/test_groups.h"
#include "tests/support/wait_until.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr EpochId kEpoch = 7;

class NetworkGroupTest : public testing::Test {
 protected:
  std::unique_ptr<NetworkGroup> create_group(NodeId node) {
    return network.get_registry(node).create_group(kEpoch, members);
  }

  /// Runs one exchange on the ranks of `group`. The result is the reason of an abort, or empty.
  static std::future<std::string> start_exchange(NetworkGroup& group) {
    return std::async(std::launch::async, [&group] {
      std::vector<std::string> reasons(group.get_local_rank_count());
      run_concurrently(reasons.size(), [&](Rank index) {
        try {
          check_exchange(group.get_communicator(index), /*seed=*/1, 500, false);
        } catch (const AbortedError& error) {
          reasons[index] = error.what();
        }
      });
      EXPECT_THAT(reasons, testing::Each(reasons[0]));
      return reasons[0];
    });
  }

  TestGroups network{3};
  const std::vector<GroupMember> members = {{2, 2}, {0, 1}, {1, 2}};
};

TEST_F(NetworkGroupTest, ReportsLateNodeAndBuffersItsMessages) {
  const auto first_group = create_group(0);
  const auto second_group = create_group(1);
  auto first_result = start_exchange(*first_group);
  auto second_result = start_exchange(*second_group);
  EXPECT_TRUE(
      wait_until([&] { return first_group->get_progress().awaited_nodes == std::vector<NodeId>{2}; }));
  EXPECT_GT(first_group->get_progress().current_wait_time.count(), 0);

  const auto late_group = create_group(2);
  EXPECT_EQ(late_group->get_progress().operation_count, 0);
  EXPECT_EQ(start_exchange(*late_group).get(), "");
  EXPECT_EQ(first_result.get(), "");
  EXPECT_EQ(second_result.get(), "");

  const GroupProgress progress = first_group->get_progress();
  EXPECT_EQ(progress.operation_count, 1);
  EXPECT_GT(progress.bytes_sent, 0);
  EXPECT_GT(progress.total_wait_time.count(), 0);
  EXPECT_THAT(progress.awaited_nodes, IsEmpty());
}

TEST_F(NetworkGroupTest, ExchangesWithinANodeWithoutTheOthers) {
  const auto group = create_group(1);
  run_local_ranks(*group, [](Communicator& communicator) {
    ASSERT_THAT(communicator.get_node_ranks(), testing::FieldsAre(3, 2));
    const Rank self = communicator.get_rank();
    const Rank peer = self == 3 ? 4 : 3;
    std::vector<Bytes> messages(communicator.get_rank_count());
    messages[peer] = {static_cast<std::byte>(self)};
    EXPECT_THAT(communicator.exchange_bytes(messages, 0, {.is_node_local = true}).messages[peer],
                ElementsAre(static_cast<std::byte>(peer)));
  });
  EXPECT_EQ(group->get_progress().operation_count, 0);
}

TEST_F(NetworkGroupTest, MeasuresTheNetworkWhileItExchanges) {
  std::vector<std::unique_ptr<NetworkGroup>> groups;
  for (NodeId node = 0; node < 3; ++node) groups.push_back(create_group(node));
  run_concurrently(groups.size(), [&](Rank node) {
    run_local_ranks(*groups[node], [](Communicator& communicator) {
      for (std::uint64_t seed = 0; seed < 100; ++seed) check_exchange(communicator, seed, 100, false);
      communicator.exchange_bytes(std::vector(5, Bytes(1 << 20, std::byte{1})), 0, {});
    });
  });
  EXPECT_TRUE(wait_until([&] {
    const NetworkEstimate measured = groups[2]->get_progress().network;
    return measured.round_trip_seconds != NetworkEstimate().round_trip_seconds &&
           measured.bytes_per_second != NetworkEstimate().bytes_per_second;
  }));
}

TEST_F(NetworkGroupTest, ReportsMessagesThatWaitForEarlierStep) {
  const auto group = network.get_registry(2).create_group(kEpoch, members, {.radix = 2});
  auto result = start_exchange(*group);
  EXPECT_TRUE(wait_until([&] { return group->get_progress().operation_count == 1; }));
  EXPECT_THAT(group->get_progress().awaited_nodes, ElementsAre(1));
  EXPECT_THAT(group->get_progress().unsent_nodes, ElementsAre(1));
  group->abort("test ended");
}

TEST_F(NetworkGroupTest, AbortWakesBlockedRanksAndFailsLaterOperations) {
  const auto group = create_group(1);
  auto result = start_exchange(*group);
  EXPECT_TRUE(wait_until([&] { return !group->get_progress().awaited_nodes.empty(); }));
  group->abort("node 2 was excluded");
  EXPECT_EQ(result.get(), "node 2 was excluded");
  EXPECT_EQ(start_exchange(*group).get(), "node 2 was excluded");
}

TEST_F(NetworkGroupTest, MessagesOfAbortedEpochDoNotReachNextEpoch) {
  {
    const auto group = create_group(0);
    auto result = start_exchange(*group);
    EXPECT_TRUE(wait_until([&] { return group->get_progress().bytes_sent > 0; }));
    group->abort("epoch ended");
  }
  network.run_group(kEpoch + 1, members, {},
                    [](Communicator& communicator) { check_exchange(communicator, /*seed=*/2, 500, false); });
}

TEST_F(NetworkGroupTest, RejectsUsedEpochsAndInvalidMembers) {
  create_group(0);
  EXPECT_THROW(create_group(0), AbortedError);
  GroupRegistry& registry = network.get_registry(2);
  EXPECT_THROW(registry.create_group(kEpoch, {{0, 1}, {1, 1}}), std::invalid_argument);
  EXPECT_THROW(registry.create_group(kEpoch, {{2, 1}, {2, 1}}), std::invalid_argument);
  EXPECT_THROW(registry.create_group(kEpoch, {{2, 1}, {1, 0}}), std::invalid_argument);
}

TEST_F(NetworkGroupTest, MalformedMessageAbortsGroupAndNamesSender) {
  const auto group = create_group(0);
  ByteWriter message;
  message.write_value(MessageHeader{.epoch = kEpoch});
  message.write_value<std::uint8_t>(100);
  network.get_transport(1).send_shared_message(0, Lane::kCollective, kCollectiveMethod,
                                               make_shared_message(message.take_bytes()));
  EXPECT_THAT(start_exchange(*group).get(), HasSubstr("invalid message from node 1"));
}

TEST_F(NetworkGroupTest, RunsGroupsConcurrently) {
  run_concurrently(3, [&](EpochId epoch) {
    network.run_group(epoch, members, {}, [&](Communicator& communicator) {
      for (std::uint64_t seed = 0; seed < 30; ++seed)
        check_any_operation(communicator, 100 * epoch + seed, 500);
    });
  });
}

TEST_F(NetworkGroupTest, CompressesRecords) {
  constexpr std::size_t kRecordCount = 100'000;
  const auto progress = network.run_group(kEpoch, members, {}, [](Communicator& communicator) {
    const Buffer<std::uint32_t> records(kRecordCount, 5);
    Outbox<std::uint32_t> outbox(communicator.get_rank_count(), records);
    EXPECT_THAT(exchange_records(communicator, outbox).messages, testing::Each(records));
  });
  EXPECT_LT(progress[0].bytes_sent, kRecordCount);
}

TEST(ConnectionLossTest, NoMessageIsLostOrDuplicated) {
  constexpr NodeId kNodeCount = 5;
  TestGroups network(kNodeCount);
  const auto run_rank = [&](Communicator& communicator) {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
      check_any_operation(communicator, seed, seed % 3 == 0 ? 300'000 : 300);
      // The other nodes' messages of this operation and the next are in flight.
      if (seed % 7 != 0 || seed % kNodeCount != communicator.get_rank()) continue;
      for (NodeId peer = 0; peer < kNodeCount; ++peer)
        network.get_transport(communicator.get_rank()).disconnect_peer(peer);
    }
  };
  network.run_group(kEpoch, {{0}, {1}, {2}, {3}, {4}}, {.radix = 2}, run_rank);
}

}  // namespace
}  // namespace dfamin
