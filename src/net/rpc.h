// Typed calls between nodes. A message is any aggregate of numbers, enums, strings and standard containers,
// in cereal's binary encoding. It has no field names and no version, because only equal programs connect.
#pragma once

#include <boost/pfr/core.hpp>
#include <cereal/archives/binary.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/vector.hpp>

#include "base/serialization.h"
#include "net/transport.h"

namespace cereal {

template <typename Archive, typename Aggregate>
requires(std::is_aggregate_v<Aggregate> && !std::ranges::range<Aggregate>) void serialize(Archive& archive,
                                                                                          Aggregate& value) {
  boost::pfr::for_each_field(value, [&](auto& field) { archive(field); });
}

/// Runs before a container of the size `tag` is allocated.
template <typename Size>
void epilogue(BinaryInputArchive& /*archive*/, const SizeTag<Size>& tag) {
  if (tag.size > 1 << 22) throw Exception("a container has more than 2^22 elements");
}

}  // namespace cereal

namespace dfamin {

template <typename Message>
Bytes encode_message(const Message& message) {
  std::ostringstream stream;
  cereal::BinaryOutputArchive{stream}(message);
  return Bytes(view_as_bytes(stream.view()));
}

/// Throws CorruptDataError.
template <typename Message>
Message decode_message(ByteSpan bytes) try {
  std::istringstream stream{std::string(view_as_text(bytes))};
  Message message;
  cereal::BinaryInputArchive{stream}(message);
  if (stream.peek() != EOF) throw CorruptDataError("message has trailing bytes");
  return message;
} catch (const cereal::Exception& error) {
  throw CorruptDataError(std::string("malformed message: ") + error.what());
}

/// Answers the calls of `method` with `compute_reply`, which takes the Request, if any, and must not block.
template <typename... Request>
void serve_calls(Transport& transport, MethodId method, auto compute_reply) {
  transport.register_handler(
      method, [=](NodeId, [[maybe_unused]] const Bytes& request, const Responder& responder) {
        responder.send_reply(encode_message(compute_reply(decode_message<Request>(request)...)));
      });
}

/// Waits for all `calls`, and returns the replies of the peers that answer.
template <typename Reply>
std::map<NodeId, Reply> collect_replies(std::map<NodeId, std::future<Bytes>>& calls) {
  std::map<NodeId, Reply> replies;
  for (auto& [peer, call] : calls) {
    try {
      replies.emplace(peer, decode_message<Reply>(call.get()));
    } catch (const UnavailableError&) {
      continue;
    }
  }
  return replies;
}

/// Calls all `peers` in parallel, and returns the replies of those that answer.
template <typename Reply>
std::map<NodeId, Reply> call_peers(Transport& transport, const std::vector<NodeId>& peers, MethodId method,
                                   const Bytes& request, std::chrono::milliseconds timeout) {
  std::map<NodeId, std::future<Bytes>> calls;
  for (const NodeId peer : peers)
    calls[peer] = transport.call_method(peer, Lane::kControl, method, request, timeout);
  return collect_replies<Reply>(calls);
}

}  // namespace dfamin
