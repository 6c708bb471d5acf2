#include "rows/cached_targets.h"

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

void decompress_cached_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets) {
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
