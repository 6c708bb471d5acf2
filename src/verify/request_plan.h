#pragma once

#include "shard/lookup.h"
#include "verify/numbering.h"

namespace dfamin::verify {

/// The requests for a list of states. Each rank's requests are distinct and ascend, which minimizes their
/// encoded size and that of the replies.
struct RequestPlan {
  Outbox<LocalIndex> requests;
  /// For each state of the list, its index in the concatenation of `requests`.
  Buffer<std::uint32_t> reply_indexes;

  std::size_t count_requests() const;
};

RequestPlan plan_input_requests(const Shard& shard, std::span<const StateId> input_states);
RequestPlan plan_output_requests(const Shard& shard, const Numbering& numbering,
                                 std::span<const StateId> output_states);

/// `values` has an element for each state of the planned list. Returns `Request{index, value}` for each
/// request of `plan`, with the minimum of the values of its state.
template <typename Request>
Outbox<Request> attach_minimum_values(const RequestPlan& plan, std::span<const std::uint32_t> values) {
  Buffer<std::uint32_t> minimums(plan.count_requests(), std::numeric_limits<std::uint32_t>::max());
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

/// Collective: one exchange. Calls `answer(requests, replies)` with the `received` requests of each rank, and
/// returns the concatenated replies to this rank's requests.
template <typename Reply, typename Request, typename Answer>
Buffer<Reply> exchange_replies(const Shard& shard, Delivery<Request> received, Answer answer) {
  Outbox<Reply> replies(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank)
    answer(std::exchange(received.messages[rank], {}), replies[rank]);
  return concatenate_messages(exchange_records(shard.communicator, replies));
}

/// Collective: two exchanges. Sends `requests`, and then calls exchange_replies.
template <typename Reply, typename Request, typename Answer>
Buffer<Reply> exchange_requests(const Shard& shard, Outbox<Request>& requests, Answer answer) {
  return exchange_replies<Reply>(shard, exchange_records(shard.communicator, requests), answer);
}

}  // namespace dfamin::verify
