#pragma once

#include "shard/lookup.h"
#include "verify/numbering.h"

namespace dfamin::verify {

/// The requests for a list of states. Each rank's requests are distinct and ascend, which minimizes their
/// encoded size and that of the replies.
struct RequestPlan {
  /// The elements [`begin`, `end`) of `states`. The local index of each is the state less `offset`.
  struct Run {
    std::uint32_t begin;
    std::uint32_t end;
    StateId offset;
  };

  Buffer<StateId> states;               ///< The distinct states of the list, ascending.
  Buffer<std::uint32_t> reply_indexes;  ///< For each state of the list, its index in `states`.
  Outbox<Run> runs;                     ///< By owner, ascending.

  /// Returns `make_request(local_index, i)` for each `states[i]`.
  template <typename Request, typename MakeRequest>
  Outbox<Request> generate_requests(MakeRequest make_request) const {
    Outbox<Request> outbox;
    for (const Buffer<Run>& owner_runs : runs) {
      std::size_t request_count = 0;
      for (const Run run : owner_runs) request_count += run.end - run.begin;
      Request* request = outbox.emplace_back(request_count).data();
      for (const Run run : owner_runs) {
        for (std::size_t index = run.begin; index < run.end; ++index)
          *request++ = make_request(LocalIndex(states[index] - run.offset), index);
      }
    }
    return outbox;
  }

  Outbox<LocalIndex> make_requests() const {
    return generate_requests<LocalIndex>([](LocalIndex local_index, std::size_t) { return local_index; });
  }

  /// `values` has an element for each state of the list. Returns their minimum for each of `states`.
  Buffer<std::uint32_t> find_minimums(std::span<const std::uint32_t> values) const;

  /// Returns `Request{local_index, values[i]}` for each `states[i]`.
  template <typename Request>
  Outbox<Request> make_requests(std::span<const std::uint32_t> values) const {
    return generate_requests<Request>([&](LocalIndex local_index, std::size_t index) {
      return Request{local_index, values[index]};
    });
  }

  /// Collective: one exchange. Calls `answer(requests, replies)` with the `received` requests of each rank,
  /// and returns the reply for each of `states`.
  template <typename Reply, typename Request, typename Answer>
  Buffer<Reply> exchange_replies(const Shard& shard, Delivery<Request> received, Answer answer) const {
    Outbox<Reply> messages(shard.rank_count);
    for (Rank rank = 0; rank < shard.rank_count; ++rank)
      answer(std::exchange(received.messages[rank], {}), messages[rank]);
    messages = exchange_records(shard.communicator, messages).messages;
    Buffer<Reply> replies(states.size());
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      const Reply* reply = messages[rank].data();
      for (const Run run : runs[rank])
        reply = std::ranges::copy_n(reply, run.end - run.begin, &replies[run.begin]).in;
    }
    return replies;
  }

  /// Collective: two exchanges. Sends `requests`, and sets `values` to the reply for each state of the list.
  template <typename Reply, typename Request, typename Answer>
  void fetch_values(const Shard& shard, Outbox<Request> requests, Answer answer,
                    Buffer<Reply>& values) const {
    gather_values<Reply>(
        exchange_replies<Reply>(shard, exchange_records(shard.communicator, requests), answer), reply_indexes,
        std::identity{}, values);
  }
};

RequestPlan plan_input_requests(const Shard& shard, std::span<const StateId> input_states);
RequestPlan plan_output_requests(const Shard& shard, const Numbering& numbering,
                                 std::span<const StateId> output_states);

}  // namespace dfamin::verify
