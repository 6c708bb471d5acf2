// Layout: a zero byte for RecordCoding::kCompact, a byte `word_count`, a varint record count, and the blocks.
#include "base/record_codec.h"

#include "base/plane_codec.h"
#include "base/stable_codec.h"
#include "base/trailing_bytes.h"
#include "base/varint.h"

namespace dfamin {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint32_t);
constexpr std::size_t kMaxHeaderSize = 12;
constexpr std::size_t kMinBlockSize = 2;

}  // namespace

Bytes encode_records(ByteSpan records, std::uint32_t word_count, RecordCoding coding) {
  assert(word_count >= 1 && word_count <= 255 && records.size() % (word_count * kWordSize) == 0);
  const std::size_t record_count = records.size() / (word_count * kWordSize);
  const std::size_t block_count =
      (record_count / std::min(kStableBlockSize, kPlaneBlockSize) + 1) * word_count;
  Bytes encoded(kMaxHeaderSize + records.size() + block_count * kMaxBlockOverhead + kBlockPaddingSize);
  std::byte* output = encoded.data();
  if (coding == RecordCoding::kCompact) *output++ = std::byte{0};
  *output++ = static_cast<std::byte>(word_count);
  output = write_varint(record_count, output);
  output = coding == RecordCoding::kCompact ? encode_plane_blocks(records, word_count, output)
                                            : encode_stable_blocks(records, word_count, output);
  encoded.resize(output - encoded.data());
  return encoded;
}

Bytes decode_records(ByteSpan encoded, std::size_t max_size) {
  ByteReader reader(encoded);
  std::size_t word_count = reader.read_value<std::uint8_t>();
  const bool is_compact = word_count == 0;
  if (is_compact) word_count = reader.read_value<std::uint8_t>();
  const std::uint64_t record_count = read_varint(reader);
  if (word_count == 0 || record_count / (is_compact ? kPlaneBlockSize : kStableBlockSize) >
                             encoded.size() / word_count / kMinBlockSize)
    throw CorruptDataError("record count exceeds what the encoded size can hold");
  if (record_count * word_count * kWordSize > max_size)
    throw CorruptDataError("record count exceeds the expected one");
  Buffer<std::uint32_t> words(record_count * word_count);
  (is_compact ? decode_plane_blocks : decode_stable_blocks)(reader, word_count, words);
  reject_trailing_bytes(reader, "encoding of records");
  return std::move(words).reinterpret_as<std::byte>();
}

}  // namespace dfamin
