// A packet is the varints `unit`, `key` and size, and then the result of encode_records. An inbox omits
// `unit`.
#include "refine/closure/unit_exchange.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

enum SummaryIndex : std::size_t { kUnfinishedIndex, kFirstCountIndex };

}  // namespace

UnitExchange::UnitExchange(const Shard& shard, std::uint32_t unit_count, std::uint64_t buffer_bytes)
    : shard_(shard),
      buffer_bytes_(buffer_bytes),
      outbox_(shard.rank_count),
      store_({buffer_bytes, shard.memory.scratch_space}, "packets"),
      inboxes_(unit_count) {}

void UnitExchange::send_bytes(UnitAddress address, std::uint32_t key, ByteSpan bytes) {
  if (outbox_bytes_ > buffer_bytes_) exchange_packets({1});
  std::array<std::byte, 3 * kMaxVarint32Size> header{};
  std::byte* const end =
      write_varint(narrow_cast(bytes.size()), write_varint(key, write_varint(address.unit, header.data())));
  outbox_[address.rank].append({header.data(), end});
  outbox_[address.rank].append(bytes);
  outbox_bytes_ += end - header.data() + bytes.size();
}

UnitExchange::Counts UnitExchange::finish_sending(const Counts& counts) {
  while (true) {
    const std::vector<Summary> summaries = exchange_packets({0, counts[0], counts[1]});
    if (sum_summaries(summaries, kUnfinishedIndex) == 0)
      return {sum_summaries(summaries, kFirstCountIndex), sum_summaries(summaries, kFirstCountIndex + 1)};
  }
}

std::vector<Summary> UnitExchange::exchange_packets(const Summary& summary) {
  outbox_bytes_ = 0;
  Delivery<std::byte> delivery = shard_.communicator.exchange_bytes(
      std::exchange(outbox_, Outbox<std::byte>(shard_.rank_count)), 0, {.summary = summary});
  receive_packets(std::move(delivery.messages));
  return std::move(delivery.summaries);
}

// A message that is not empty ends with the packets and their size.
void UnitExchange::send_with(Outbox<std::byte>& messages, absl::FunctionRef<void()> send_packets,
                             MessageExchange exchange_messages) {
  const std::uint64_t buffer_bytes = std::exchange(buffer_bytes_, UINT64_MAX);
  send_packets();
  buffer_bytes_ = buffer_bytes;
  outbox_bytes_ = 0;
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    const Bytes packets = std::move(outbox_[rank]);
    const std::uint32_t size = narrow_cast(packets.size());
    if (messages[rank].empty() && size == 0) continue;
    messages[rank].reserve(messages[rank].size() + size + sizeof size);
    messages[rank].append(packets);
    messages[rank].append(std::as_bytes(std::span(&size, 1)));
  }
  exchange_messages(messages);
  Outbox<std::byte> packets(shard_.rank_count);
  for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
    if (messages[rank].empty()) continue;
    const std::size_t end = messages[rank].size() - sizeof(std::uint32_t);
    const auto size = ByteReader(ByteSpan(messages[rank]).subspan(end)).read_value<std::uint32_t>();
    packets[rank].append(ByteSpan(messages[rank]).subspan(end - size, size));
    messages[rank].resize(end - size);
  }
  receive_packets(std::move(packets));
}

void UnitExchange::receive_packets(Outbox<std::byte> messages) {
  std::vector<Bytes> unit_packets(inboxes_.size());
  for (Bytes& message : messages) {
    for (ByteReader reader(message); !reader.get_remaining().empty();) {
      const std::uint64_t unit = read_varint(reader);
      if (unit >= inboxes_.size())
        throw CorruptDataError("a packet is for a unit that the rank does not have");
      const std::byte* const first = reader.get_remaining().data();
      read_varint(reader);
      reader.read_bytes(read_varint(reader));
      unit_packets[unit].append({first, reader.get_remaining().data()});
    }
    message = {};
  }
  for (std::size_t unit = 0; unit < inboxes_.size(); ++unit) {
    if (unit_packets[unit].empty()) continue;
    unit_packets[unit].shrink_to_fit();
    inboxes_[unit].push_back(store_.store_values(std::move(unit_packets[unit])));
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
