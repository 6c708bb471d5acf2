// The messages of the split are sequences of *sections*, each a short array that is coded by itself. A
// section that stays in the process is only copied.
#pragma once

#include "base/plane_codec.h"
#include "net/wire_fields.h"
#include "refine/sweep_split/sweep_hash.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A section of this many keys or assignments fits the cache.
inline constexpr std::size_t kMaxSectionKeyCount = 4096;

/// `peer` is the rank at the other end of a message. The read functions throw CorruptDataError.
class SectionCodec {
 public:
  /// The arguments outlive this object.
  SectionCodec(const Shard& shard, const SweepHash& hash)
      : shard_(shard),
        hash_(hash),
        light_fingerprint_size_(get_light_fingerprint_size(shard.shape.state_count)) {}

  /// Whether the sections of `peer` are only copied.
  bool is_local(Rank peer) const { return shard_.profile.shares_memory || peer == shard_.rank; }

  /// Requires 1 to kMaxSectionKeyCount `keys`, which are all heavy or all light. `values` is empty, or
  /// has the value in the fingerprint of each local state.
  void append_keys(Bytes& message, Rank peer, std::span<const SweepKey> keys,
                   std::span<const ClosureValue> values);
  /// The result is valid until the next call.
  std::span<SweepKey> read_keys(ByteReader& reader, Rank peer);

  /// The reader must know the number of `assignments`, which is at most kMaxSectionKeyCount.
  void append_assignments(Bytes& message, Rank peer, std::span<const SweepAssignment> assignments);
  void read_assignments(ByteReader& reader, Rank peer, std::span<SweepAssignment> assignments);

  /// For any number of `records`.
  template <Serializable Record>
  void append_records(Bytes& message, Rank peer, std::span<const Record> records) const {
    append_varint(message, records.size());
    is_local(peer) ? message.append(std::as_bytes(records)) : append_columns(message, records);
  }

  /// Appends to `records`. The sections after the end of a message are empty.
  template <Serializable Record>
  void read_records(ByteReader& reader, Rank peer, Buffer<Record>& records) const {
    if (reader.get_remaining().empty()) return;
    const std::size_t count = read_index(reader, reader.get_remaining().size() * kPlaneBlockSize);
    records.resize(records.size() + count);
    const std::span section = std::span(records).last(count);
    is_local(peer) ? read_copy(reader, section) : read_columns(reader, section);
  }

 private:
  static constexpr std::size_t kWordSize = sizeof(std::uint32_t);

  struct CodedKey {
    PackedId block;
    PackedId first_state;
    PackedId weighted_size;
    std::uint32_t radius;
  };

  /// The fingerprints of a section.
  struct Dictionary {
    void enter_fingerprints(std::size_t count, auto get_fingerprint);
    std::size_t get_size() const { return fingerprints.size() - 1; }

    Buffer<std::uint64_t> fingerprints;  ///< Most are distinct. The first is unused.
    Buffer<std::uint32_t> entries;  ///< By key: the index of an earlier fingerprint, or 0 for the next one.
    Buffer<std::uint16_t> table;
  };

  struct NewBlock {
    PackedId block;
    ChildIndex child_index;
    std::uint32_t radius;
  };

  unsigned get_fingerprint_size(bool is_heavy) const { return is_heavy ? 8 : light_fingerprint_size_; }
  bool separate_values(std::span<const SweepKey> keys, std::span<const ClosureValue> values);
  static void append_words(Bytes& message, ByteSpan records, std::size_t word_count);

  template <typename Record>
  static void append_columns(Bytes& message, std::span<const Record> records) {
    append_words(message, std::as_bytes(records), sizeof(Record) / kWordSize);
  }

  template <typename Record>
  static void read_columns(ByteReader& reader, std::span<Record> records) {
    constexpr std::size_t kWordCount = sizeof(Record) / kWordSize;
    if (records.empty()) return;
    decode_plane_blocks(reader, kWordCount,
                        {reinterpret_cast<std::uint32_t*>(records.data()), records.size() * kWordCount});
  }

  template <typename Record>
  static void read_copy(ByteReader& reader, std::span<Record> records) {
    std::ranges::copy(reader.read_bytes(records.size_bytes()), std::as_writable_bytes(records).data());
  }

  const Shard& shard_;
  const SweepHash& hash_;
  unsigned light_fingerprint_size_;
  std::uint32_t unseparated_section_count_ = 0;  ///< So many further sections do not try separate_values.
  // The memory that the sections reuse.
  Buffer<SweepKey> keys_;
  Buffer<CodedKey> coded_keys_;
  Dictionary dictionary_;
  Dictionary sum_dictionary_;
  Buffer<ClosureValue> values_;
  Buffer<std::uint32_t> outcomes_;
  Buffer<NewBlock> new_blocks_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
