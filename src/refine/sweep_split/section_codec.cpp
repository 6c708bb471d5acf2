// A section of keys has a header with their count and KeyFlags, their CodedKeys, the columns that the flags
// name, and the leading bytes of the fingerprints in its Dictionary. A section of assignments has an outcome
// for each, and then the NewBlocks.
#include "refine/sweep_split/section_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

enum KeyFlag : std::uint32_t { kAreHeavy = 1, kHaveEntries = 2, kHaveValues = 4, kKeyCountUnit = 8 };

// The bits of an outcome. The most common ones are the lowest.
constexpr std::uint32_t kIsDuplicateBit = 1;
constexpr std::uint32_t kIsNewBit = 2;
constexpr unsigned kSizeClassShift = 2;
/// Makes the code of SizeClass::kLight 0, and that of kLeaf 1.
constexpr std::array<std::uint8_t, 4> kSizeClassCodes{1, 2, 0, 3};
constexpr std::array<std::uint8_t, 4> kCodedSizeClasses{2, 0, 1, 3};

}  // namespace

void SectionCodec::append_words(Bytes& message, ByteSpan records, std::size_t word_count) {
  if (records.empty()) return;
  const std::size_t column_count = records.size() / sizeof(std::uint32_t) / kPlaneBlockSize + word_count;
  const std::size_t size = message.size();
  message.resize(size + records.size() + column_count * kMaxBlockOverhead + kBlockPaddingSize);
  message.resize(encode_plane_blocks(records, word_count, &message[size]) - message.data());
}

void SectionCodec::Dictionary::enter_fingerprints(std::size_t count, auto get_fingerprint) {
  const unsigned table_bits = get_bit_width(count) + 1;
  table.assign(std::size_t{1} << table_bits, 0);
  entries.resize(count);
  fingerprints.resize(count + 1);
  const auto [slots, key_entries, distinct] = std::tuple(table.data(), entries.data(), fingerprints.data());
  distinct[0] = get_fingerprint(0) ^ 1;  // Equal to none of the section.
  std::uint32_t entry_count = 1;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t fingerprint = get_fingerprint(index);
    std::uint16_t& entry = slots[fingerprint >> (64 - table_bits)];
    const bool is_known = distinct[entry] == fingerprint;
    key_entries[index] = select_value<std::uint32_t>(is_known, entry, 0U);
    entry = static_cast<std::uint16_t>(select_value<std::uint32_t>(is_known, entry, entry_count));
    distinct[entry_count] = fingerprint;
    entry_count += static_cast<std::uint32_t>(!is_known);
  }
  fingerprints.resize(entry_count);
}

/// The values of a closure mostly differ, but are shorter than fingerprints. If the rest of the fingerprints
/// repeats enough, replaces the dictionary by that of the rest, fills `values_`, and returns true.
bool SectionCodec::separate_values(std::span<const SweepKey> keys, std::span<const ClosureValue> values) {
  constexpr std::size_t kValueBytes = 4;  // With the entry.
  constexpr std::uint32_t kSectionsPerTrial = 16;
  const bool is_heavy = keys[0].is_heavy();
  const std::size_t size = get_fingerprint_size(is_heavy);
  if (values.empty() || dictionary_.get_size() * size <= keys.size() * kValueBytes) return false;
  if (unseparated_section_count_ != 0) {
    --unseparated_section_count_;
    return false;
  }
  values_.resize(keys.size());
  std::ranges::transform(keys, values_.begin(), [&](const SweepKey& key) {
    return values[shard_.placement.locate_state(key.first_state).index];
  });
  sum_dictionary_.enter_fingerprints(keys.size(), [&](std::size_t index) {
    return keys[index].fingerprint - hash_.hash_value(values_[index], is_heavy);
  });
  if (sum_dictionary_.get_size() * size + keys.size() * kValueBytes >= dictionary_.get_size() * size) {
    unseparated_section_count_ = kSectionsPerTrial - 1;
    return false;
  }
  std::swap(dictionary_, sum_dictionary_);
  return true;
}

void SectionCodec::append_keys(Bytes& message, Rank peer, std::span<const SweepKey> keys,
                               std::span<const ClosureValue> values) {
  if (is_local(peer)) {
    append_varint(message, keys.size() * kKeyCountUnit);
    return message.append(std::as_bytes(keys));
  }
  dictionary_.enter_fingerprints(keys.size(), [&](std::size_t index) { return keys[index].fingerprint; });
  const bool has_values = separate_values(keys, values);
  const bool has_entries = dictionary_.get_size() != keys.size();
  append_varint(message, keys.size() * kKeyCountUnit | (keys[0].is_heavy() ? kAreHeavy : 0U) |
                             (has_entries ? kHaveEntries : 0U) | (has_values ? kHaveValues : 0U));
  coded_keys_.resize(keys.size());
  std::ranges::transform(keys, coded_keys_.begin(), [](const SweepKey& key) {
    return CodedKey{key.block, key.first_state, key.weighted_size, key.radius};
  });
  append_columns<CodedKey>(message, coded_keys_);
  if (has_entries) append_columns<std::uint32_t>(message, dictionary_.entries);
  if (has_values) append_columns<ClosureValue>(message, values_);

  const unsigned size = get_fingerprint_size(keys[0].is_heavy());
  const std::size_t offset = message.size();
  message.resize(offset + dictionary_.get_size() * sizeof(std::uint64_t));
  std::byte* output = &message[offset];
  for (const std::uint64_t fingerprint : std::span(dictionary_.fingerprints).subspan(1)) {
    const std::uint64_t leading_bytes = fingerprint >> (64 - 8 * size);
    std::memcpy(std::exchange(output, output + size), &leading_bytes, sizeof leading_bytes);
  }
  message.resize(output - message.data());
}

std::span<SweepKey> SectionCodec::read_keys(ByteReader& reader, Rank peer) {
  const std::uint32_t header = read_index(reader, (kMaxSectionKeyCount + 1) * kKeyCountUnit);
  const std::size_t count = header / kKeyCountUnit;
  if (count == 0) throw CorruptDataError("section has no keys");
  keys_.resize(count);
  if (is_local(peer)) {
    read_copy<SweepKey>(reader, keys_);
    return keys_;
  }
  coded_keys_.resize(count);
  read_columns<CodedKey>(reader, coded_keys_);
  Buffer<std::uint32_t>& entries = dictionary_.entries;
  entries.assign(count, 0);
  if ((header & kHaveEntries) != 0) read_columns<std::uint32_t>(reader, entries);
  values_.resize((header & kHaveValues) != 0 ? count : 0);
  read_columns<ClosureValue>(reader, values_);
  std::uint32_t fingerprint_count = 0;
  std::uint32_t max_entry = 1;
  for (const std::uint32_t entry : entries) {
    fingerprint_count += static_cast<std::uint32_t>(entry == 0);
    max_entry = std::max(max_entry, entry);
  }
  if (max_entry > fingerprint_count) throw CorruptDataError("key refers to a missing fingerprint");
  const bool is_heavy = (header & kAreHeavy) != 0;
  const std::size_t size = get_fingerprint_size(is_heavy);
  // The columns precede the fingerprints, so the 8 bytes that end with one are readable.
  const std::byte* fingerprints = reader.read_bytes(fingerprint_count * size).data();

  const std::uint64_t mask = ~std::uint64_t{0} << (64 - 8 * size) & ~std::uint64_t{1};
  std::uint32_t entry_count = 0;
  const auto [keys, coded_keys, key_entries] = std::tuple(keys_.data(), coded_keys_.data(), entries.data());
  for (std::size_t index = 0; index < count; ++index) {
    entry_count += static_cast<std::uint32_t>(key_entries[index] == 0);
    const std::uint32_t entry = select_value(key_entries[index] == 0, entry_count, key_entries[index]);
    std::uint64_t bytes = 0;
    std::memcpy(&bytes, fingerprints + entry * size - sizeof bytes, sizeof bytes);
    const CodedKey& key = coded_keys[index];
    keys[index] = {(bytes & mask) | std::uint64_t{is_heavy},
                   key.block,
                   key.first_state,
                   key.weighted_size,
                   static_cast<Radius>(key.radius),
                   static_cast<CompactRank>(peer)};
  }
  for (std::size_t index = 0; index < values_.size(); ++index)
    keys[index].fingerprint += hash_.hash_value(values_[index], is_heavy);
  return keys_;
}

void SectionCodec::append_assignments(Bytes& message, Rank peer,
                                      std::span<const SweepAssignment> assignments) {
  if (is_local(peer)) return message.append(std::as_bytes(assignments));
  outcomes_.resize(assignments.size());
  new_blocks_.resize(assignments.size());
  std::uint32_t* outcome = outcomes_.data();
  NewBlock* end = new_blocks_.data();
  for (const SweepAssignment& assignment : assignments) {
    *outcome++ = assignment.is_duplicate | (assignment.has_new_block() ? kIsNewBit : 0) |
                 kSizeClassCodes[assignment.size_class] << kSizeClassShift;
    *end = {assignment.block, assignment.child_index, assignment.radius};
    end += static_cast<std::size_t>(assignment.has_new_block());
  }
  append_columns<std::uint32_t>(message, outcomes_);
  append_columns<NewBlock>(message, {new_blocks_.data(), end});
}

void SectionCodec::read_assignments(ByteReader& reader, Rank peer, std::span<SweepAssignment> assignments) {
  if (is_local(peer)) return read_copy(reader, assignments);
  outcomes_.resize(assignments.size());
  read_columns<std::uint32_t>(reader, outcomes_);
  std::size_t new_count = 0;
  for (const std::uint32_t outcome : outcomes_) new_count += outcome / kIsNewBit % 2;
  new_blocks_.resize(new_count + 1);
  new_blocks_[0] = {};
  read_columns(reader, std::span(new_blocks_).subspan(1));
  const NewBlock* new_blocks = new_blocks_.data();
  SweepAssignment* output = assignments.data();
  std::uint32_t read_count = 0;
  for (const std::uint32_t outcome : outcomes_) {
    const std::uint32_t is_new = outcome / kIsNewBit % 2;
    read_count += is_new;
    const NewBlock& block = new_blocks[read_count & -is_new];
    *output++ = {block.block, block.child_index, static_cast<Radius>(block.radius),
                 kCodedSizeClasses[outcome >> kSizeClassShift & 3],
                 static_cast<std::uint8_t>(outcome & kIsDuplicateBit)};
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
