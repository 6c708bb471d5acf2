// Layout: a byte `word_count`, a varint record count, and for every 128 records one block per column.
// A block starts with a mode byte. With kDeltaFlag, the first difference follows as a zigzag varint and the
// values are the remaining differences. The other bits of the mode select the packing of the values:
//  - a width from 0 to 32: a zigzag varint minimum, then each value less the minimum in that many bits;
//  - kBytePacking: a 2-bit size code per value, then the zigzag values in 0, 1, 2 or 4 bytes each.
#include "base/record_codec.h"

#include <array>
#include <bit>
#include <limits>

#include "base/varint.h"

namespace dfamin {
namespace {

using Word = std::uint32_t;

constexpr std::size_t kBlockSize = 128;
constexpr unsigned kDeltaFlag = 0x80;
constexpr unsigned kBytePacking = 33;
/// Includes the bytes that a packing loop overwrites or reads after the last value.
constexpr std::size_t kMaxBlockOverhead = 1 + 2 * kMaxVarint32Size + sizeof(std::uint64_t);

using Block = std::array<Word, kBlockSize>;
using PaddedPayload = std::array<std::byte, sizeof(Block) + sizeof(std::uint64_t)>;

struct Packing {
  unsigned mode = 0;
  Word minimum = 0;
  std::size_t size = 0;
};

constexpr unsigned get_size_code(Word zigzag) {
  return unsigned{zigzag != 0} + unsigned{zigzag >> 8 != 0} + unsigned{zigzag >> 16 != 0};
}
constexpr unsigned get_coded_size(unsigned size_code) { return (1U << size_code) >> 1; }
constexpr std::size_t get_zigzag_size(Word value) {
  return (std::bit_width(encode_zigzag(value) | 1) + 6) / 7;
}

Packing choose_packing(std::span<const Word> values) {
  std::int32_t minimum = std::numeric_limits<std::int32_t>::max();
  std::int32_t maximum = std::numeric_limits<std::int32_t>::min();
  unsigned coded_size = 0;
  for (const Word value : values) {
    minimum = std::min(minimum, static_cast<std::int32_t>(value));
    maximum = std::max(maximum, static_cast<std::int32_t>(value));
    const Word zigzag = encode_zigzag(value);
    coded_size += get_size_code(zigzag) + unsigned{zigzag >> 16 != 0};
  }
  const unsigned width = std::bit_width(static_cast<Word>(maximum) - static_cast<Word>(minimum));
  const Packing bits{width, static_cast<Word>(minimum),
                     get_zigzag_size(minimum) + (values.size() * width + 7) / 8};
  const Packing bytes{kBytePacking, 0, (values.size() + 3) / 4 + coded_size};
  return bits.size <= bytes.size ? bits : bytes;
}

void pack_bits(std::span<const Word> values, Word minimum, unsigned width, std::byte* output) {
  output = write_varint(encode_zigzag(minimum), output);
  if (width == 0) return;
  std::uint64_t pending = 0;
  unsigned pending_bits = 0;
  for (const Word value : values) {
    pending |= std::uint64_t{value - minimum} << pending_bits;
    pending_bits += width;
    std::memcpy(output, &pending, sizeof pending);
    output += pending_bits / 8;
    pending >>= pending_bits & ~7U;
    pending_bits &= 7;
  }
}

void pack_bytes(std::span<const Word> values, std::byte* output) {
  std::byte* size_codes = output;
  output += (values.size() + 3) / 4;
  for (std::size_t first = 0; first < values.size(); first += 4) {
    unsigned group_codes = 0;
    for (std::size_t lane = 0; lane < 4 && first + lane < values.size(); ++lane) {
      const Word zigzag = encode_zigzag(values[first + lane]);
      std::memcpy(output, &zigzag, sizeof zigzag);
      output += get_coded_size(get_size_code(zigzag));
      group_codes |= get_size_code(zigzag) << (2 * lane);
    }
    *size_codes++ = static_cast<std::byte>(group_codes);
  }
}

/// `previous` is the column's last value in the preceding block. Returns the end of the output.
std::byte* encode_block(std::span<const Word> values, Word previous, std::byte* output) {
  Block delta_storage;
  const std::span<Word> deltas = std::span(delta_storage).first(values.size() - 1);
  for (std::size_t index = 0; index < deltas.size(); ++index)
    deltas[index] = values[index + 1] - values[index];

  Packing packing = choose_packing(values);
  const Packing delta_packing = packing.mode == 0 ? packing : choose_packing(deltas);
  if (get_zigzag_size(values[0] - previous) + delta_packing.size < packing.size) {
    packing = delta_packing;
    *output++ = static_cast<std::byte>(packing.mode | kDeltaFlag);
    output = write_varint(encode_zigzag(values[0] - previous), output);
    values = deltas;
  } else {
    *output++ = static_cast<std::byte>(packing.mode);
  }
  if (packing.mode == kBytePacking) {
    pack_bytes(values, output);
  } else {
    pack_bits(values, packing.minimum, packing.mode, output);
  }
  return output + packing.size;
}

/// Consumes `size` bytes, and returns their address, or that of a copy if 8 more bytes are not readable.
const std::byte* read_padded(ByteReader& reader, std::size_t size, PaddedPayload& copy) {
  const ByteSpan payload = reader.read_bytes(size);
  if (reader.get_remaining().size() >= sizeof(std::uint64_t)) return payload.data();
  std::fill_n(std::ranges::copy(payload, copy.begin()).out, sizeof(std::uint64_t), std::byte{0});
  return copy.data();
}

Word load_bits(const std::byte* payload, std::size_t first_bit, unsigned width) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, payload + first_bit / 8, sizeof bits);
  return static_cast<Word>((bits >> (first_bit % 8)) & ((std::uint64_t{1} << width) - 1));
}

void unpack_bits(ByteReader& reader, unsigned width, std::span<Word> values) {
  if (width > 32) throw CorruptDataError("record block has a width above 32 bits");
  const Word minimum = decode_zigzag(read_varint(reader));
  if (width == 0) {
    std::ranges::fill(values, minimum);
    return;
  }
  PaddedPayload copy;
  const std::byte* payload = read_padded(reader, (values.size() * width + 7) / 8, copy);
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = minimum + load_bits(payload, index * width, width);
  }
}

void unpack_bytes(ByteReader& reader, std::span<Word> values) {
  const ByteSpan size_codes = reader.read_bytes((values.size() + 3) / 4);
  std::size_t payload_size = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = get_coded_size((std::to_integer<unsigned>(size_codes[index / 4]) >> (index % 4 * 2)) & 3);
    payload_size += values[index];
  }
  PaddedPayload copy;
  const std::byte* payload = read_padded(reader, payload_size, copy);
  for (Word& value : values) {
    const unsigned size = value;
    value = decode_zigzag(load_bits(payload, 0, 8 * size));
    payload += size;
  }
}

void decode_block(ByteReader& reader, Word previous, std::span<Word> values) {
  const auto mode = reader.read_value<std::uint8_t>();
  const bool is_delta = (mode & kDeltaFlag) != 0;
  if (is_delta) {
    values[0] = previous += decode_zigzag(read_varint(reader));
    values = values.subspan(1);
  }
  if ((mode & ~kDeltaFlag) == kBytePacking) {
    unpack_bytes(reader, values);
  } else {
    unpack_bits(reader, mode & ~kDeltaFlag, values);
  }
  if (is_delta) {
    for (Word& value : values) value = previous += value;
  }
}

Word load_word(ByteSpan records, std::size_t index) {
  Word word = 0;
  std::memcpy(&word, records.data() + index * sizeof word, sizeof word);
  return word;
}

}  // namespace

Bytes encode_records(ByteSpan records, std::uint32_t word_count) {
  assert(word_count >= 1 && word_count <= 255 && records.size() % (word_count * sizeof(Word)) == 0);
  const std::size_t record_count = records.size() / (word_count * sizeof(Word));
  Bytes encoded(records.size() + ((record_count / kBlockSize + 1) * word_count + 1) * kMaxBlockOverhead);
  encoded[0] = static_cast<std::byte>(word_count);
  std::byte* output = write_varint(record_count, &encoded[1]);
  Block block;
  for (std::size_t first = 0; first < record_count; first += kBlockSize) {
    const std::span<Word> values = std::span(block).first(std::min(kBlockSize, record_count - first));
    for (std::size_t column = 0; column < word_count; ++column) {
      const std::size_t offset = first * word_count + column;
      for (std::size_t row = 0; row < values.size(); ++row)
        values[row] = load_word(records, offset + row * word_count);
      output = encode_block(values, first == 0 ? 0 : load_word(records, offset - word_count), output);
    }
  }
  encoded.resize(output - encoded.data());
  return encoded;
}

Bytes decode_records(ByteSpan encoded) {
  ByteReader reader(encoded);
  const std::size_t word_count = reader.read_value<std::uint8_t>();
  const std::uint64_t record_count = read_varint(reader);
  if (word_count == 0 || record_count / kBlockSize > encoded.size() / word_count / 2) {
    throw CorruptDataError("record count exceeds what the encoded size can hold");
  }
  Buffer<Word> words(record_count * word_count);
  Block block;
  for (std::size_t first = 0; first < record_count; first += kBlockSize) {
    const std::span<Word> values = std::span(block).first(std::min(kBlockSize, record_count - first));
    for (std::size_t column = 0; column < word_count; ++column) {
      const std::size_t offset = first * word_count + column;
      decode_block(reader, first == 0 ? 0 : words[offset - word_count], values);
      for (std::size_t row = 0; row < values.size(); ++row) words[offset + row * word_count] = values[row];
    }
  }
  if (!reader.get_remaining().empty()) throw CorruptDataError("encoded records have trailing bytes");
  return std::move(words).reinterpret_as<std::byte>();
}

}  // namespace dfamin
