// One-sided lookups: a rank reads the arrays of others whenever it needs to, and none waits for it.
#pragma once

#include "base/record_codec.h"
#include "collective/rank_service.h"
#include "shard/lookup.h"

namespace dfamin {

template <typename Reply>
struct LookupReplies {
  Buffer<Reply> values;        ///< One per request.
  std::uint64_t checksum = 0;  ///< Whatever the owner adds. The requester gets the sum over all owners.
};

/// Its lifetime has the requirements of RankService::call_ranks.
template <Serializable Request, Serializable Reply>
class LookupService {
 public:
  /// A CallHandler for the ascending requests of one rank. May throw CorruptDataError to the requester.
  using Answer = std::function<LookupReplies<Reply>(std::span<const Request>)>;

  LookupService(Communicator& communicator, Answer answer)
      : service_(communicator, [answer = std::move(answer)](ByteSpan message) {
          const LookupReplies<Reply> replies = answer(decode_records(message).reinterpret_as<Request>());
          Bytes encoded = encode_records(replies.values);
          encoded.append(std::as_bytes(std::span(&replies.checksum, 1)));
          return encoded;
        }) {}

  /// Sends `make_request(local_index, request)` to the owner of each request of `plan`. Costs two messages
  /// per node that owns any, whatever their number.
  template <typename MakeRequest>
  LookupReplies<Reply> fetch_replies(const LookupPlan& plan, MakeRequest make_request) const {
    std::vector<Bytes> messages;
    std::vector<std::size_t> counts;
    for (Buffer<Request>& requests : plan.make_messages(make_request)) {
      counts.push_back(requests.size());
      messages.push_back(requests.empty() ? Bytes() : encode_records(std::exchange(requests, {})));
    }
    messages = service_.call_ranks(std::move(messages));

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

}  // namespace dfamin
