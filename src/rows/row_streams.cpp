#include "rows/row_streams.h"

#include "automaton/zstd_frame.h"
#include "base/hash.h"
#include "base/record_codec.h"
#include "base/varint.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr int kCompressionLevel = 1;
constexpr std::size_t kMaxSymbolSetCount = 1 << 16;
/// Rows with more patches than this on average have too little structure for TargetModel.
constexpr std::size_t kMaxModeledPatchCount = 24;

enum class TargetCoding : std::uint8_t { kModeled, kBitPacked, kCached };

void write_stream(ByteSpan stream, ByteWriter& writer) {
  writer.write_value<std::uint32_t>(narrow_cast(stream.size()));
  writer.write_bytes(stream);
}

ByteSpan read_stream(ByteReader& reader) { return reader.read_bytes(reader.read_value<std::uint32_t>()); }

Bytes compress_bytes(ByteSpan bytes) {
  Bytes frame;
  compress_frame(bytes, kCompressionLevel, frame);
  return frame;
}

/// `get_code(index)` is called in order, and returns at most 35 bits.
template <typename GetCode>
Bytes compress_varints(std::size_t count, GetCode get_code) {
  Bytes varints(count * kMaxVarint32Size);
  std::byte* end = varints.data();
  for (std::size_t index = 0; index < count; ++index) end = write_varint(get_code(index), end);
  return compress_bytes({varints.data(), end});
}

/// Parses varints from consecutive blocks of bytes.
class VarintParser {
 public:
  /// Writes the values that end in `bytes` to `codes`, which has room for one per byte. Returns their count.
  std::size_t parse_block(ByteSpan bytes, std::uint64_t* codes) {
    std::byte all_bits{};
    for (const std::byte byte : bytes) all_bits |= byte;
    if (!is_inside_value() && all_bits < std::byte{0x80}) {
      std::ranges::transform(bytes, codes,
                             [](std::byte byte) { return std::to_integer<std::uint64_t>(byte); });
      return bytes.size();
    }
    // The lengths are unpredictable, so each byte takes the same steps.
    std::size_t count = 0;
    for (const std::byte byte : bytes) {
      const std::uint64_t continues = -(std::to_integer<std::uint64_t>(byte) >> 7);
      code_ |= (std::to_integer<std::uint64_t>(byte) & 0x7F) << (shift_ % 64);
      codes[count] = code_;
      count += continues + 1;
      code_ &= continues;
      shift_ = (shift_ + 7) & continues;
    }
    return count;
  }

  bool is_inside_value() const { return shift_ != 0; }

 private:
  std::uint64_t code_ = 0;
  std::uint64_t shift_ = 0;
};

/// Sets `values[index]` to `get_value(index, code)`, in order.
template <typename T, typename GetValue>
[[gnu::flatten]] void decompress_varints(ByteSpan frame, std::size_t max_count, Buffer<T>& values,
                                         GetValue get_value) {
  constexpr std::size_t kBlockSize = 512;
  const Bytes varints = decompress_frame(frame, max_count * kMaxVarint32Size);
  values.resize(std::min(max_count, varints.size()));
  std::array<std::uint64_t, kBlockSize> codes;
  VarintParser parser;
  std::size_t count = 0;
  for (std::size_t first = 0; first < varints.size(); first += kBlockSize) {
    const std::size_t code_count =
        parser.parse_block({&varints[first], std::min(kBlockSize, varints.size() - first)}, codes.data());
    if (code_count > max_count - count) throw CorruptDataError("stream of encoded rows has too many values");
    for (std::size_t index = 0; index < code_count; ++index, ++count)
      values[count] = static_cast<T>(get_value(count, codes[index]));
  }
  if (parser.is_inside_value()) throw CorruptDataError("stream of encoded rows ends inside a value");
  values.resize(count);
}

/// Codes a target as its difference from the nearest of two predictions.
class TargetModel {
 public:
  /// The model owns no memory, so that a loop can keep it in registers.
  TargetModel(const PackedRows& packed, Buffer<std::uint32_t>& storage) {
    storage.assign(packed.symbol_count + packed.symbol_sets.size(), 0);
    last_targets_ = storage;
  }

  std::uint64_t encode_target(std::uint16_t symbol, std::uint32_t target) {
    const std::uint64_t code =
        std::min(std::uint64_t{encode_zigzag(target - max_target_)} << 1,
                 std::uint64_t{encode_zigzag(target - last_targets_[symbol])} << 1 | 1);
    record_target(symbol, target, code);
    return code;
  }

  std::uint32_t decode_target(std::uint16_t symbol, std::uint64_t code) {
    const std::uint32_t prediction = max_target_ ^ ((max_target_ ^ last_targets_[symbol]) & get_mask(code));
    const std::uint32_t target = decode_zigzag(get_low_bits(code >> 1)) + prediction;
    record_target(symbol, target, code);
    return target;
  }

 private:
  /// All ones if `code` is relative to the symbol's last target. A branch on that would be unpredictable.
  static std::uint32_t get_mask(std::uint64_t code) { return -static_cast<std::uint32_t>(code & 1); }

  void record_target(std::uint16_t symbol, std::uint32_t target, std::uint64_t code) {
    last_targets_[symbol] ^= (last_targets_[symbol] ^ target) & get_mask(code);
    max_target_ = std::max(max_target_, target);
  }

  std::span<std::uint32_t> last_targets_;
  std::uint32_t max_target_ = 0;
};

/// TargetCoding::kCached divides each target into a *prefix* and some low bits, and has a direct-mapped cache
/// of recent prefixes. Its streams are a bit for each target that is set for a miss, the missed prefixes, the
/// slots of the hits, and the low bits. Misses are unpredictable, so no loop branches on them.
constexpr unsigned kCacheSlotBits = 11;
constexpr std::size_t kCacheSlotCount = 1 << kCacheSlotBits;
constexpr std::size_t kFlagsPerWord = 64;

/// Returns the number of low bits that minimizes the size. They pay if nearby targets follow each other, as
/// in a numbering in which each of many workers has a range of states.
unsigned choose_low_bit_count(std::span<const std::uint32_t> targets) {
  constexpr unsigned kMaxLowBitCount = 12;
  // The estimate simulates a share of the prefixes in the same share of the cache.
  constexpr unsigned kSampleBits = 4;
  Buffer<std::uint32_t> sample(targets.size());
  std::size_t sample_size = 0;
  std::uint32_t all_bits = 0;
  for (const std::uint32_t target : targets) {
    all_bits |= sample[sample_size] = target;
    sample_size +=
        static_cast<std::size_t>((target >> kMaxLowBitCount) * 0x85EBCA6BU <= UINT32_MAX >> kSampleBits);
  }
  sample.resize(sample_size);
  std::pair<std::size_t, unsigned> best{SIZE_MAX, 0};
  for (unsigned low_bit_count = 0; low_bit_count <= kMaxLowBitCount; low_bit_count += 2) {
    std::array<std::uint32_t, (kCacheSlotCount >> kSampleBits)> cache{};
    std::size_t hit_count = 0;
    for (const std::uint32_t target : sample) {
      const std::uint32_t prefix = target >> low_bit_count;
      std::uint32_t& cached = cache[hash_to_slot(prefix, kCacheSlotBits - kSampleBits)];
      hit_count += static_cast<std::size_t>(std::exchange(cached, prefix) == prefix);
    }
    const std::size_t bit_count =
        hit_count * (kCacheSlotBits + low_bit_count) + (sample_size - hit_count) * get_bit_width(all_bits);
    best = std::min(best, {bit_count, low_bit_count});
  }
  return best.second;
}

void compress_prefixes(std::span<const std::uint32_t> prefixes, ByteWriter& writer) {
  std::array<std::uint32_t, kCacheSlotCount> cache{};
  Buffer<std::uint64_t> miss_flags;
  Buffer<std::uint32_t> misses(prefixes.size());
  Buffer<std::uint32_t> slots(prefixes.size());
  std::size_t miss_count = 0;
  for (std::size_t first = 0; first < prefixes.size(); first += kFlagsPerWord) {
    std::uint64_t flags = 0;
    for (std::size_t index = first; index < std::min(first + kFlagsPerWord, prefixes.size()); ++index) {
      const std::uint32_t prefix = misses[miss_count] = prefixes[index];
      const std::uint32_t slot = slots[index - miss_count] = hash_to_slot(prefix, kCacheSlotBits);
      const auto is_miss = static_cast<std::uint64_t>(std::exchange(cache[slot], prefix) != prefix);
      flags |= is_miss << index % kFlagsPerWord;
      miss_count += is_miss;
    }
    miss_flags.push_back(flags);
  }
  write_stream(compress_bytes(std::as_bytes(std::span(miss_flags))), writer);
  write_stream(encode_records(std::span(misses).first(miss_count)), writer);
  write_stream(encode_records(std::span(slots).first(prefixes.size() - miss_count)), writer);
}

void decompress_prefixes(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& prefixes) {
  const std::size_t word_count = (count + kFlagsPerWord - 1) / kFlagsPerWord;
  const auto miss_flags = decompress_frame(read_stream(reader), word_count * sizeof(std::uint64_t))
                              .reinterpret_as<std::uint64_t>();
  // The missed prefixes follow the cache, so that one index selects from either.
  Buffer<std::uint32_t> values(kCacheSlotCount, 0);
  values.append(decode_records(read_stream(reader)).reinterpret_as<std::uint32_t>());
  auto slots = decode_records(read_stream(reader)).reinterpret_as<std::uint32_t>();
  std::size_t miss_count = 0;
  for (const std::uint64_t flags : miss_flags) miss_count += std::popcount(flags);
  if (miss_flags.size() != word_count || values.size() != kCacheSlotCount + miss_count ||
      miss_count + slots.size() != count ||
      (count % kFlagsPerWord != 0 && miss_flags.back() >> count % kFlagsPerWord != 0))
    throw CorruptDataError("streams of cached targets disagree in their sizes");
  slots.push_back(0);
  prefixes.resize(count);
  for (std::size_t index = 0, hit_count = 0; index < count; ++index) {
    const std::size_t is_miss = miss_flags[index / kFlagsPerWord] >> index % kFlagsPerWord & 1;
    const std::size_t slot = slots[hit_count] % kCacheSlotCount;
    const std::uint32_t prefix = values[slot ^ ((slot ^ (kCacheSlotCount + index - hit_count)) & -is_miss)];
    prefixes[index] = values[hash_to_slot(prefix, kCacheSlotBits)] = prefix;
    hit_count += 1 - is_miss;
  }
}

void decompress_scattered_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets) {
  const unsigned low_bit_count = reader.read_value<std::uint8_t>();
  decompress_prefixes(reader, count, targets);
  if (low_bit_count == 0) return;
  const auto low_bits = decode_records(read_stream(reader)).reinterpret_as<std::uint32_t>();
  if (low_bits.size() != count || low_bit_count >= std::numeric_limits<std::uint32_t>::digits)
    throw CorruptDataError("low bits of cached targets have the wrong size");
  for (std::size_t index = 0; index < count; ++index)
    targets[index] = targets[index] << low_bit_count | low_bits[index];
}

}  // namespace

void compress_numbers(std::span<const std::uint16_t> numbers, ByteWriter& writer) {
  write_stream(compress_varints(numbers.size(), [&](std::size_t index) { return numbers[index]; }), writer);
}

Buffer<std::uint16_t> decompress_numbers(ByteReader& reader, std::size_t max_count) {
  Buffer<std::uint16_t> numbers;
  decompress_varints(read_stream(reader), max_count, numbers,
                     [](std::size_t /*index*/, std::uint64_t code) { return code; });
  return numbers;
}

// pack_rows numbers symbol sets in order of their first use. Code 0 stands for the next unused one.
void compress_symbols(std::span<const std::uint16_t> symbols, std::uint32_t symbol_count,
                      ByteWriter& writer) {
  const auto get_code = [&, next_set = symbol_count](std::size_t index) mutable {
    const bool is_next_set = symbols[index] == next_set;
    next_set += is_next_set ? 1 : 0;
    return is_next_set ? 0 : symbols[index] + 1;
  };
  write_stream(compress_varints(symbols.size(), get_code), writer);
}

Buffer<std::uint16_t> decompress_symbols(ByteReader& reader, std::uint32_t symbol_count,
                                         std::size_t max_count) {
  const auto get_symbol = [next_set = symbol_count](std::size_t /*index*/, std::uint64_t code) mutable {
    // New sets are unpredictable, so a mask replaces the branch.
    const auto is_next_set = static_cast<std::uint32_t>(code == 0);
    next_set += is_next_set;
    return code - 1 + (next_set & -is_next_set);
  };
  Buffer<std::uint16_t> symbols;
  decompress_varints(read_stream(reader), max_count, symbols, get_symbol);
  return symbols;
}

void compress_labels(const PackedRows& packed, ByteWriter& writer) {
  write_stream(compress_varints(packed.get_row_count(), [&](std::size_t row) { return packed.labels[row]; }),
               writer);
}

void decompress_labels(ByteReader& reader, PackedRows& packed) {
  decompress_varints(read_stream(reader), kMaxPieceRowCount, packed.labels,
                     [](std::size_t /*row*/, std::uint64_t code) { return code; });
}

void compress_references(const PackedRows& packed, ByteWriter& writer) {
  write_stream(compress_varints(
                   packed.get_row_count(),
                   [&](std::size_t row) { return static_cast<std::uint16_t>(row - packed.references[row]); }),
               writer);
}

void decompress_references(ByteReader& reader, PackedRows& packed) {
  decompress_varints(read_stream(reader), kMaxPieceRowCount, packed.references,
                     [](std::size_t row, std::uint64_t distance) { return row - distance; });
}

void compress_symbol_sets(const PackedRows& packed, ByteWriter& writer) {
  write_stream(compress_bytes(std::as_bytes(std::span(packed.symbol_sets))), writer);
}

void decompress_symbol_sets(ByteReader& reader, PackedRows& packed) {
  packed.symbol_sets = decompress_frame(read_stream(reader), kMaxSymbolSetCount * sizeof(SymbolSet))
                           .reinterpret_as<SymbolSet>();
}

void compress_targets(const PackedRows& packed, std::span<const std::uint32_t> targets, ByteWriter& writer) {
  const Bytes bit_packed = encode_records(targets);
  if (targets.size() <= kMaxModeledPatchCount * packed.get_row_count()) {
    Buffer<std::uint32_t> storage;
    const Bytes modeled = compress_varints(
        targets.size(), [&, model = TargetModel(packed, storage)](std::size_t patch) mutable {
          return model.encode_target(packed.patch_symbols[patch], targets[patch]);
        });
    if (modeled.size() < bit_packed.size()) {
      writer.write_value(TargetCoding::kModeled);
      write_stream(modeled, writer);
      return;
    }
  }
  writer.write_value(TargetCoding::kBitPacked);
  write_stream(bit_packed, writer);
}

void compress_scattered_targets(std::span<const std::uint32_t> targets, ByteWriter& writer) {
  const unsigned low_bit_count = choose_low_bit_count(targets);
  writer.write_value(TargetCoding::kCached);
  writer.write_value<std::uint8_t>(low_bit_count);
  if (low_bit_count == 0) return compress_prefixes(targets, writer);
  Buffer<std::uint32_t> values(targets.size());
  std::ranges::transform(targets, values.begin(),
                         [=](std::uint32_t target) { return target >> low_bit_count; });
  compress_prefixes(values, writer);
  std::ranges::transform(targets, values.begin(),
                         [=](std::uint32_t target) { return target & ((1U << low_bit_count) - 1); });
  write_stream(encode_records(values), writer);
}

void decompress_targets(ByteReader& reader, const PackedRows& packed, Buffer<std::uint32_t>& targets) {
  const auto coding = reader.read_value<TargetCoding>();
  if (coding == TargetCoding::kCached)
    return decompress_scattered_targets(reader, packed.patch_symbols.size(), targets);
  if (coding == TargetCoding::kBitPacked) {
    targets = decode_records(read_stream(reader)).reinterpret_as<std::uint32_t>();
    return;
  }
  Buffer<std::uint32_t> storage;
  decompress_varints(
      read_stream(reader), packed.patch_symbols.size(), targets,
      [&, model = TargetModel(packed, storage)](std::size_t patch, std::uint64_t code) mutable {
        return model.decode_target(packed.patch_symbols[patch], code);
      });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
