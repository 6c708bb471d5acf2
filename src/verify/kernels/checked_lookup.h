// Lookups that trust neither LookupPlan, the placement nor the messages, which the refinement uses too.
#pragma once

#include "shard/distributed_array.h"
#include "verify/failure_propagation.h"
#include "verify/kernels/keyed_hash.h"
#include "verify/progress.h"

namespace dfamin::verify {

/// Collective: three exchanges. Returns `answer(element, argument)` for each request of `plan`. `ranges` are
/// the states of this rank's elements of `array`.
template <typename Array, typename Answer>
auto fetch_checked_replies(const Shard& shard, const Array& array, std::span<const Chunk> ranges,
                           const LookupPlan& plan, std::span<const std::uint32_t> arguments, Answer answer) {
  using Reply = decltype(answer(array.get_memory()[0], 0));
  struct Query {
    StateId index;
    std::uint32_t argument;
  };
  const auto hash_reply = [](StateId state, std::uint32_t argument, const Reply& reply) {
    return XXH3_64bits_withSeed(&reply, sizeof reply, mix_bits(join_words(argument, state)));
  };
  Outbox<Query> queries = plan.make_messages([&](StateId index, std::uint32_t request) {
    return Query{index, arguments[request]};
  });
  queries = exchange_records(shard.communicator, queries).messages;

  std::uint64_t balance = 0;
  Outbox<Reply> replies(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    auto range = ranges.begin();
    for (const auto [index, argument] : std::exchange(queries[rank], {})) {
      while (range != ranges.end() && index - range->first_index >= range->state_count) ++range;
      if (range == ranges.end()) fail_check("a lookup has the invalid or descending index {}", index);
      replies[rank].push_back(answer(array.get_memory()[index], argument));
      balance +=
          hash_reply(range->first_state + (index - range->first_index), argument, replies[rank].back());
    }
  }
  Buffer<Reply> merged = plan.merge_replies(exchange_records(shard.communicator, replies).messages);
  for (std::size_t request = 0; request < merged.size(); ++request)
    balance -= hash_reply(plan.get_requested_keys()[request], arguments[request], merged[request]);
  if (sum_over_ranks(shard.communicator, std::array{balance})[0] != 0)
    fail_check("a lookup returned other values than the owners of its states sent");
  return merged;
}

/// Checks that `plan` requests `states`. Returns the minimum of their `arguments`, if any, for each request.
inline Buffer<std::uint32_t> check_plan(const LookupPlan& plan, std::span<const StateId> states,
                                        std::span<const std::uint32_t> arguments) {
  const std::span<const StateId> keys = plan.get_requested_keys();
  Buffer<std::uint32_t> minimums(keys.size(), arguments.empty() ? 0 : UINT32_MAX);
  for (std::size_t index = 0; index < states.size(); ++index) {
    const std::uint32_t request = plan.get_request_indexes()[index];
    if (request >= keys.size() || keys[request] != states[index])
      fail_check("a lookup has no request for state {}", states[index]);
    if (!arguments.empty()) minimums[request] = std::min(minimums[request], arguments[index]);
  }
  return minimums;
}

/// Collective like the operations of DistributedArray. Sets `replies[i]` to `answer(element, arguments[i])`
/// for the element of `states[i]`. A repeated state may get one call, with the minimum of its arguments.
/// Empty `arguments` stand for zeros.
template <typename Array, typename Answer, typename Reply>
void query_states(const Shard& shard, const Array& array, std::span<const Chunk> ranges,
                  std::span<const StateId> states, std::span<const std::uint32_t> arguments, Answer answer,
                  Buffer<Reply>& replies) {
  replies.resize(states.size());
  const auto gather_replies = [output = replies.data()](auto* values, std::span<const StateId> indexes,
                                                        auto get_reply) {
    constexpr std::size_t kDistance = 3 * kPrefetchDistance;
    for (std::size_t index = 0; index < indexes.size(); ++index) {
      if (index + kDistance < indexes.size()) prefetch_to_l2(&values[indexes[index + kDistance]]);
      output[index] = get_reply(values[indexes[index]], index);
    }
  };
  if (array.is_shared()) {
    return gather_replies(array.get_memory().data(), states, [=](auto& value, std::size_t index) {
      return answer(value, arguments.empty() ? 0 : arguments[index]);
    });
  }
  const LookupPlan plan = array.plan_lookup(states);
  const Buffer<Reply> merged =
      fetch_checked_replies(shard, array, ranges, plan, check_plan(plan, states, arguments), answer);
  gather_replies(merged.data(), plan.get_request_indexes(), [](Reply reply, std::size_t) { return reply; });
}

}  // namespace dfamin::verify
