// Lookups that trust neither LookupPlan, the placement nor the messages, which the refinement uses too.
#pragma once

#include "shard/distributed_array.h"
#include "verify/failure_propagation.h"
#include "verify/kernels/keyed_hash.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// States that several lookups with the same layout request. The first of those plans for all.
struct StateList {
  std::span<const StateId> states;
  mutable std::shared_ptr<const LookupPlan> plan;
};

/// The argument of a state whose reply is not needed.
inline constexpr std::uint32_t kUnselected = std::numeric_limits<std::uint32_t>::max();

/// Like LookupPlan::find_minimums, which the refinement uses. Empty `arguments` stand for zeros.
template <typename Argument = std::uint32_t>
Buffer<Argument> find_request_arguments(const LookupPlan& plan,
                                        std::span<const std::type_identity_t<Argument>> arguments) {
  Buffer<Argument> minimums(plan.get_requested_keys().size(),
                            arguments.empty() ? 0 : std::numeric_limits<Argument>::max());
  const std::uint32_t* request = plan.get_request_indexes().data();
  for (const Argument argument : arguments) {
    Argument& minimum = minimums[*request++];
    minimum = std::min(minimum, argument);
  }
  return minimums;
}

/// Evaluates `kAnswer(element, argument)` where the element of a state is. If `kAnswer` modifies an element,
/// that must be atomic and idempotent. Its lifetime has the requirements of RankService::call_ranks, and no
/// function is collective.
template <typename Value, typename Layout, auto kAnswer, typename Argument = std::uint32_t>
class CheckedLookup {
 public:
  using Reply = std::invoke_result_t<decltype(kAnswer), Value&, Argument>;

  /// `values` is like DistributedArray::get_memory, and `ranges` are the states of this rank.
  CheckedLookup(const Shard& shard, const Layout& layout, std::span<const Chunk> ranges,
                std::span<Value> values)
      : shard_(shard),
        layout_(layout),
        ranges_(ranges),
        values_(values),
        service_(shard.communicator, std::bind_front(&CheckedLookup::answer_queries, this)) {}

  LookupPlan plan_lookup(std::span<const StateId> states) const {
    LookupPlan plan(shard_.rank_count, states, [this](StateId state) { return layout_.locate_state(state); });
    const std::span<const StateId> keys = plan.get_requested_keys();
    const std::span<const std::uint32_t> requests = plan.get_request_indexes();
    for (std::size_t index = 0; index < states.size(); ++index) {
      if (requests[index] >= keys.size() || keys[requests[index]] != states[index])
        fail_check("a lookup has no request for state {}", states[index]);
    }
    return plan;
  }

  const LookupPlan& get_plan(const StateList& list) const {
    if (!list.plan) list.plan = std::make_shared<LookupPlan>(plan_lookup(list.states));
    return *list.plan;
  }

  /// `arguments` and the result are by request. Requires that the ranks do not share arrays.
  Buffer<Reply> fetch_replies(const LookupPlan& plan, std::span<const Argument> arguments) const {
    auto [replies, checksum] = service_.fetch_replies(plan, [&](LocalIndex index, std::uint32_t request) {
      return Query{index, arguments[request]};
    });
    const std::span<const StateId> keys = plan.get_requested_keys();
    for (std::size_t request = 0; request < keys.size(); ++request)
      checksum -= hash_reply(keys[request], arguments[request], replies[request]);
    if (checksum != 0) fail_check("a lookup returned other values than the owners of its states sent");
    return std::move(replies);
  }

  /// Like fetch_replies, but a request with the argument kUnselected is not sent, and its reply is zero.
  Buffer<Reply> fetch_selected_replies(const LookupPlan& plan, std::span<const Argument> arguments) const {
    const std::size_t selected_count = arguments.size() - std::ranges::count(arguments, kUnselected);
    if (selected_count == arguments.size()) return fetch_replies(plan, arguments);
    // The selection is unpredictable, so the loop writes each request, and may overwrite it.
    Buffer<std::uint32_t> requests(selected_count + 1);
    for (std::uint32_t request = 0, count = 0; request < arguments.size(); ++request) {
      requests[count] = request;
      count += static_cast<std::uint32_t>(arguments[request] != kUnselected);
    }
    const auto select_values = [&]<typename Element>(std::span<const Element> values) {
      Buffer<Element> selected(selected_count);
      for (std::size_t index = 0; index < selected_count; ++index) selected[index] = values[requests[index]];
      return selected;
    };
    const LookupPlan selection = plan_lookup(select_values(plan.get_requested_keys()));
    const Buffer<Reply> fetched =
        fetch_replies(selection, find_request_arguments<Argument>(selection, select_values(arguments)));
    Buffer<Reply> replies(arguments.size(), Reply{});
    for (std::size_t index = 0; index < selected_count; ++index)
      replies[requests[index]] = fetched[selection.get_request_indexes()[index]];
    return replies;
  }

  /// Returns a function `gather(first, count, replies)`, which sets `replies` to the answers for `count` of
  /// the states and `arguments` from `first` on. A repeated state may get one answer, with the minimum of its
  /// arguments. With `omits_unselected`, the answer for kUnselected is arbitrary. The function refers to both
  /// spans.
  auto query_states(const StateList& list, std::span<const Argument> arguments = {},
                    bool omits_unselected = false) const {
    Buffer<Reply> fetched;
    if (!shares_arrays(shard_)) {
      const LookupPlan& plan = get_plan(list);
      const Buffer<Argument> minimums = find_request_arguments<Argument>(plan, arguments);
      fetched = omits_unselected ? fetch_selected_replies(plan, minimums) : fetch_replies(plan, minimums);
    }
    return [=, values = values_.data(), fetched = std::move(fetched)](std::size_t first, std::size_t count,
                                                                      Buffer<Reply>& replies) {
      replies.resize(count);
      if (list.plan) {
        return gather_replies(fetched.data(), list.plan->get_request_indexes().subspan(first, count),
                              replies.data(),
                              [](const Reply& reply, std::size_t /*index*/) { return reply; });
      }
      gather_replies(values, list.states.subspan(first, count), replies.data(),
                     [=](Value& value, std::size_t index) {
                       return kAnswer(value, arguments.empty() ? 0 : arguments[first + index]);
                     });
    };
  }

  auto query_states(std::span<const StateId> states) const { return query_states(StateList{states}); }

 private:
  struct Query {
    std::uint32_t index;  ///< In `values_`.
    std::conditional_t<sizeof(Argument) == sizeof(PackedId), PackedId, Argument> argument;
  };

  static constexpr std::size_t kDistance = 3 * kPrefetchDistance;

  static std::uint64_t hash_reply(StateId state, Argument argument, const Reply& reply) {
    return XXH3_64bits_withSeed(&reply, sizeof reply, mix_bits(fold_pair(argument, state)));
  }

  static void gather_replies(auto* values, auto indexes, Reply* replies, auto get_reply) {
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
