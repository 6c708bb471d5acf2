// A section of keys has twice their count plus whether they are heavy, their CodedKeys, and the leading bytes
// of their distinct fingerprints. A section of assignments has an outcome for each, and then the NewBlocks.
#include "refine/sweep_split/section_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

template <typename Record>
constexpr std::size_t kWordCount = sizeof(Record) / sizeof(std::uint32_t);

// The bits of an outcome. The most common ones are the lowest.
constexpr std::uint32_t kIsDuplicateBit = 1;
constexpr std::uint32_t kIsNewBit = 2;
constexpr unsigned kSizeClassShift = 2;
/// Makes the code of SizeClass::kLight 0, and that of kLeaf 1.
constexpr std::array<std::uint8_t, 4> kSizeClassCodes{1, 2, 0, 3};
constexpr std::array<std::uint8_t, 4> kCodedSizeClasses{2, 0, 1, 3};

}  // namespace

void SectionCodec::append_words(Bytes& message, bool is_copied, ByteSpan records, std::size_t word_count) {
  if (is_copied || records.empty()) return message.append(records);
  const std::size_t column_count = records.size() / sizeof(std::uint32_t) / kPlaneBlockSize + word_count;
  const std::size_t size = message.size();
  message.resize(size + records.size() + column_count * kMaxBlockOverhead + kBlockPaddingSize);
  message.resize(encode_plane_blocks(records, word_count, &message[size]) - message.data());
}

void SectionCodec::read_words(ByteReader& reader, bool is_copied, std::span<std::byte> records,
                              std::size_t word_count) {
  if (records.empty()) return;
  if (is_copied) return void(std::ranges::copy(reader.read_bytes(records.size()), records.begin()));
  decode_plane_blocks(
      reader, word_count,
      {reinterpret_cast<std::uint32_t*>(records.data()), records.size() / sizeof(std::uint32_t)});
}

void SectionCodec::append_keys(Bytes& message, Rank peer, std::span<const SweepKey> keys) {
  append_varint(message, 2 * keys.size() + (keys[0].is_heavy() ? 1 : 0));
  if (is_local(peer)) return message.append(std::as_bytes(keys));

  const unsigned dictionary_bits = get_bit_width(keys.size()) + 1;
  dictionary_.assign(std::size_t{1} << dictionary_bits, 0);
  coded_keys_.resize(keys.size());
  fingerprints_.resize(keys.size() + 1);
  const auto [dictionary, coded, fingerprints] =
      std::tuple(dictionary_.data(), coded_keys_.data(), fingerprints_.data());
  fingerprints[0] = keys[0].fingerprint ^ 1;  // Equal to none of the section.
  std::uint32_t entry_count = 1;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const SweepKey& key = keys[index];
    std::uint16_t& entry = dictionary[key.fingerprint >> (64 - dictionary_bits)];
    const bool is_known = fingerprints[entry] == key.fingerprint;
    coded[index] = {key.block, key.first_state, key.weighted_size, key.radius,
                    select_value<std::uint32_t>(is_known, entry, 0U)};
    entry = static_cast<std::uint16_t>(select_value<std::uint32_t>(is_known, entry, entry_count));
    fingerprints[entry_count] = key.fingerprint;
    entry_count += static_cast<std::uint32_t>(!is_known);
  }
  append_words(message, /*is_copied=*/false, std::as_bytes(std::span(coded_keys_)), kWordCount<CodedKey>);

  const unsigned size = get_fingerprint_size(keys[0].is_heavy());
  const std::size_t offset = message.size();
  message.resize(offset + entry_count * sizeof(std::uint64_t));
  std::byte* output = &message[offset];
  for (std::uint32_t entry = 1; entry < entry_count; ++entry, output += size) {
    const std::uint64_t leading_bytes = fingerprints[entry] >> (64 - 8 * size);
    std::memcpy(output, &leading_bytes, sizeof leading_bytes);
  }
  message.resize(output - message.data());
}

std::span<SweepKey> SectionCodec::read_keys(ByteReader& reader, Rank peer) {
  const std::uint32_t header = read_index(reader, 2 * kMaxSectionKeyCount + 2);
  if (header < 2) throw CorruptDataError("section has no keys");
  keys_.resize(header / 2);
  if (is_local(peer)) {
    read_words(reader, /*is_copied=*/true, std::as_writable_bytes(std::span(keys_)), 0);
    return keys_;
  }
  coded_keys_.resize(keys_.size());
  read_words(reader, /*is_copied=*/false, std::as_writable_bytes(std::span(coded_keys_)),
             kWordCount<CodedKey>);
  std::size_t fingerprint_count = 0;
  std::uint32_t max_entry = 1;
  for (const CodedKey& key : coded_keys_) {
    fingerprint_count += static_cast<std::size_t>(key.entry == 0);
    max_entry = std::max(max_entry, key.entry);
  }
  if (max_entry > fingerprint_count) throw CorruptDataError("key refers to a missing fingerprint");
  const std::size_t size = get_fingerprint_size(header % 2 != 0);
  // The columns precede the fingerprints, so the 8 bytes that end with one are readable.
  const std::byte* fingerprints = reader.read_bytes(fingerprint_count * size).data();

  const std::uint64_t mask = ~std::uint64_t{0} << (64 - 8 * size) & ~std::uint64_t{1};
  std::uint32_t entry_count = 0;
  SweepKey* output = keys_.data();
  for (const CodedKey& key : coded_keys_) {
    entry_count += static_cast<std::uint32_t>(key.entry == 0);
    const std::uint32_t entry = select_value(key.entry == 0, entry_count, key.entry);
    std::uint64_t bytes = 0;
    std::memcpy(&bytes, fingerprints + entry * size - sizeof bytes, sizeof bytes);
    *output++ = {(bytes & mask) | header % 2,
                 key.block,
                 key.first_state,
                 key.weighted_size,
                 static_cast<Radius>(key.radius),
                 static_cast<CompactRank>(peer)};
  }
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
  append_words(message, /*is_copied=*/false, std::as_bytes(std::span(outcomes_)), 1);
  append_words(message, /*is_copied=*/false, std::as_bytes(std::span(new_blocks_.data(), end)),
               kWordCount<NewBlock>);
}

void SectionCodec::read_assignments(ByteReader& reader, Rank peer, std::span<SweepAssignment> assignments) {
  if (is_local(peer)) return read_words(reader, /*is_copied=*/true, std::as_writable_bytes(assignments), 0);
  outcomes_.resize(assignments.size());
  read_words(reader, /*is_copied=*/false, std::as_writable_bytes(std::span(outcomes_)), 1);
  std::size_t new_count = 0;
  for (const std::uint32_t outcome : outcomes_) new_count += outcome / kIsNewBit % 2;
  new_blocks_.resize(new_count + 1);
  new_blocks_[0] = {};
  read_words(reader, /*is_copied=*/false, std::as_writable_bytes(std::span(new_blocks_).subspan(1)),
             kWordCount<NewBlock>);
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
