#include "storage/fragment_record.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "base/format_version.h"
#include "base/hash.h"
#include "base/serialization.h"
#include "storage/wide_code.h"

namespace dfamin::storage {
namespace {

constexpr FormatVersion kFragmentFormat{"fragment", 1};
constexpr std::array<char, 7> kMagic = {'D', 'F', 'A', 'F', 'R', 'A', 'G'};
constexpr std::uint8_t kVersionDigit = '0' + kFragmentFormat.current;

struct RecordHeader {
  std::array<char, 7> magic = kMagic;
  std::uint8_t version_digit = kVersionDigit;
  FragmentId fragment;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(RecordHeader) == kRecordHeaderSize && Serializable<RecordHeader>);

std::uint64_t hash_identity(const FragmentId& fragment) { return XXH3_64bits(&fragment, sizeof fragment); }

Bytes compute_checksums(const FragmentId& fragment, std::uint64_t first_block, ByteSpan blocks) {
  const std::uint64_t identity = hash_identity(fragment);
  ByteWriter writer;
  for (std::uint64_t block = first_block; !blocks.empty(); ++block) {
    const std::size_t size = std::min(blocks.size(), kBlockSize);
    writer.write_value(XXH3_64bits_withSeed(blocks.data(), size, identity ^ mix_bits(block)));
    blocks = blocks.subspan(size);
  }
  return writer.take_bytes();
}

/// Fills in the header and checksums of a record whose payload is complete.
void finalize_record(const FragmentId& fragment, Bytes& record) {
  const RecordHeader header{.fragment = fragment, .checksum = hash_identity(fragment)};
  std::memcpy(record.data(), &header, sizeof header);
  const ByteSpan payload = ByteSpan(record).subspan(get_payload_offset(fragment));
  std::ranges::copy(compute_checksums(fragment, 0, payload), record.data() + sizeof header);
}

}  // namespace

void validate_range(std::uint64_t offset, std::uint64_t size, std::uint64_t total_size) {
  if (offset > total_size || size > total_size - offset) {
    throw CorruptDataError(
        fmt::format("range of {} bytes at offset {} exceeds the stored size {}", size, offset, total_size));
  }
}

std::uint64_t get_fragment_size(const FragmentId& fragment) {
  const std::uint64_t half_count = 2 * std::uint64_t{fragment.get_wide_data_count()};
  if (half_count == 0) return get_fragment_size(fragment.segment);
  return (fragment.segment.size + half_count - 1) / half_count * 2;
}

std::uint64_t get_payload_offset(const FragmentId& fragment) {
  return kRecordHeaderSize + kChecksumSize * count_blocks(get_fragment_size(fragment));
}

std::uint64_t get_record_size(const FragmentId& fragment) {
  return get_payload_offset(fragment) + get_fragment_size(fragment);
}

Bytes make_record(const FragmentId& fragment, ByteSpan payload) {
  Bytes record(get_payload_offset(fragment));
  record.append(payload);
  finalize_record(fragment, record);
  return record;
}

std::vector<Bytes> encode_fragments(std::span<const FragmentId> fragments, ByteSpan content) {
  if (fragments.empty()) return {};
  const FragmentId& first = fragments.front();
  const bool is_wide = first.get_wide_data_count() > 0;
  const std::uint64_t fragment_size = get_fragment_size(first);
  std::vector<SourceFragment> data(is_wide ? first.get_wide_data_count()
                                           : get_locator(first.segment).data_count);
  std::vector<Bytes> padded_fragments;
  for (std::uint32_t index = 0; index < data.size(); ++index) {
    ByteSpan bytes = content.first(std::min(content.size(), fragment_size));
    content = content.subspan(bytes.size());
    if (bytes.size() < fragment_size) {
      Bytes& padded = padded_fragments.emplace_back(fragment_size, std::byte{0});
      std::ranges::copy(bytes, padded.data());
      bytes = padded;
    }
    data[index] = {index, bytes.data()};
  }
  std::vector<Bytes> records;
  std::vector<TargetFragment> parity;
  for (const FragmentId& fragment : fragments) {
    const TargetFragment target{
        static_cast<std::uint16_t>(fragment.index),
        records.emplace_back(get_record_size(first)).data() + get_payload_offset(first)};
    if (target.index < data.size()) {
      std::copy_n(data[target.index].data, fragment_size, target.data);
    } else {
      parity.push_back(target);
    }
  }
  (is_wide ? compute_wide_fragments : compute_fragments)(data, parity, fragment_size);
  for (std::size_t index = 0; index < records.size(); ++index)
    finalize_record(fragments[index], records[index]);
  return records;
}

std::vector<Bytes> encode_segment(std::uint64_t job_id, const SegmentRef& segment, ByteSpan content) {
  std::vector<FragmentId> fragments(get_locator(segment).fragment_count);
  for (std::size_t index = 0; index < fragments.size(); ++index) fragments[index] = {job_id, segment, index};
  return encode_fragments(fragments, content);
}

std::optional<FragmentId> parse_record_header(ByteSpan bytes) {
  if (bytes.size() < kRecordHeaderSize) return std::nullopt;
  const auto header = ByteReader(bytes).read_value<RecordHeader>();
  const bool is_intact = header.magic == kMagic && header.version_digit == kVersionDigit &&
                         header.checksum == hash_identity(header.fragment) &&
                         get_locator(header.fragment.segment).data_count > 0 &&
                         header.fragment.segment.size <= kMaxMessageSize;
  return is_intact ? std::make_optional(header.fragment) : std::nullopt;
}

std::uint8_t parse_newer_version(ByteSpan bytes) {
  if (bytes.size() < kRecordHeaderSize) return 0;
  const auto header = ByteReader(bytes).read_value<RecordHeader>();
  return header.magic == kMagic && header.version_digit > kVersionDigit ? header.version_digit - '0' : 0;
}

std::string describe_newer_version(std::uint8_t version) {
  return fmt::format("the fragment format has version {}, expected {}", version, kFragmentFormat.current);
}

bool verify_blocks(const FragmentId& fragment, std::uint64_t first_block, ByteSpan blocks,
                   ByteSpan checksums) {
  return std::ranges::equal(compute_checksums(fragment, first_block, blocks), checksums);
}

}  // namespace dfamin::storage
