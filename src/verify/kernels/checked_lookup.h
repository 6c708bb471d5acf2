// Lookups that trust neither LookupPlan, the placement nor the messages, which the refinement uses too.
#pragma once

#include "shard/distributed_array.h"
#include "verify/failure_propagation.h"
#include "verify/kernels/keyed_hash.h"

namespace dfamin::verify {

/// The distinct states of a list, with the minimum of the arguments of each.
struct CheckedPlan {
  LookupPlan plan;
  Buffer<std::uint32_t> arguments;  ///< By request.
};

/// Evaluates `kAnswer(element, argument)` where the element of a state is. If `kAnswer` modifies an element,
/// that must be atomic and idempotent. Its lifetime has the requirements of RankService::call_ranks, and no
/// function is collective.
template <typename Value, typename Layout, auto kAnswer>
class CheckedLookup {
 public:
  using Reply = std::invoke_result_t<decltype(kAnswer), Value&, std::uint32_t>;

  /// `values` is like DistributedArray::get_memory, and `ranges` are the states of this rank.
  CheckedLookup(const Shard& shard, const Layout& layout, std::span<const Chunk> ranges,
                std::span<Value> values)
      : shard_(shard),
        layout_(layout),
        ranges_(ranges),
        values_(values),
        service_(shard.communicator, std::bind_front(&CheckedLookup::answer_queries, this)) {}

  /// Empty `arguments` stand for zeros.
  CheckedPlan plan_lookup(std::span<const StateId> states, std::span<const std::uint32_t> arguments) const {
    LookupPlan plan(shard_.rank_count, states, [this](StateId state) { return layout_.locate_state(state); });
    const std::span<const StateId> keys = plan.get_requested_keys();
    const std::span<const std::uint32_t> requests = plan.get_request_indexes();
    Buffer<std::uint32_t> minimums(keys.size(), arguments.empty() ? 0 : UINT32_MAX);
    for (std::size_t index = 0; index < states.size(); ++index) {
      const std::uint32_t request = requests[index];
      if (request >= keys.size() || keys[request] != states[index])
        fail_check("a lookup has no request for state {}", states[index]);
      if (!arguments.empty()) minimums[request] = std::min(minimums[request], arguments[index]);
    }
    return {std::move(plan), std::move(minimums)};
  }

  /// Returns the reply to each request. Requires that the ranks do not share arrays.
  Buffer<Reply> fetch_replies(const CheckedPlan& checked) const {
    auto [replies, checksum] =
        service_.fetch_replies(checked.plan, [&](StateId index, std::uint32_t request) {
          return Query{index, checked.arguments[request]};
        });
    const std::span<const StateId> keys = checked.plan.get_requested_keys();
    for (std::size_t request = 0; request < keys.size(); ++request)
      checksum -= hash_reply(keys[request], checked.arguments[request], replies[request]);
    if (checksum != 0) fail_check("a lookup returned other values than the owners of its states sent");
    return std::move(replies);
  }

  /// Returns a function `gather(first, count, replies)`, which sets `replies` to the answers for `count` of
  /// `states` and `arguments` from `first` on. A repeated state may get one answer, with the minimum of its
  /// arguments. The function refers to both spans.
  auto query_states(std::span<const StateId> states, std::span<const std::uint32_t> arguments = {}) const {
    std::optional<CheckedPlan> checked;
    if (!shares_arrays(shard_)) checked = plan_lookup(states, arguments);
    Buffer<Reply> fetched = checked ? fetch_replies(*checked) : Buffer<Reply>();
    return [=, values = values_.data(), checked = std::move(checked), fetched = std::move(fetched)](
               std::size_t first, std::size_t count, Buffer<Reply>& replies) {
      replies.resize(count);
      if (checked) {
        return gather_replies(fetched.data(), checked->plan.get_request_indexes().subspan(first, count),
                              replies.data(),
                              [](const Reply& reply, std::size_t /*index*/) { return reply; });
      }
      gather_replies(values, states.subspan(first, count), replies.data(),
                     [=](Value& value, std::size_t index) {
                       return kAnswer(value, arguments.empty() ? 0 : arguments[first + index]);
                     });
    };
  }

 private:
  struct Query {
    StateId index;  ///< In `values_`.
    std::uint32_t argument;
  };

  static constexpr std::size_t kDistance = 3 * kPrefetchDistance;

  static std::uint64_t hash_reply(StateId state, std::uint32_t argument, const Reply& reply) {
    return XXH3_64bits_withSeed(&reply, sizeof reply, mix_bits(join_words(argument, state)));
  }

  static void gather_replies(auto* values, std::span<const StateId> indexes, Reply* replies, auto get_reply) {
    for (std::size_t index = 0; index < indexes.size(); ++index) {
      if (index + kDistance < indexes.size()) prefetch_to_l2(&values[indexes[index + kDistance]]);
      replies[index] = get_reply(values[indexes[index]], index);
    }
  }

  LookupReplies<Reply> answer_queries(std::span<const Query> queries) const {
    Buffer<Reply> replies(queries.size());
    std::uint64_t checksum = 0;
    auto range = ranges_.begin();
    for (std::size_t query = 0; query < queries.size(); ++query) {
      if (query + kDistance < queries.size())
        prefetch_to_l2(values_.data() + queries[query + kDistance].index);
      const auto [index, argument] = queries[query];
      while (range != ranges_.end() && index - range->first_index >= range->state_count) ++range;
      if (range == ranges_.end())
        throw CorruptDataError(fmt::format("a lookup has the invalid or descending index {}", index));
      const Reply reply = replies[query] = kAnswer(values_[index], argument);
      checksum += hash_reply(range->first_state + (index - range->first_index), argument, reply);
    }
    return {std::move(replies), checksum};
  }

  const Shard& shard_;
  const Layout& layout_;
  std::span<const Chunk> ranges_;
  std::span<Value> values_;
  LookupService<Query, Reply> service_;
};

}  // namespace dfamin::verify
