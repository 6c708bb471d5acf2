// The states are divided into equal *ranges*. A target is coded as its range, and as its distance from the
// last target in that range. That is short for a repeated target, and if each of many workers has numbered a
// range of the states in their order of discovery. An unpredictable target takes no more bits than without
// the model.
//
// The streams are the bit width of each zigzag distance, and the bits of each range and distance without its
// leading 1.
#include "rows/scattered_targets.h"

#include "rows/byte_streams.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kTargetBits = std::numeric_limits<std::uint32_t>::digits;
constexpr unsigned kMaxRangeBits = 13;
/// The loops access a whole word at the position of each target.
constexpr std::size_t kPaddingSize = sizeof(std::uint64_t);

/// A target has `range_bits` above `offset_bits`.
struct TargetLayout {
  std::uint32_t get_range(std::uint32_t target) const { return target >> offset_bits; }

  /// Returns the zigzag distance, modulo the size of a range.
  std::uint32_t encode_distance(std::uint32_t previous, std::uint32_t target) const {
    const unsigned shift = kTargetBits - offset_bits;
    return encode_zigzag(
        static_cast<std::uint32_t>(static_cast<std::int32_t>((target - previous) << shift) >> shift));
  }

  std::uint8_t range_bits;
  std::uint8_t offset_bits;  ///< From 1 to 31.
};

/// Without a branch for 0.
unsigned get_distance_width(std::uint32_t distance) {
  return get_bit_width(std::uint64_t{distance} << 1 | 1) - 1;
}
unsigned count_stored_bits(unsigned width) { return width - static_cast<unsigned>(width != 0); }

/// Simulates a share of the ranges.
TargetLayout choose_layout(std::span<const std::uint32_t> targets) {
  constexpr unsigned kMinRangeBits = 5;
  constexpr unsigned kSampleBits = 3;
  constexpr std::size_t kMaxSimulatedCount = 32 << 10;
  std::uint32_t all_bits = 1U << kMaxRangeBits;
  for (const std::uint32_t target : targets) all_bits |= target;
  const unsigned target_bits = get_bit_width(all_bits);
  targets = targets.first(std::min(targets.size(), kMaxSimulatedCount));
  Buffer<std::uint32_t> sample(targets.size() + 1);
  std::size_t sample_size = 0;
  for (const std::uint32_t target : targets) {
    sample[sample_size] = target;
    sample_size += static_cast<std::size_t>(
        ((target ^ targets[0]) >> (target_bits - kMinRangeBits)) % (1U << kSampleBits) == 0);
  }
  sample.resize(sample_size);
  TargetLayout best{};
  std::size_t best_bit_count = SIZE_MAX;
  Buffer<std::uint32_t> last_targets;
  for (std::uint8_t range_bits = kMinRangeBits; range_bits <= kMaxRangeBits; range_bits += 2) {
    const TargetLayout layout{range_bits, static_cast<std::uint8_t>(target_bits - range_bits)};
    last_targets.assign(std::size_t{1} << range_bits, 0);
    std::size_t bit_count = range_bits * sample_size;
    for (const std::uint32_t target : sample)
      bit_count += get_distance_width(
          layout.encode_distance(std::exchange(last_targets[layout.get_range(target)], target), target));
    if (bit_count >= best_bit_count) continue;
    best_bit_count = bit_count;
    best = layout;
  }
  return best;
}

}  // namespace

void compress_scattered_targets(std::span<const std::uint32_t> targets, ByteWriter& writer) {
  const TargetLayout layout = choose_layout(targets);
  Buffer<std::uint32_t> last_targets(std::size_t{1} << layout.range_bits, 0);
  Bytes widths(targets.size());
  Bytes bits(targets.size_bytes() + kPaddingSize);
  // Local pointers stay in registers, although the stores of bytes could alias the buffers.
  std::uint32_t* last = last_targets.data();
  std::byte* next_width = widths.data();
  std::byte* output = bits.data();
  std::uint64_t pending = 0;
  unsigned pending_count = 0;
  for (const std::uint32_t target : targets) {
    const std::uint32_t range = layout.get_range(target);
    const std::uint32_t distance = layout.encode_distance(std::exchange(last[range], target), target);
    const unsigned width = get_distance_width(distance);
    const unsigned stored_count = count_stored_bits(width);
    *next_width++ = static_cast<std::byte>(width);
    pending |= std::uint64_t{(distance & ~(1U << stored_count)) << layout.range_bits | range}
               << pending_count;
    pending_count += layout.range_bits + stored_count;
    std::memcpy(output, &pending, sizeof pending);
    output += pending_count / 8;
    pending >>= pending_count & ~7U;
    pending_count %= 8;
  }
  std::memcpy(output, &pending, sizeof pending);
  writer.write_value(layout);
  compress_stream(widths, writer, MatchSearch::kBrief);
  write_stream({bits.data(), output + kPaddingSize}, writer);
}

void decompress_scattered_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets) {
  const auto layout = reader.read_value<TargetLayout>();
  const auto widths = decompress_stream(reader, count).reinterpret_as<std::uint8_t>();
  const ByteSpan bits = read_stream(reader);
  std::uint8_t max_width = 0;
  std::size_t bit_count = count * layout.range_bits;
  for (const std::uint8_t width : widths) {
    max_width = std::max(max_width, width);
    bit_count += count_stored_bits(width);
  }
  if (layout.range_bits == 0 || layout.range_bits > kMaxRangeBits ||
      layout.range_bits + layout.offset_bits > kTargetBits || max_width > layout.offset_bits ||
      widths.size() != count || bits.size() != bit_count / 8 + kPaddingSize)
    throw CorruptDataError("streams of scattered targets disagree in their sizes");
  Buffer<std::uint32_t> last_offsets(std::size_t{1} << layout.range_bits, 0);
  targets.resize(count);
  const std::uint32_t range_mask = (1U << layout.range_bits) - 1;
  const std::uint32_t offset_mask = (1U << layout.offset_bits) - 1;
  std::uint32_t* target = targets.data();
  for (std::size_t position = 0; const unsigned width : widths) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bits[position / 8], sizeof word);
    const std::uint32_t code = get_low_bits(word >> position % 8);
    const unsigned stored_count = count_stored_bits(width);
    position += layout.range_bits + stored_count;
    const std::uint32_t distance =
        (code >> layout.range_bits & ((1U << stored_count) - 1)) | (1U << width) >> 1;
    const std::uint32_t range = code & range_mask;
    *target++ =
        range << layout.offset_bits | ((last_offsets[range] += decode_zigzag(distance)) & offset_mask);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
