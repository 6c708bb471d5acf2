#include "rows/scattered_targets.h"

#include "base/hash.h"
#include "base/record_codec.h"
#include "rows/byte_streams.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The coding divides each target into a *prefix* and some low bits, and has a direct-mapped cache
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
  compress_stream(std::as_bytes(std::span(miss_flags)), writer);
  write_stream(encode_records(std::span(misses).first(miss_count), RecordCoding::kStable), writer);
  write_stream(encode_records(std::span(slots).first(prefixes.size() - miss_count), RecordCoding::kStable),
               writer);
}

void decompress_prefixes(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& prefixes) {
  const std::size_t word_count = (count + kFlagsPerWord - 1) / kFlagsPerWord;
  const auto miss_flags =
      decompress_stream(reader, word_count * sizeof(std::uint64_t)).reinterpret_as<std::uint64_t>();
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

}  // namespace

void compress_scattered_targets(std::span<const std::uint32_t> targets, ByteWriter& writer) {
  const unsigned low_bit_count = choose_low_bit_count(targets);
  writer.write_value<std::uint8_t>(low_bit_count);
  if (low_bit_count == 0) return compress_prefixes(targets, writer);
  Buffer<std::uint32_t> values(targets.size());
  std::ranges::transform(targets, values.begin(),
                         [=](std::uint32_t target) { return target >> low_bit_count; });
  compress_prefixes(values, writer);
  std::ranges::transform(targets, values.begin(),
                         [=](std::uint32_t target) { return target & ((1U << low_bit_count) - 1); });
  write_stream(encode_records(values, RecordCoding::kStable), writer);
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
