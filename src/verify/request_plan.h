#pragma once

#include "shard/lookup.h"
#include "verify/numbering.h"

namespace dfamin::verify {

/// The requests for a list of states. If they cross a network, each rank's requests are distinct and ascend,
/// which minimizes their encoded size and that of the replies. Otherwise only most repetitions are removed.
struct RequestPlan {
  Outbox<LocalIndex> requests;
  Buffer<StateId> requested_states;     ///< The states in the concatenation of `requests`.
  Buffer<std::uint32_t> reply_indexes;  ///< For each state of the list, its index in `requested_states`.
};

RequestPlan plan_input_requests(const Shard& shard, std::span<const StateId> input_states);
RequestPlan plan_output_requests(const Shard& shard, const Numbering& numbering,
                                 std::span<const StateId> output_states);

/// `values` has an element for each state of the planned list. Returns `Request{index, value}` for each
/// request of `plan`, with the minimum of the values of its state.
template <typename Request>
Outbox<Request> attach_minimum_values(const RequestPlan& plan, std::span<const std::uint32_t> values) {
  Buffer<std::uint32_t> minimums(plan.requested_states.size(), std::numeric_limits<std::uint32_t>::max());
  for (std::size_t index = 0; index < values.size(); ++index) {
    std::uint32_t& minimum = minimums[plan.reply_indexes[index]];
    minimum = std::min(minimum, values[index]);
  }
  Outbox<Request> outbox;
  const std::uint32_t* minimum = minimums.data();
  for (const Buffer<LocalIndex>& indexes : plan.requests) {
    std::ranges::transform(indexes, outbox.emplace_back(indexes.size()).begin(), [&](LocalIndex index) {
      return Request{index, *minimum++};
    });
  }
  return outbox;
}

template <typename Record>
Buffer<Record> concatenate_messages(Delivery<Record> delivery) {
  std::size_t record_count = 0;
  for (const Buffer<Record>& message : delivery.messages) record_count += message.size();
  Buffer<Record> records = std::exchange(delivery.messages[0], {});
  records.reserve(record_count);
  for (Buffer<Record>& message : delivery.messages) records.append(std::exchange(message, {}));
  return records;
}

/// Collective: two exchanges. Calls `answer(requests, replies)` with the requests of each rank, and returns
/// the concatenated replies to this rank's `requests`.
template <typename Reply, typename Request, typename Answer>
Buffer<Reply> exchange_requests(const Shard& shard, Outbox<Request>& requests, Answer answer) {
  Delivery<Request> received = exchange_records(shard.communicator, requests);
  Outbox<Reply> replies(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank)
    answer(std::exchange(received.messages[rank], {}), replies[rank]);
  return concatenate_messages(exchange_records(shard.communicator, replies));
}

/// Collective. Returns the element of its owner's `values` for each request of `plan`.
template <typename Value>
Buffer<Value> fetch_values(const Shard& shard, RequestPlan& plan, std::span<const Value> values) {
  return exchange_requests<Value>(shard, plan.requests,
                                  [&](std::span<const LocalIndex> indexes, Buffer<Value>& replies) {
                                    gather_values(values, indexes, std::identity{}, replies);
                                  });
}

}  // namespace dfamin::verify
