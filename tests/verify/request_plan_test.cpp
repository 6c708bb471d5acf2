#include "verify/request_plan.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/memory_store.h"
#include "collective/in_process.h"

namespace dfamin::verify {
namespace {

constexpr StateId kStateCount = 100'000;
constexpr Rank kRankCount = 3;

struct Request {
  LocalIndex index;
  std::uint32_t value;
};

void check_random_plan(const Shard& shard, std::size_t list_size) {
  std::mt19937 random(shard.rank);
  std::vector<StateId> states;
  std::vector<std::uint32_t> values;
  while (states.size() < list_size) {
    states.push_back(random() % kStateCount);
    values.push_back(random());
  }
  const RequestPlan plan = plan_input_requests(shard, states);
  const auto answer = [&](std::span<const Request> requests, Buffer<Request>& replies) {
    EXPECT_EQ(std::ranges::adjacent_find(requests, std::greater_equal{}, &Request::index), requests.end());
    for (const Request& request : requests)
      replies.push_back({LocalIndex(shard.get_state(request.index)), request.value});
  };
  Buffer<Request> replies;
  plan.fetch_values(shard, plan.make_requests<Request>(plan.find_minimums(values)), answer, replies);

  std::map<StateId, std::set<std::uint32_t>> values_by_state;
  for (std::size_t index = 0; index < list_size; ++index)
    values_by_state[states[index]].insert(values[index]);
  ASSERT_EQ(replies.size(), list_size);
  for (std::size_t index = 0; index < list_size; ++index) {
    ASSERT_EQ(replies[index].index, states[index]);
    ASSERT_EQ(replies[index].value, *values_by_state[states[index]].begin());
  }
}

TEST(RequestPlanTest, RequestsEachStateFromItsOwnerWithItsMinimumValue) {
  const Placement placement({kStateCount, 1, 0}, kRankCount);
  MemoryStore store;
  run_in_process(kRankCount, [&](Communicator& communicator) {
    for (const std::size_t list_size : {0, 1, 300, 50'000})
      check_random_plan(Shard(communicator, store, placement), list_size);
  });
}

}  // namespace
}  // namespace dfamin::verify
