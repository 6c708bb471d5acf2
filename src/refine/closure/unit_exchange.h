#pragma once

#include "base/record_codec.h"
#include "base/varint.h"
#include "refine/closure/region_layout.h"
#include "refine/split/spill_store.h"
#include "refine/sweep/ghosts.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Carries packets of records to units (region_layout.h). It takes one exchange, unless a rank sends more
/// than its `buffer_bytes`. What a rank receives beyond its `buffer_bytes` waits in a scratch file.
class UnitExchange {
 public:
  UnitExchange(const Shard& shard, std::uint32_t unit_count, std::uint64_t buffer_bytes);

  /// May take part in an exchange, so the caller must not start another collective operation before
  /// finish_sending. `key` tells the receiver who sent the packet, and what it holds.
  void send_packet(UnitAddress address, std::uint32_t key,
                   const std::ranges::contiguous_range auto& records) {
    send_bytes(address, key, encode_records(records));
  }

  using Counts = std::array<std::uint64_t, 2>;

  /// Collective. Returns the sums of `counts` over all ranks.
  Counts finish_sending(const Counts& counts = {});

  /// Collective. In place of finish_sending: adds all packets of `send_packets()`, however many, to
  /// `messages` for the duration of `exchange_messages(messages)`.
  void send_with(Outbox<std::byte>& messages, absl::FunctionRef<void()> send_packets,
                 MessageExchange exchange_messages);

  bool has_packets(std::uint32_t unit) const { return !inboxes_[unit].empty(); }

  /// Calls `visit(key, records)` for each packet to `unit`, with the bytes of its records, and frees it.
  void take_packets(std::uint32_t unit, auto visit) {
    for (StoredBuffer<std::byte>& stored_packets : std::exchange(inboxes_[unit], {})) {
      const Bytes packets = stored_packets.take_values();
      for (ByteReader reader(packets); !reader.get_remaining().empty();) {
        const auto key = narrow_cast(read_varint(reader));
        visit(key, decode_records(reader.read_bytes(read_varint(reader))));
      }
    }
  }

 private:
  void send_bytes(UnitAddress address, std::uint32_t key, ByteSpan bytes);
  std::vector<Summary> exchange_packets(const Summary& summary);
  void receive_packets(Outbox<std::byte> messages);

  const Shard& shard_;
  std::uint64_t buffer_bytes_;
  Outbox<std::byte> outbox_;
  std::uint64_t outbox_bytes_ = 0;
  SpillStore store_;
  std::vector<std::vector<StoredBuffer<std::byte>>> inboxes_;  ///< By unit.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
