#include "shard/distributed_array.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/memory_store.h"
#include "collective/in_process.h"

namespace dfamin {
namespace {

constexpr StateId kStateCount = 100'000;
constexpr std::array<std::size_t, 4> kListSizes{0, 1, 300, 50'000};

Buffer<StateId> draw_values(std::uint32_t seed, std::size_t count) {
  std::mt19937 random(seed);
  Buffer<StateId> values(count);
  std::ranges::generate(values, [&] { return random() % kStateCount; });
  return values;
}

/// Runs `check` on each rank with an array whose elements are their states, in shared memory and with
/// messages.
void check_all_profiles(const std::function<void(const Shard&, const DistributedArray<StateId>&)>& check) {
  MemoryStore store;
  for (const Rank rank_count : {1, 3}) {
    const Placement placement({kStateCount, 1, 0}, rank_count);
    for (const bool shares_memory : {false, true}) {
      run_in_process(rank_count, [&](Communicator& communicator) {
        const Shard shard(communicator, store, placement, {.shares_memory = shares_memory});
        const DistributedArray<StateId> array(shard);
        for (const Chunk& chunk : shard.chunks)
          std::iota(array.select_range(chunk).begin(), array.select_range(chunk).end(), chunk.first_state);
        array.synchronize_ranks();
        check(shard, array);
      });
    }
  }
}

TEST(DistributedArrayTest, ReadsElementsOfAnyRank) {
  check_all_profiles([](const Shard& shard, const DistributedArray<StateId>& array) {
    for (const std::size_t list_size : kListSizes) {
      const Buffer<StateId> states = draw_values(shard.rank, list_size);
      for (const CallMode mode : {CallMode::kCollective, CallMode::kOneSided}) {
        Buffer<StateId> values = states;
        array.read_values(values, values, mode);
        EXPECT_EQ(values, states);
      }
    }
    exchange_summaries(shard.communicator, {});
  });
}

TEST(DistributedArrayTest, KeepsLowestBoundOfAllRanks) {
  constexpr std::size_t kListSize = 50'000;
  check_all_profiles([](const Shard& shard, const DistributedArray<StateId>& array) {
    std::vector<StateId> expected(kStateCount);
    std::iota(expected.begin(), expected.end(), 0);
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      const Buffer<StateId> states = draw_values(rank, kListSize);
      const Buffer<StateId> bounds = draw_values(100 + rank, kListSize);
      if (rank == shard.rank) array.lower_values(states, bounds);
      for (std::size_t index = 0; index < kListSize; ++index)
        expected[states[index]] = std::min(expected[states[index]], bounds[index]);
    }
    array.synchronize_ranks();
    for (const Chunk& chunk : shard.chunks) {
      EXPECT_TRUE(std::ranges::equal(array.select_range(chunk),
                                     std::span(expected).subspan(chunk.first_state, chunk.state_count)));
    }
  });
}

}  // namespace
}  // namespace dfamin
