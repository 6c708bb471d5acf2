// One exchange that delivers records of several types.
#pragma once

#include "base/trailing_bytes.h"
#include "refine/split/dictionary_codec.h"
#include "refine/split/sections.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace detail {

template <Serializable Record>
void append_records(Bytes& message, Buffer<Record> records, bool is_compressed) {
  if (records.empty() || !is_compressed)
    return append_sized_bytes(message, std::as_bytes(std::span(records)));
  if constexpr (std::same_as<Record, std::byte>) {
    append_sized_bytes(message, records);
  } else if constexpr (requires { encode_with_dictionary(records); }) {
    append_sized_bytes(message, encode_with_dictionary(records));
  } else {
    append_sized_bytes(message, encode_records(records));
  }
}

template <Serializable Record>
void read_records(ByteReader& reader, Buffer<Record>& records, bool is_compressed) {
  const ByteSpan bytes = read_sized_bytes(reader);
  if (bytes.empty() || !is_compressed || std::same_as<Record, std::byte>) {
    records = Bytes(bytes).reinterpret_as<Record>();
  } else if constexpr (requires { decode_with_dictionary(bytes, records); }) {
    decode_with_dictionary(bytes, records);
  } else {
    records = decode_records(bytes).reinterpret_as<Record>();
  }
}

}  // namespace detail

/// Collective. Replaces each of `outboxes`, which have a message for every destination, with the received
/// messages by source. Records that cross the network are compressed, unless they are bytes. Returns the
/// summaries of all ranks.
template <Serializable... Records>
std::vector<Summary> exchange_mixed_records(const Shard& shard, const Summary& summary,
                                            Outbox<Records>&... outboxes) {
  const bool is_compressed = !shard.profile.shares_memory;
  std::vector<Bytes> messages(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    if (rank == shard.rank || (outboxes[rank].empty() && ...)) continue;
    if (!is_compressed)
      messages[rank].reserve(((std::span(outboxes[rank]).size_bytes() + kMaxVarint32Size) + ...));
    (detail::append_records(messages[rank], std::move(outboxes[rank]), is_compressed), ...);
  }
  Delivery<std::byte> delivery =
      shard.communicator.exchange_bytes(std::move(messages), 0, {.summary = summary});
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    const Bytes message = std::move(delivery.messages[rank]);
    ByteReader reader(message);
    if (!message.empty()) (detail::read_records(reader, outboxes[rank], is_compressed), ...);
    reject_trailing_bytes(reader, "message of an exchange");
  }
  return std::move(delivery.summaries);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
