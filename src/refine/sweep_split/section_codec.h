// The messages of the split are sequences of *sections*, each a short array that is coded by itself. A
// section that stays in the process is only copied.
#pragma once

#include "base/plane_codec.h"
#include "net/wire_fields.h"
#include "refine/sweep_split/sweep_key.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A section of this many keys or assignments fits the cache.
inline constexpr std::size_t kMaxSectionKeyCount = 4096;

/// `peer` is the rank at the other end of a message. The read functions throw CorruptDataError.
class SectionCodec {
 public:
  explicit SectionCodec(const Shard& shard)
      : shard_(shard), light_fingerprint_size_(get_light_fingerprint_size(shard.shape.state_count)) {}

  /// Requires 1 to kMaxSectionKeyCount `keys`, which are all heavy or all light.
  void append_keys(Bytes& message, Rank peer, std::span<const SweepKey> keys);
  /// The result is valid until the next call.
  std::span<SweepKey> read_keys(ByteReader& reader, Rank peer);

  /// The reader must know the number of `assignments`, which is at most kMaxSectionKeyCount.
  void append_assignments(Bytes& message, Rank peer, std::span<const SweepAssignment> assignments);
  void read_assignments(ByteReader& reader, Rank peer, std::span<SweepAssignment> assignments);

  /// For any number of `records`.
  template <Serializable Record>
  void append_records(Bytes& message, Rank peer, std::span<const Record> records) const {
    append_varint(message, records.size());
    append_words(message, is_local(peer), std::as_bytes(records), sizeof(Record) / sizeof(std::uint32_t));
  }

  /// Appends to `records`. The sections after the end of a message are empty.
  template <Serializable Record>
  void read_records(ByteReader& reader, Rank peer, Buffer<Record>& records) const {
    if (reader.get_remaining().empty()) return;
    const std::size_t count = read_index(reader, reader.get_remaining().size() * kPlaneBlockSize);
    records.resize(records.size() + count);
    read_words(reader, is_local(peer), std::as_writable_bytes(std::span(records).last(count)),
               sizeof(Record) / sizeof(std::uint32_t));
  }

 private:
  struct CodedKey {
    PackedId block;
    PackedId first_state;
    PackedId weighted_size;
    std::uint32_t radius;
    std::uint32_t entry;  ///< 0 for the next fingerprint of the section, or an earlier one, counted from 1.
  };

  struct NewBlock {
    PackedId block;
    PackedId child_index;
    std::uint32_t radius;
  };

  bool is_local(Rank peer) const { return shard_.profile.shares_memory || peer == shard_.rank; }
  unsigned get_fingerprint_size(bool is_heavy) const { return is_heavy ? 8 : light_fingerprint_size_; }
  static void append_words(Bytes& message, bool is_copied, ByteSpan records, std::size_t word_count);
  static void read_words(ByteReader& reader, bool is_copied, std::span<std::byte> records,
                         std::size_t word_count);

  const Shard& shard_;
  unsigned light_fingerprint_size_;
  // The memory that the sections reuse.
  Buffer<SweepKey> keys_;
  Buffer<CodedKey> coded_keys_;
  Buffer<std::uint64_t> fingerprints_;
  Buffer<std::uint16_t> dictionary_;
  Buffer<std::uint32_t> outcomes_;
  Buffer<NewBlock> new_blocks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
