// For every kStableBlockSize records, each column has one block.
// A block starts with a mode byte. With kDeltaFlag, the first difference follows as a zigzag varint and the
// values are the remaining differences. The other bits of the mode select the packing of the values:
//  - a width from 0 to 32: a zigzag varint minimum, then each value less the minimum in that many bits;
//  - kBytePacking: a 2-bit size code per value, then the zigzag values in 0, 1, 2 or 4 bytes each.
#include "base/stable_codec.h"

#include <hwy/highway.h>

#include <array>
#include <bit>

#include "base/value_extent.h"
#include "base/varint.h"

namespace dfamin {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Word = std::uint32_t;

constexpr std::size_t kBlockSize = kStableBlockSize;
constexpr unsigned kDeltaFlag = 0x80;
constexpr unsigned kBytePacking = 33;
/// The packing loops work on whole groups, so they read or overwrite this many bytes after the last value.
constexpr std::size_t kPaddingSize = 40;
constexpr std::size_t kBitGroupSize = 8;
constexpr std::size_t kByteGroupSize = 4;

/// Values are followed by room for one group.
using Block = std::array<Word, kBlockSize + kBitGroupSize>;
using PaddedPayload = std::array<std::byte, sizeof(Block) + kPaddingSize>;

struct Packing {
  unsigned mode = 0;
  Word minimum = 0;
  std::size_t size = 0;
};

constexpr unsigned get_coded_size(unsigned size_code) { return (1U << size_code) >> 1; }
constexpr std::size_t get_zigzag_size(Word value) {
  return (std::bit_width(encode_zigzag(value) | 1) + 6) / 7;
}

/// The byte shuffles between a group of values and its packed form.
struct ByteGroup {
  std::array<std::uint8_t, 16> packing;
  std::array<std::uint8_t, 16> unpacking;
  std::uint8_t size;
};

/// Indexed by the size codes of the group.
constexpr auto kByteGroups = [] {
  constexpr std::uint8_t kZeroByte = 0x80;
  std::array<ByteGroup, 256> groups{};
  for (unsigned codes = 0; codes < groups.size(); ++codes) {
    ByteGroup& group = groups[codes];
    for (std::uint8_t byte = 0; byte < 16; ++byte) {
      group.unpacking[byte] = kZeroByte;
      if (byte % 4U >= get_coded_size(codes >> (byte / 4 * 2) & 3)) continue;
      group.packing[group.size] = byte;
      group.unpacking[byte] = group.size++;
    }
  }
  return groups;
}();

/// Reads and writes 16 bytes.
void shuffle_bytes(const void* input, const std::array<std::uint8_t, 16>& indexes, void* output) {
  const hn::Full128<std::uint8_t> tag;
  hn::StoreU(hn::TableLookupBytesOr0(hn::LoadU(tag, static_cast<const std::uint8_t*>(input)),
                                     hn::LoadU(tag, indexes.data())),
             tag, static_cast<std::uint8_t*>(output));
}

Packing choose_packing(std::span<const Word> values) {
  const auto [minimum, maximum, coded_size] = measure_values(values);
  const unsigned width = std::bit_width(static_cast<Word>(maximum) - static_cast<Word>(minimum));
  const Packing bits{width, static_cast<Word>(minimum),
                     get_zigzag_size(minimum) + (values.size() * width + 7) / 8};
  const Packing bytes{kBytePacking, 0, (values.size() + 3) / 4 + coded_size};
  return bits.size <= bytes.size ? bits : bytes;
}

/// A group takes `kWidth` bytes, so all its shifts are constants.
template <unsigned kWidth>
void pack_width(const Word* values, std::size_t count, Word minimum, std::byte* output) {
  for (const Word* end = values + count; values < end; values += kBitGroupSize, output += kWidth) {
    std::array<std::uint64_t, sizeof(Word) + 1> words{};
#pragma GCC unroll 8
    for (unsigned lane = 0; lane < kBitGroupSize; ++lane) {
      const std::uint64_t value = Word{values[lane] - minimum};
      const unsigned bit = lane * kWidth;
      words[bit / 64] |= value << (bit % 64);
      if (bit % 64 + kWidth > 64) words[bit / 64 + 1] = value >> (-bit % 64);
    }
#pragma GCC unroll 4
    for (std::size_t word = 0; word * 8 < kWidth; ++word) std::memcpy(output + word * 8, &words[word], 8);
  }
}

template <unsigned kWidth>
void unpack_width(const std::byte* payload, std::size_t count, Word minimum, Word* values) {
  for (const Word* end = values + count; values < end; values += kBitGroupSize, payload += kWidth) {
#pragma GCC unroll 8
    for (unsigned lane = 0; lane < kBitGroupSize; ++lane) {
      std::uint64_t bits = 0;
      std::memcpy(&bits, payload + lane * kWidth / 8, sizeof bits);
      values[lane] =
          minimum + static_cast<Word>(bits >> (lane * kWidth % 8) & ((std::uint64_t{1} << kWidth) - 1));
    }
  }
}

/// pack_width and unpack_width, indexed by the width.
constexpr auto kBitCoders = []<unsigned... kWidths>(std::integer_sequence<unsigned, kWidths...>) {
  return std::array{std::pair{&pack_width<kWidths>, &unpack_width<kWidths>}...};
}
(std::make_integer_sequence<unsigned, 33>());

/// Overwrites the rest of the last group of `values`.
void pack_bits(std::span<Word> values, Word minimum, unsigned width, std::byte* output) {
  std::fill_n(values.data() + values.size(), kBitGroupSize, minimum);
  kBitCoders[width].first(values.data(), values.size(), minimum,
                          write_varint(encode_zigzag(minimum), output));
}

/// Overwrites `values`.
void pack_bytes(std::span<Word> values, std::byte* output) {
  std::array<std::uint8_t, kBlockSize> size_codes{};
  for (std::size_t index = 0; index < values.size(); ++index) {
    const Word zigzag = values[index] = encode_zigzag(values[index]);
    size_codes[index] = unsigned{zigzag != 0} + unsigned{zigzag >> 8 != 0} + unsigned{zigzag >> 16 != 0};
  }
  std::byte* payload = output + (values.size() + 3) / 4;
  for (std::size_t first = 0; first < values.size(); first += kByteGroupSize) {
    Word codes = 0;
    std::memcpy(&codes, &size_codes[first], sizeof codes);
    codes = codes * 0x01041040 >> 24;  // Collects the low two bits of each byte.
    *output++ = static_cast<std::byte>(codes);
    shuffle_bytes(&values[first], kByteGroups[codes].packing, payload);
    payload += kByteGroups[codes].size;
  }
}

/// `values` start a Block, which is overwritten. `previous` is the column's last value in the preceding
/// block. Returns the end of the output.
std::byte* encode_block(std::span<Word> values, Word previous, std::byte* output) {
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

/// Consumes `size` bytes, and returns their address, or that of a copy if the padding is not readable.
const std::byte* read_padded(ByteReader& reader, std::size_t size, PaddedPayload& copy) {
  const ByteSpan payload = reader.read_bytes(size);
  if (reader.get_remaining().size() >= kPaddingSize) return payload.data();
  std::fill_n(std::ranges::copy(payload, copy.begin()).out, kPaddingSize, std::byte{0});
  return copy.data();
}

void unpack_bits(ByteReader& reader, unsigned width, std::span<Word> values) {
  if (width > 32) throw CorruptDataError("record block has a width above 32 bits");
  const Word minimum = decode_zigzag(read_varint(reader));
  PaddedPayload copy;
  const std::byte* payload = read_padded(reader, (values.size() * width + 7) / 8, copy);
  kBitCoders[width].second(payload, values.size(), minimum, values.data());
}

void unpack_bytes(ByteReader& reader, std::span<Word> values) {
  const ByteSpan size_codes = reader.read_bytes((values.size() + 3) / 4);
  std::size_t payload_size = 0;
  for (const std::byte codes : size_codes) payload_size += kByteGroups[std::to_integer<unsigned>(codes)].size;
  PaddedPayload copy;
  const std::byte* payload = read_padded(reader, payload_size, copy);
  Word* next = values.data();
  for (const std::byte codes : size_codes) {
    const ByteGroup& group = kByteGroups[std::to_integer<unsigned>(codes)];
    shuffle_bytes(payload, group.unpacking, next);
    payload += group.size;
    next += kByteGroupSize;
  }
  for (Word& value : values) value = decode_zigzag(value);
}

/// `values` start a Block.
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

/// Calls `visit(word_count)`, with a constant for the most common values, whose copies then vectorize.
void visit_stride(std::size_t word_count, auto visit) {
  if (word_count == 1) return visit(std::integral_constant<std::size_t, 1>());
  if (word_count == 2) return visit(std::integral_constant<std::size_t, 2>());
  visit(word_count);
}

}  // namespace

std::byte* encode_stable_blocks(ByteSpan records, std::size_t word_count, std::byte* output) {
  const std::size_t record_count = records.size() / (word_count * sizeof(Word));
  Block block;
  for (std::size_t first = 0; first < record_count; first += kBlockSize) {
    const std::span<Word> values = std::span(block).first(std::min(kBlockSize, record_count - first));
    for (std::size_t column = 0; column < word_count; ++column) {
      const std::size_t offset = first * word_count + column;
      visit_stride(word_count, [&](auto stride) {
        for (std::size_t row = 0; row < values.size(); ++row)
          values[row] = load_word(records, offset + row * stride);
      });
      output = encode_block(values, first == 0 ? 0 : load_word(records, offset - word_count), output);
    }
  }
  return output;
}

void decode_stable_blocks(ByteReader& reader, std::size_t word_count, std::span<Word> words) {
  const std::size_t record_count = words.size() / word_count;
  Block block;
  for (std::size_t first = 0; first < record_count; first += kBlockSize) {
    const std::span<Word> values = std::span(block).first(std::min(kBlockSize, record_count - first));
    for (std::size_t column = 0; column < word_count; ++column) {
      const std::size_t offset = first * word_count + column;
      decode_block(reader, first == 0 ? 0 : words[offset - word_count], values);
      visit_stride(word_count, [&](auto stride) {
        for (std::size_t row = 0; row < values.size(); ++row) words[offset + row * stride] = values[row];
      });
    }
  }
}

}  // namespace dfamin
