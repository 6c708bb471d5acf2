// The states are divided into equal *ranges*. A target is coded as its range, and as its distance from the
// last target in that range. That is short for a repeated target, and if each of many workers has numbered a
// range of the states in their order of discovery. An unpredictable target takes no more bits than without
// the model.
//
// The streams are the bit width of each zigzag distance, and the bits of each range and distance without its
// leading 1.
//
// Each step is a separate loop over a block of targets. So only the accesses to the last targets and to the
// bit stream are scalar, and the compiler vectorizes the rest.
#include "rows/scattered_targets.h"

#include "rows/byte_streams.h"

// Highway includes this file once per target.
#ifndef HWY_TARGET_INCLUDE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

constexpr unsigned kTargetBits = std::numeric_limits<std::uint32_t>::digits;
constexpr unsigned kMaxRangeBits = 13;
/// The loops access a whole word at the position of each target.
constexpr std::size_t kPaddingSize = sizeof(std::uint64_t);

/// A target has `range_bits` above `offset_bits`.
struct TargetLayout {
  std::uint8_t range_bits;
  std::uint8_t offset_bits;  ///< From 1 to 31.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/scattered_targets.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {
namespace {

constexpr std::size_t kBlockSize = 512;
/// Has a spare element, which completes the last pair.
using Block = std::array<std::uint32_t, kBlockSize + 1>;

/// Requires `distance` < 2^31. Only AVX-512 counts leading zeros, so this takes the exponent of a float.
HWY_INLINE std::uint32_t get_distance_width(std::uint32_t distance) {
  constexpr unsigned kMantissaBits = std::numeric_limits<float>::digits - 1;
  constexpr std::int32_t kExponentOfHalf = std::numeric_limits<float>::max_exponent - 2;
  // Without the bit after the leading 1, the conversion cannot round up to a power of 2.
  const auto value = static_cast<float>(static_cast<std::int32_t>(distance & ~(distance >> 1)));
  return std::max((std::bit_cast<std::int32_t>(value) >> kMantissaBits) - kExponentOfHalf, 0);
}

HWY_INLINE std::uint32_t count_stored_bits(std::uint32_t width) { return width - std::min(width, 1U); }

/// Sets `distances` to the zigzag distances of a `block` of targets, modulo the size of a range.
HWY_INLINE void find_distances(std::span<const std::uint32_t> block, TargetLayout layout,
                               std::uint32_t* HWY_RESTRICT last_targets, Block& distances) {
  const unsigned offset_bits = layout.offset_bits;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < block.size(); ++index)
    distances[index] = std::exchange(last_targets[block[index] >> offset_bits], block[index]);
  const unsigned shift = kTargetBits - offset_bits;
  for (std::size_t index = 0; index < block.size(); ++index) {
    distances[index] = encode_zigzag(static_cast<std::uint32_t>(
        static_cast<std::int32_t>((block[index] - distances[index]) << shift) >> shift));
  }
}

HWY_INLINE std::span<const std::uint32_t> select_block(std::span<const std::uint32_t> targets,
                                                       std::size_t first) {
  return targets.subspan(first, std::min(kBlockSize, targets.size() - first));
}

}  // namespace

/// Simulates a share of the ranges.
HWY_FLATTEN TargetLayout choose_layout(std::span<const std::uint32_t> targets) {
  constexpr unsigned kMinRangeBits = 5;
  constexpr unsigned kSampleBits = 3;
  constexpr std::size_t kMaxSimulatedCount = 32 << 10;
  std::uint32_t all_bits = 1U << kMaxRangeBits;
  for (const std::uint32_t target : targets) all_bits |= target;
  const unsigned target_bits = get_bit_width(all_bits);
  targets = targets.first(std::min(targets.size(), kMaxSimulatedCount));
  Buffer<std::uint32_t> sample(targets.size() + 1);
  std::uint32_t* sample_end = sample.data();
  const std::uint32_t mask = ((1U << kSampleBits) - 1) << (target_bits - kMinRangeBits);
  const std::uint32_t sampled_bits = targets.empty() ? 0 : targets[0] & mask;
#pragma GCC unroll 4
  for (const std::uint32_t target : targets) {
    *sample_end = target;
    sample_end += static_cast<std::size_t>((target & mask) == sampled_bits);
  }
  sample.resize(sample_end - sample.data());
  TargetLayout best{};
  std::uint32_t best_bit_count = UINT32_MAX;
  Buffer<std::uint32_t> last_targets(std::size_t{1} << kMaxRangeBits);
  Block distances;
  for (std::uint8_t range_bits = kMinRangeBits; range_bits <= kMaxRangeBits; range_bits += 2) {
    const TargetLayout layout{range_bits, static_cast<std::uint8_t>(target_bits - range_bits)};
    std::fill_n(last_targets.data(), std::size_t{1} << range_bits, 0);
    std::uint32_t bit_count = narrow_cast(range_bits * sample.size());
    for (std::size_t first = 0; first < sample.size(); first += kBlockSize) {
      const std::span<const std::uint32_t> block = select_block(sample, first);
      find_distances(block, layout, last_targets.data(), distances);
      for (std::size_t index = 0; index < block.size(); ++index)
        bit_count += get_distance_width(distances[index]);
    }
    if (bit_count >= best_bit_count) continue;
    best_bit_count = bit_count;
    best = layout;
  }
  return best;
}

/// Returns the number of bits. Writes up to kPaddingSize bytes after them.
HWY_FLATTEN std::size_t write_codes(std::span<const std::uint32_t> targets, TargetLayout layout,
                                    std::uint8_t* HWY_RESTRICT widths, std::byte* HWY_RESTRICT bits) {
  constexpr unsigned kWordBits = 64;
  Buffer<std::uint32_t> last_targets(std::size_t{1} << layout.range_bits, 0);
  Block codes;
  Block lengths;
  std::array<std::uint64_t, kBlockSize / 2> pair_codes;
  std::array<std::uint32_t, kBlockSize / 2> pair_lengths;
  std::uint64_t word = 0;
  std::size_t position = 0;
  for (std::size_t first = 0; first < targets.size(); first += kBlockSize) {
    const std::span<const std::uint32_t> block = select_block(targets, first);
    find_distances(block, layout, last_targets.data(), codes);
    for (std::size_t index = 0; index < block.size(); ++index) {
      const std::uint32_t width = get_distance_width(codes[index]);
      const std::uint32_t stored_count = count_stored_bits(width);
      widths[first + index] = static_cast<std::uint8_t>(width);
      codes[index] =
          (codes[index] & ~(1U << stored_count)) << layout.range_bits | block[index] >> layout.offset_bits;
      lengths[index] = layout.range_bits + stored_count;
    }
    codes[block.size()] = lengths[block.size()] = 0;
    const std::size_t pair_count = (block.size() + 1) / 2;
    for (std::size_t pair = 0; pair < pair_count; ++pair) {
      pair_codes[pair] = codes[2 * pair] | std::uint64_t{codes[2 * pair + 1]} << lengths[2 * pair];
      pair_lengths[pair] = lengths[2 * pair] + lengths[2 * pair + 1];
    }
    for (std::size_t pair = 0; pair < pair_count; ++pair) {
      const std::size_t word_index = position / kWordBits;
      word |= pair_codes[pair] << position % kWordBits;
      std::memcpy(bits + word_index * sizeof word, &word, sizeof word);
      // A pair has under 64 bits, so one that starts a word does not end it.
      const std::uint64_t carry = pair_codes[pair] >> (0 - position) % kWordBits;
      position += pair_lengths[pair];
      word = position / kWordBits == word_index ? word : carry;
    }
  }
  std::memcpy(bits + position / kWordBits * sizeof word, &word, sizeof word);
  return position;
}

/// Returns false unless `widths` are valid, and `bits` have their size.
HWY_FLATTEN bool read_codes(std::span<const std::uint8_t> widths, TargetLayout layout, ByteSpan bits,
                            std::uint32_t* HWY_RESTRICT targets) {
  Buffer<std::uint32_t> last_offsets(std::size_t{1} << layout.range_bits, 0);
  const std::uint32_t range_mask = (1U << layout.range_bits) - 1;
  const std::uint32_t offset_mask = (1U << layout.offset_bits) - 1;
  Block codes;
  Block ranges;
  std::size_t position = 0;
  while (!widths.empty()) {
    const std::size_t count = std::min(kBlockSize, widths.size());
    std::uint32_t max_width = 0;
    std::uint32_t bit_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      max_width = std::max<std::uint32_t>(max_width, widths[index]);
      bit_count += codes[index] = layout.range_bits + count_stored_bits(widths[index]);
    }
    if (max_width > layout.offset_bits || (position + bit_count) / 8 + kPaddingSize > bits.size())
      return false;
#pragma GCC unroll 4
    for (std::size_t index = 0; index < count; ++index) {
      std::uint64_t word = 0;
      std::memcpy(&word, &bits[position / 8], sizeof word);
      position += std::exchange(codes[index], get_low_bits(word >> position % 8));
    }
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint32_t width = widths[index];
      ranges[index] = codes[index] & range_mask;
      codes[index] = decode_zigzag(
          (codes[index] >> layout.range_bits & ((1U << count_stored_bits(width)) - 1)) | (1U << width) >> 1);
    }
    std::uint32_t* HWY_RESTRICT last = last_offsets.data();
#pragma GCC unroll 4
    for (std::size_t index = 0; index < count; ++index) codes[index] = last[ranges[index]] += codes[index];
    for (std::size_t index = 0; index < count; ++index)
      targets[index] = ranges[index] << layout.offset_bits | (codes[index] & offset_mask);
    widths = widths.subspan(count);
    targets += count;
  }
  return position / 8 + kPaddingSize == bits.size();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(choose_layout);
HWY_EXPORT(write_codes);
HWY_EXPORT(read_codes);

void compress_scattered_targets(std::span<const std::uint32_t> targets, ByteWriter& writer) {
  const TargetLayout layout = HWY_DYNAMIC_DISPATCH(choose_layout)(targets);
  Buffer<std::uint8_t> widths(targets.size());
  Bytes bits(targets.size_bytes() + kPaddingSize);
  const std::size_t bit_count =
      HWY_DYNAMIC_DISPATCH(write_codes)(targets, layout, widths.data(), bits.data());
  bits.resize(bit_count / 8 + kPaddingSize);
  std::fill(bits.begin() + (bit_count + 7) / 8, bits.end(), std::byte{0});
  writer.write_value(layout);
  compress_stream(std::as_bytes(std::span(widths)), writer, MatchSearch::kBrief);
  write_stream(bits, writer);
}

void decompress_scattered_targets(ByteReader& reader, std::size_t count, Buffer<std::uint32_t>& targets) {
  const auto layout = reader.read_value<TargetLayout>();
  const auto widths = decompress_stream(reader, count).reinterpret_as<std::uint8_t>();
  const ByteSpan bits = read_stream(reader);
  targets.resize(widths.size());
  if (layout.range_bits == 0 || layout.range_bits > kMaxRangeBits ||
      layout.range_bits + layout.offset_bits > kTargetBits || widths.size() != count ||
      !HWY_DYNAMIC_DISPATCH(read_codes)(widths, layout, bits, targets.data()))
    throw CorruptDataError("streams of scattered targets disagree in their sizes");
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
