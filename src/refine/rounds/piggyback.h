#pragma once

#include "collective/collectives.h"
#include "refine/rounds/sections.h"

namespace dfamin {

/// Traffic that rides on a round, and so costs no operation of its own. The round does not interpret it.
struct Piggyback {
  static constexpr unsigned kFlagBits = 2;

  std::uint32_t flags = 0;  ///< Every round replaces them with their OR over all ranks.
  /// By destination. Either all ranks have a message for every rank, or none has any.
  std::vector<Bytes> messages;
  bool is_delivered = false;  ///< `messages` are now the received ones, by source. A round may leave them.
};

/// Collective. Like exchange_records, but also delivers the messages of `piggyback`.
template <Serializable Record>
Delivery<Record> exchange_with_piggyback(Communicator& communicator, Outbox<Record>& outbox,
                                         const Summary& summary, Piggyback& piggyback) {
  if (piggyback.messages.empty()) return exchange_records(communicator, outbox, {.summary = summary});
  std::vector<Bytes> messages(outbox.size());
  for (Rank rank = 0; rank < outbox.size(); ++rank) {
    if (outbox[rank].empty() && piggyback.messages[rank].empty()) continue;
    append_section(messages[rank], std::exchange(outbox[rank], {}));
    messages[rank].append(piggyback.messages[rank]);
  }
  Delivery<std::byte> received = communicator.exchange_bytes(std::move(messages), 0, {.summary = summary});
  Delivery<Record> delivery{Outbox<Record>(outbox.size()), std::move(received.summaries)};
  for (Rank rank = 0; rank < outbox.size(); ++rank) {
    ByteReader reader(received.messages[rank]);
    read_section(reader, delivery.messages[rank]);
    piggyback.messages[rank] = Bytes(reader.get_remaining());
  }
  piggyback.is_delivered = true;
  return delivery;
}

}  // namespace dfamin
