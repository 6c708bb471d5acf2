// Requests and replies between ranks, and with them the reading of arrays that are distributed over the
// ranks.
#pragma once

#include <ranges>

#include "base/hash.h"
#include "base/record_codec.h"
#include "collective/rank_service.h"
#include "shard/gather.h"
#include "shard/lookup_plan.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

template <typename Reply>
struct LookupReplies {
  Buffer<Reply> values;        ///< One per request.
  std::uint64_t checksum = 0;  ///< Whatever the owner adds. The requester gets the sum over all owners.
};

/// Its construction and lifetime have the requirements of RankService.
template <Serializable Request, Serializable Reply>
class LookupService {
 public:
  /// A CallHandler for the ascending requests of one rank. May throw CorruptDataError.
  using Answer = std::function<LookupReplies<Reply>(std::span<const Request>)>;

  LookupService(Communicator& communicator, Answer answer)
      : service_(communicator, [answer = std::move(answer)](ByteSpan message) {
          const LookupReplies<Reply> replies = answer(decode_records(message).reinterpret_as<Request>());
          Bytes encoded = encode_records(replies.values);
          encoded.append(std::as_bytes(std::span(&replies.checksum, 1)));
          return encoded;
        }) {}

  /// Sends `make_request(local_index, request)` to the owner of each request of `plan`.
  template <typename MakeRequest>
  LookupReplies<Reply> fetch_replies(const LookupPlan& plan, MakeRequest make_request,
                                     CallMode mode = CallMode::kOneSided) const {
    std::vector<Bytes> messages;
    std::vector<std::size_t> counts;
    for (Buffer<Request>& requests : plan.make_messages(make_request)) {
      counts.push_back(requests.size());
      messages.push_back(requests.empty() ? Bytes() : encode_records(std::exchange(requests, {})));
    }
    messages = service_.call_ranks(std::move(messages), mode);

    Outbox<Reply> replies(messages.size());
    std::uint64_t checksum = 0;
    for (Rank rank = 0; rank < messages.size(); ++rank) {
      if (const Bytes message = std::move(messages[rank]); message.size() > sizeof checksum) {
        checksum += ByteReader(ByteSpan(message).last(sizeof checksum)).read_value<std::uint64_t>();
        replies[rank] =
            decode_records({message.data(), message.size() - sizeof checksum}).reinterpret_as<Reply>();
      }
      if (replies[rank].size() != counts[rank])
        throw CorruptDataError("a lookup has another number of replies than of requests");
    }
    return {plan.merge_replies(replies), checksum};
  }

 private:
  RankService service_;
};

/// A LookupService that replies with the elements of an array.
template <Serializable Value>
class ArrayLookup : LookupService<LocalIndex, Value> {
 public:
  ArrayLookup(Communicator& communicator, std::span<const Value> values)
      : LookupService<LocalIndex, Value>(communicator, [values](std::span<const LocalIndex> indexes) {
          LookupReplies<Value> replies;
          gather_values(values, indexes, std::identity{}, replies.values);
          return replies;
        }) {}

  /// Sets `results` to the owner's element for each original key of `plan`.
  void read_values(const LookupPlan& plan, Buffer<Value>& results, CallMode mode) const {
    const auto replies = this->fetch_replies(
        plan, [](LocalIndex index, std::uint32_t) { return index; }, mode);
    gather_values<Value>(replies.values, plan.get_request_indexes(), std::identity{}, results);
  }
};

/// Returns, for each of `keys`, the element `locate(key).index` of `values` on the rank `locate(key).rank`.
/// Collective: two exchanges, or direct reads if the ranks share memory. No key is kNoState.
template <Serializable Value, typename Locate>
Buffer<Value> look_up_values(Communicator& communicator, std::span<const Value> values,
                             std::span<const StateId> keys, Locate locate) {
  Buffer<Value> results;
  if (!communicator.has_shared_memory()) {
    ArrayLookup(communicator, values)
        .read_values({communicator.get_rank_count(), keys, locate}, results, CallMode::kCollective);
    return results;
  }
  communicator.visit_shared_memory(std::as_bytes(values), [&](std::span<const ByteSpan> memory) {
    const auto get_address = [=](StateId key) {
      const StateLocation owner = locate(key);
      return reinterpret_cast<const Value*>(&memory[owner.rank][owner.index * sizeof(Value)]);
    };
    gather_addresses(keys, get_address, results);
  });
  return results;
}

/// Looks up `states` in an array that each rank indexes by LocalIndex.
template <Serializable Value>
Buffer<Value> look_up_states(const Shard& shard, std::span<const Value> values,
                             std::span<const StateId> states) {
  // With one rank, a state is its own local index.
  if (shard.rank_count == 1) {
    Buffer<Value> results;
    gather_values(values, states, std::identity{}, results);
    return results;
  }
  return look_up_values(shard.communicator, values, states,
                        [&](StateId state) { return shard.placement.locate_state(state); });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
