// A packet is the varints `unit`, `key` and size, and then the result of encode_records. An inbox omits
// `unit`.
#include "refine/closure/unit_exchange.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

enum SummaryIndex : std::size_t { kUnfinishedIndex, kCountIndex };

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

std::uint64_t UnitExchange::finish_sending(std::uint64_t count) {
  while (true) {
    const std::vector<Summary> summaries = exchange_packets({0, count});
    if (sum_summaries(summaries, kUnfinishedIndex) == 0) return sum_summaries(summaries, kCountIndex);
  }
}

std::vector<Summary> UnitExchange::exchange_packets(const Summary& summary) {
  outbox_bytes_ = 0;
  Delivery<std::byte> delivery = shard_.communicator.exchange_bytes(
      std::exchange(outbox_, Outbox<std::byte>(shard_.rank_count)), 0, {.summary = summary});
  std::vector<Bytes> unit_packets(inboxes_.size());
  for (Bytes& message : delivery.messages) {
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
  return std::move(delivery.summaries);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
