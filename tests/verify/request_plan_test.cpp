#include "verify/request_plan.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/memory_store.h"
#include "comm/in_process.h"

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
  const Outbox<Request> outbox = attach_minimum_values<Request>(plan, values);
  std::vector<std::pair<Rank, Request>> requests;
  for (Rank rank = 0; rank < kRankCount; ++rank) {
    for (const Request& request : outbox[rank]) requests.emplace_back(rank, request);
    EXPECT_EQ(std::ranges::adjacent_find(plan.requests[rank], std::greater_equal{}),
              plan.requests[rank].end());
  }
  std::map<std::uint32_t, std::vector<std::uint32_t>> values_by_request;
  for (std::size_t index = 0; index < list_size; ++index) {
    const StateLocation expected = shard.placement.locate_state(states[index]);
    const auto& actual = requests.at(plan.reply_indexes[index]);
    ASSERT_EQ(std::pair(actual.first, actual.second.index), std::pair(expected.rank, expected.index));
    values_by_request[plan.reply_indexes[index]].push_back(values[index]);
  }
  for (std::uint32_t index = 0; index < requests.size(); ++index)
    ASSERT_EQ(requests[index].second.value, std::ranges::min(values_by_request.at(index)));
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
