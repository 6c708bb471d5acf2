// One suite for the in-process and the network communicator.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <atomic>

#include "collective/collectives.h"
#include "collective/in_process.h"
#include "tests/collective/workload.h"
#include "tests/support/test_groups.h"

namespace dfamin {
namespace {

struct Topology {
  std::string name;
  std::vector<Rank> rank_counts;  ///< By node.
  RoutingOptions routing;
  bool is_in_process = false;
};

void PrintTo(const Topology& topology, std::ostream* output) { *output << topology.name; }

class CommunicatorTest : public testing::TestWithParam<Topology> {
 protected:
  static void run_ranks(const RankFunction& run_rank) {
    const Topology& topology = GetParam();
    if (topology.is_in_process) return run_in_process(topology.rank_counts[0], run_rank);
    // Descending node IDs differ from the member indexes.
    std::vector<GroupMember> members;
    NodeId node = topology.rank_counts.size();
    for (const Rank rank_count : topology.rank_counts) members.push_back({--node, rank_count});
    TestGroups(members.size()).run_group(/*epoch=*/1, members, topology.routing, run_rank);
  }
};

TEST_P(CommunicatorTest, DeliversMixedOperations) {
  run_ranks([](Communicator& communicator) {
    for (std::uint64_t seed = 0; seed < 40; ++seed) check_any_operation(communicator, seed, seed % 5 * 100);
  });
}

TEST_P(CommunicatorTest, DeliversLargeMessages) {
  run_ranks([](Communicator& communicator) {
    const std::size_t size_per_rank = (8 << 20) / communicator.get_rank_count();
    for (std::uint64_t seed = 0; seed < 4; ++seed) {
      check_exchange(communicator, seed, size_per_rank / communicator.get_rank_count(),
                     /*is_sparse=*/seed == 3);
      check_gather(communicator, seed, size_per_rank);
      check_broadcast(communicator, seed, size_per_rank);
    }
  });
}

TEST_P(CommunicatorTest, DeliversLongRunsOfGathersAndBroadcasts) {
  run_ranks([](Communicator& communicator) {
    for (std::uint64_t seed = 0; seed < 40; ++seed) check_gather(communicator, seed, 400);
    for (std::uint64_t seed = 0; seed < 40; ++seed) check_broadcast(communicator, seed, 400);
    EXPECT_EQ(all_reduce_value<Rank>(communicator, 1), communicator.get_rank_count());
  });
}

TEST_P(CommunicatorTest, HasSharedMemoryOnlyWithinOneNode) {
  run_ranks([](Communicator& communicator) {
    EXPECT_EQ(communicator.has_shared_memory(), GetParam().rank_counts.size() == 1);
  });
}

TEST_P(CommunicatorTest, ExchangeIsBarrier) {
  std::atomic<Rank> arrival_count = 0;
  run_ranks([&](Communicator& communicator) {
    Outbox<std::uint32_t> outbox(communicator.get_rank_count());
    for (Rank round = 1; round <= 10; ++round) {
      ++arrival_count;
      exchange_records(communicator, outbox, {.is_sparse = round % 2 == 0});
      EXPECT_GE(arrival_count, round * communicator.get_rank_count());
    }
  });
}

std::vector<Topology> list_topologies() {
  const std::vector<Rank> seven_nodes = {2, 1, 3, 1, 1, 4, 2};
  return {
      {"InProcess1", {1}, {}, true},
      {"InProcess2", {2}, {}, true},
      {"InProcess7", {7}, {}, true},
      {"InProcess67", {67}, {}, true},
      {"Tcp1", {3}},
      {"Tcp2", {1, 1}},
      {"Tcp3", {1, 3, 2}},
      {"Tcp7", seven_nodes},
      {"Tcp7AllRouted",
       seven_nodes,
       {.radix = 2, .direct_threshold = SIZE_MAX, .scatter_threshold = SIZE_MAX}},
      {"Tcp7AllDirect", seven_nodes, {.radix = 3, .direct_threshold = 0, .scatter_threshold = 0}},
      {"Tcp7DeepTree", seven_nodes, {.fan_out = 1}},
      {"Tcp31", std::vector<Rank>(31, 1), {.direct_threshold = 250}},
  };
}

INSTANTIATE_TEST_SUITE_P(, CommunicatorTest, testing::ValuesIn(list_topologies()),
                         testing::PrintToStringParamName());

TEST(InProcessTest, RethrowsFirstExceptionAndAbortsOtherRanks) {
  const auto run_rank = [](Communicator& communicator) {
    check_exchange(communicator, 1, 100, /*is_sparse=*/false);
    if (communicator.get_rank() == 2) throw InvalidInputError("rank 2 failed");
    EXPECT_THROW(communicator.gather_bytes({}), AbortedError);
    communicator.broadcast_bytes({});
    ADD_FAILURE() << "broadcast returned after an abort";
  };
  EXPECT_THROW(run_in_process(5, run_rank), InvalidInputError);
}

TEST(InProcessTest, KeepsSharedMemoryAliveWhenVisitorThrows) {
  constexpr Rank kRankCount = 5;
  std::atomic<Rank> reader_count = 0;
  const auto run_rank = [&](Communicator& communicator) {
    const Bytes own_memory(100, static_cast<std::byte>(communicator.get_rank()));
    const auto read_memory = [&](std::span<const ByteSpan> memory) {
      if (communicator.get_rank() == 2) throw InvalidInputError("rank 2 failed");
      for (Rank rank = 0; rank < kRankCount; ++rank) {
        EXPECT_EQ(Bytes(memory[rank]), Bytes(100, static_cast<std::byte>(rank)));
      }
      ++reader_count;
    };
    const absl::Cleanup check_readers = [&] { EXPECT_EQ(reader_count, kRankCount - 1); };
    communicator.visit_shared_memory(own_memory, read_memory);
  };
  EXPECT_THROW(run_in_process(kRankCount, run_rank), InvalidInputError);
}

TEST(InProcessTest, RejectsWrongMessageCount) {
  const auto run_rank = [](Communicator& communicator) { communicator.exchange_bytes({}, 0, {}); };
  EXPECT_THROW(run_in_process(2, run_rank), std::invalid_argument);
}

}  // namespace
}  // namespace dfamin
