// Messages that consist of several arrays of records, each compressed by itself.
#pragma once

#include "base/record_codec.h"
#include "collective/collectives.h"
#include "net/wire_fields.h"

namespace dfamin {

template <Serializable Record>
void append_section(Bytes& message, const Buffer<Record>& records) {
  if (records.empty()) return append_varint(message, 0);
  append_sized_bytes(message, encode_records(records));
}

/// The sections after the end of a message are empty. Throws CorruptDataError.
template <Serializable Record>
void read_section(ByteReader& reader, Buffer<Record>& records) {
  const ByteSpan section = reader.get_remaining().empty() ? ByteSpan() : read_sized_bytes(reader);
  records = section.empty() ? Buffer<Record>() : decode_records(section).reinterpret_as<Record>();
}

/// Collective. Delivers several outboxes in one exchange, and replaces each with the received records, by
/// source rank. Returns the summaries. Unlike exchange_records, it also compresses within a node.
template <Serializable... Records>
std::vector<Summary> exchange_sections(Communicator& communicator, const Summary& summary,
                                       Outbox<Records>&... outboxes) {
  std::vector<Bytes> messages(communicator.get_rank_count());
  for (Rank rank = 0; rank < messages.size(); ++rank) {
    // Empty sections at the end are left out.
    std::size_t remaining_count = (outboxes[rank].size() + ...);
    const auto append_if_needed = [&](const auto& records) {
      if (remaining_count != 0) append_section(messages[rank], records);
      remaining_count -= records.size();
    };
    (append_if_needed(outboxes[rank]), ...);
  }
  Delivery<std::byte> delivery = communicator.exchange_bytes(std::move(messages), 0, {.summary = summary});
  for (Rank rank = 0; rank < delivery.messages.size(); ++rank) {
    ByteReader reader(delivery.messages[rank]);
    (read_section(reader, outboxes[rank]), ...);
  }
  return std::move(delivery.summaries);
}

}  // namespace dfamin
