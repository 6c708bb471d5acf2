// For every kPlaneBlockSize records, each column has:
//  - a byte (3 * width + transform) * 2 + has_exceptions;
//  - a zigzag varint base, and for a transform of differences another one: the first value less the column's
//    value in the record before;
//  - the low `width` bits of the residuals: a byte of each for every 8 bits, then a bitmap for each further
//  bit;
//  - the exceptions, which are the wider residuals: a byte with their count, one with the width of their high
//    bits, their positions as bytes or as a bitmap, whichever is shorter, and those high bits.
// The bytes are equal on all Highway targets, for each of which the compiler vectorizes the plain loops.
#include "base/plane_codec.h"

#include <array>

#include "base/bits.h"
#include "base/varint.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/plane_codec.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

using Word = std::uint32_t;
using SignedWord = std::int32_t;

constexpr unsigned kWordBits = 32;
/// Loops cover whole groups, so that they have no scalar remainder.
constexpr std::size_t kGroupSize = 32;
constexpr simd::CappedTag<std::uint8_t, kGroupSize> kByteTag;

using WordTag = simd::CappedTag<SignedWord, 16>;
using WordVector = simd::Vec<WordTag>;
constexpr WordTag kWordTag;

template <typename T>
struct alignas(64) Block : std::array<T, kPlaneBlockSize> {};
using Bitmap = std::array<std::uint8_t, kPlaneBlockSize / 8>;

/// A residual is a value or a difference of neighbors, less the base.
enum Transform : std::uint8_t { kValues, kDifferences, kZigzagDifferences, kTransformCount };

HWY_INLINE std::size_t pad_count(std::size_t count) { return (count + kGroupSize - 1) & ~(kGroupSize - 1); }
HWY_INLINE std::size_t get_bitmap_size(std::size_t count) { return (count + 7) / 8; }

/// Returns the bit width of each of `values`, or from 25 bits on perhaps one more.
HWY_INLINE WordVector estimate_widths(WordVector values) {
  const auto bits = simd::BitCast(simd::RebindToUnsigned<WordTag>(),
                                  simd::ConvertTo(simd::RebindToFloat<WordTag>(), values));
  const WordVector exponents = simd::BitCast(kWordTag, simd::ShiftRight<23>(bits));
  return simd::Min(simd::Max(simd::Sub(exponents, simd::Set(kWordTag, 126)), simd::Zero(kWordTag)),
                   simd::Set(kWordTag, kWordBits));
}

HWY_INLINE WordVector load_words(const Word* words) {
  return simd::LoadU(kWordTag, reinterpret_cast<const SignedWord*>(words));
}
HWY_INLINE WordVector repeat_word(Word word) { return simd::Set(kWordTag, static_cast<SignedWord>(word)); }
HWY_INLINE Word get_minimum(WordVector words) { return simd::GetLane(simd::MinOfLanes(kWordTag, words)); }
HWY_INLINE Word get_sum(WordVector words) { return simd::GetLane(simd::SumOfLanes(kWordTag, words)); }

/// Calls `visit(index, keep_lanes)` for the vectors that cover `count` words. `keep_lanes(words, padding)`
/// replaces the lanes beyond `count`.
HWY_INLINE void for_each_vector(std::size_t count, auto visit) {
  std::size_t index = 0;
  for (; index + simd::Lanes(kWordTag) <= count; index += simd::Lanes(kWordTag))
    visit(index, [](WordVector words, WordVector) HWY_ATTR { return words; });
  if (index == count) return;
  visit(index, [&](WordVector words, WordVector padding) HWY_ATTR {
    return simd::IfThenElse(simd::FirstN(kWordTag, count - index), words, padding);
  });
}

/// Sets `bytes` to the low bytes of `words` >> `shift`.
HWY_INLINE void extract_bytes(const Word* HWY_RESTRICT words, std::size_t count, unsigned shift,
                              std::uint8_t* HWY_RESTRICT bytes) {
  for (std::size_t first = 0; first < count; first += kGroupSize) {
    for (std::size_t index = first; index < first + kGroupSize; ++index) bytes[index] = words[index] >> shift;
  }
}

/// Sets bit i of `bitmap` to lane i of `test(bytes)`.
HWY_INLINE void test_bytes(const Block<std::uint8_t>& bytes, std::size_t count, std::uint8_t* bitmap,
                           auto test) {
  for (std::size_t index = 0; index < count; index += simd::Lanes(kByteTag)) {
    const auto mask = test(simd::Load(kByteTag, &bytes[index]));
    if constexpr (simd::MaxLanes(kByteTag) >= 8) {
      simd::StoreMaskBits(kByteTag, mask, bitmap + index / 8);
    } else {
      bitmap[index / 8] = (index % 8 == 0 ? 0 : bitmap[index / 8]) | (simd::AllTrue(kByteTag, mask) ? 1 : 0)
                                                                         << index % 8;
    }
  }
}

HWY_INLINE auto find_greater(simd::Vec<decltype(kByteTag)> widths, unsigned limit) {
  constexpr simd::RebindToSigned<decltype(kByteTag)> kSignedTag;
  return simd::RebindMask(kByteTag, simd::Gt(simd::BitCast(kSignedTag, widths),
                                             simd::Set(kSignedTag, static_cast<std::int8_t>(limit))));
}

HWY_INLINE void for_each_position(const Bitmap& bitmap, std::size_t count, auto visit) {
  for (std::size_t first = 0; first < count; first += 64) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, &bitmap[first / 8], sizeof bits);
    for (; bits != 0; bits &= bits - 1) visit(first + std::countr_zero(bits));
  }
}

/// Replaces `count` `words`, and their padding, by their prefix sums.
HWY_INLINE void accumulate_words(Block<Word>& words, std::size_t count) {
  const std::size_t lane_count = simd::Lanes(kWordTag);
  const WordVector last_lanes = repeat_word(lane_count - 1);
  const auto select_lanes = [](WordVector vector, WordVector lanes) HWY_ATTR {
    return simd::TableLookupLanes(vector, simd::IndicesFromVec(kWordTag, lanes));
  };
  WordVector totals = simd::Zero(kWordTag);
  for (std::size_t index = 0; index < count; index += lane_count) {
    WordVector sums = load_words(&words[index]);
#pragma GCC unroll 4
    for (Word distance = 1; distance < lane_count; distance *= 2) {
      const WordVector lanes =
          simd::And(simd::Sub(simd::Iota(kWordTag, 0), repeat_word(distance)), last_lanes);
      sums =
          simd::Add(sums, simd::IfThenZeroElse(simd::FirstN(kWordTag, distance), select_lanes(sums, lanes)));
    }
    simd::Store(simd::Add(sums, totals), kWordTag, reinterpret_cast<SignedWord*>(&words[index]));
    totals = simd::Add(totals, select_lanes(sums, last_lanes));
  }
}

class BlockEncoder {
 public:
  explicit BlockEncoder(std::byte* output) : output_(output) {}

  std::byte* get_end() const { return output_; }

  /// `values` has `count` elements, and overwritable ones before and after them.
  HWY_INLINE void encode_column(Word* values, std::size_t count, Word previous) {
    count_ = count;
    const WordVector first = repeat_word(values[0]);
    WordVector differing_bits = simd::Zero(kWordTag);
    for_each_vector(count, [&](std::size_t index, auto keep_lanes) HWY_ATTR {
      differing_bits =
          simd::Or(differing_bits, simd::Xor(keep_lanes(load_words(values + index), first), first));
    });
    std::byte& header = *output_++;
    header = std::byte{0};
    if (simd::AllTrue(kWordTag, simd::Eq(differing_bits, simd::Zero(kWordTag))))
      return write_signed(values[0]);
    const Transform transform = compute_residuals(values, previous);
    const Widths widths = choose_widths();
    header =
        static_cast<std::byte>((kTransformCount * widths.low + transform) * 2 + (widths.high != 0 ? 1 : 0));
    write_planes(widths.low);
    if (widths.high != 0) write_exceptions(widths);
  }

 private:
  struct Widths {
    unsigned low;
    unsigned high;  ///< 0 without exceptions.
  };

  HWY_INLINE void write_signed(Word value) { output_ = write_varint(encode_zigzag(value), output_); }

  /// Selects the transform with the least sum of widths, and writes its parameters. Requires 2 values.
  HWY_INLINE Transform compute_residuals(Word* values, Word previous) {
    const std::size_t count = count_;
    const auto get_difference = [&](std::size_t index) {
      return static_cast<SignedWord>(values[index] - values[index - 1]);
    };
    const auto [low, high] = std::minmax({get_difference(1), get_difference(count / 2)});
    const Word median = std::min(std::max(get_difference(count - 1), low), high);
    values[-1] = values[0] - median;
    const auto load_differences = [&](std::size_t index) HWY_ATTR {
      return simd::Sub(load_words(values + index), load_words(values + index - 1));
    };
    WordVector minima = repeat_word(values[0]);
    WordVector min_differences = repeat_word(median);
    for_each_vector(count, [&](std::size_t index, auto keep_lanes) HWY_ATTR {
      minima = simd::Min(minima, keep_lanes(load_words(values + index), minima));
      min_differences = simd::Min(min_differences, keep_lanes(load_differences(index), min_differences));
    });
    const std::array<Word, kTransformCount> bases{get_minimum(minima), get_minimum(min_differences), median};
    WordVector value_bits = simd::Zero(kWordTag);
    WordVector difference_bits = value_bits;
    WordVector zigzag_bits = value_bits;
    const auto store_residuals = [&](Transform transform, std::size_t index, WordVector residuals,
                                     WordVector& bits) HWY_ATTR {
      simd::Store(residuals, kWordTag, reinterpret_cast<SignedWord*>(&candidates_[transform][index]));
      bits = simd::Add(bits, estimate_widths(residuals));
    };
    for_each_vector(count, [&](std::size_t index, auto keep_lanes) HWY_ATTR {
      const auto subtract_base = [&](WordVector words, Transform transform) HWY_ATTR {
        return keep_lanes(simd::Sub(words, repeat_word(bases[transform])), simd::Zero(kWordTag));
      };
      const WordVector differences = load_differences(index);
      const WordVector centered = subtract_base(differences, kZigzagDifferences);
      store_residuals(kValues, index, subtract_base(load_words(values + index), kValues), value_bits);
      store_residuals(kDifferences, index, subtract_base(differences, kDifferences), difference_bits);
      store_residuals(kZigzagDifferences, index,
                      simd::Xor(simd::Add(centered, centered), simd::BroadcastSignBit(centered)),
                      zigzag_bits);
    });
    const Word first_bits = get_bit_width(encode_zigzag(values[0] - previous)) + 4;
    const auto transform =
        static_cast<Transform>(std::min({get_sum(value_bits) << 2 | kValues,
                                         (get_sum(difference_bits) + first_bits) << 2 | kDifferences,
                                         (get_sum(zigzag_bits) + first_bits) << 2 | kZigzagDifferences}) &
                               3);
    residuals_ = candidates_[transform].data();
    if (count % 8 != 0)
      std::fill_n(&candidates_[transform][count], 8 - count % 8, 0);  // The end of a bitmap.
    write_signed(bases[transform]);
    if (transform != kValues) write_signed(values[0] - previous);
    return transform;
  }

  /// Also sets `widths_`.
  HWY_INLINE Widths choose_widths() {
    constexpr simd::Rebind<std::uint8_t, WordTag> kNarrowTag;
    const std::size_t count = count_;
    const Word* residuals = residuals_;
    constexpr simd::CappedTag<std::int8_t, 64> kCountTag;
    for (std::size_t index = 0; index < kPlaneBlockSize; index += simd::Lanes(kByteTag))
      simd::Store(simd::Zero(kByteTag), kByteTag, &widths_[index]);
    WordVector max_widths = simd::Zero(kWordTag);
    for (std::size_t index = 0; index < count; index += simd::Lanes(kWordTag)) {
      const WordVector widths = estimate_widths(load_words(residuals + index));
      max_widths = simd::Max(max_widths, widths);
      simd::Store(simd::DemoteTo(kNarrowTag, widths), kNarrowTag, &widths_[index]);
    }
    const unsigned max_width = simd::GetLane(simd::MaxOfLanes(kWordTag, max_widths));
    const auto get_plane_bits = [&](unsigned width) HWY_ATTR {
      return width / 8 * 8 * count_ + width % 8 * 8 * get_bitmap_size(count_);
    };
    std::size_t best = get_plane_bits(max_width) << 8 | max_width;
    for (unsigned width = max_width; width-- > 0;) {
      std::size_t exception_count = 0;
      // Covers a whole block, so that the loop is unrolled.
#pragma GCC unroll 8
      for (std::size_t index = 0; index < kPlaneBlockSize; index += simd::Lanes(kCountTag)) {
        const auto widths = simd::Load(kCountTag, reinterpret_cast<const std::int8_t*>(&widths_[index]));
        exception_count += simd::CountTrue(
            kCountTag, simd::Gt(widths, simd::Set(kCountTag, static_cast<std::int8_t>(width))));
      }
      const std::size_t bit_count = get_plane_bits(width) + kExceptionHeaderBits +
                                    8 * std::min(exception_count, get_bitmap_size(count_)) +
                                    exception_count * (max_width - width + kExceptionPenaltyBits);
      best = std::min(best, bit_count << 8 | width);
      if (4 * exception_count > 3 * count_) break;
    }
    const unsigned width = best & UINT8_MAX;
    return {width, max_width - width};
  }

  HWY_INLINE void write_planes(unsigned width) {
    for (unsigned shift = 0; shift < width; shift += 8) {
      auto* output = reinterpret_cast<std::uint8_t*>(output_);
      extract_bytes(residuals_, count_, shift, width - shift >= 8 ? output : bytes_.data());
      if (width - shift >= 8) {
        output_ += count_;
        continue;
      }
      for (unsigned bit = 0; bit < width - shift; ++bit, output += get_bitmap_size(count_)) {
        const auto mask = simd::Set(kByteTag, 1U << bit);
        test_bytes(bytes_, count_, output, [&](auto bytes) HWY_ATTR { return simd::TestBit(bytes, mask); });
      }
      output_ = reinterpret_cast<std::byte*>(output);
    }
  }

  HWY_INLINE void write_exceptions(Widths widths) {
    Bitmap bitmap{};
    test_bytes(widths_, count_, bitmap.data(),
               [&](auto bytes) HWY_ATTR { return find_greater(bytes, widths.low); });
    std::size_t count = 0;
    for_each_position(bitmap, count_, [&](std::size_t position) HWY_ATTR { bytes_[count++] = position; });
    std::byte* output = output_;
    *output++ = static_cast<std::byte>(count - 1);
    *output++ = static_cast<std::byte>(widths.high);
    std::memcpy(output, count < get_bitmap_size(count_) ? bytes_.data() : bitmap.data(), kPlaneBlockSize / 8);
    output += std::min(count, get_bitmap_size(count_));
    std::uint64_t pending = 0;
    unsigned pending_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      pending |= std::uint64_t{residuals_[bytes_[index]] >> widths.low} << pending_count;
      pending_count += widths.high;
      std::memcpy(output, &pending, sizeof pending);
      output += pending_count / 8;
      pending >>= pending_count & ~7U;
      pending_count %= 8;
    }
    output_ = output + (pending_count != 0 ? 1 : 0);
  }

  static constexpr std::size_t kExceptionHeaderBits = 23;
  /// The price of the processor time of an exception.
  static constexpr std::size_t kExceptionPenaltyBits = 1;

  std::array<Block<Word>, kTransformCount> candidates_{};
  const Word* residuals_ = nullptr;  ///< One of `candidates_`.
  Block<std::uint8_t> widths_;
  Block<std::uint8_t> bytes_;
  std::size_t count_ = 0;
  std::byte* output_;
};

class BlockDecoder {
 public:
  explicit BlockDecoder(ByteReader& reader) : reader_(reader) {}

  /// Overwrites the padding of `values`.
  HWY_INLINE void decode_column(Block<Word>& values, std::size_t count, Word previous) {
    const unsigned header = reader_.read_value<std::uint8_t>();
    const unsigned transform = header / 2 % kTransformCount;
    const unsigned width = header / 2 / kTransformCount;
    if (width > kWordBits) throw CorruptDataError("record block has a width above 32 bits");
    const Word base = read_signed();
    const Word first = transform == kValues ? 0 : previous + read_signed();
    read_planes(values, count, width);
    if (header % 2 != 0) read_exceptions(values, count, width);
    if (transform == kZigzagDifferences) {
      for (std::size_t index = 0; index < pad_count(count); ++index)
        values[index] = decode_zigzag(values[index]) + base;
    } else {
      for (std::size_t index = 0; index < pad_count(count); ++index) values[index] += base;
    }
    if (transform == kValues) return;
    values[0] = first;
    accumulate_words(values, count);
  }

 private:
  HWY_INLINE Word read_signed() { return decode_zigzag(get_low_bits(read_varint(reader_))); }

  /// Consumes `size` bytes, and returns their address, or that of a copy if no group after them is readable.
  HWY_INLINE const std::uint8_t* read_padded(std::size_t size) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(reader_.read_bytes(size).data());
    if (reader_.get_remaining().size() >= kGroupSize) return bytes;
    std::fill_n(std::copy_n(bytes, size, copy_.begin()), kGroupSize, 0);
    return copy_.data();
  }

  HWY_INLINE void read_planes(Block<Word>& values, std::size_t count, unsigned width) {
    const std::size_t bitmap_size = get_bitmap_size(count);
    const std::uint8_t* planes = read_padded(width / 8 * count + width % 8 * bitmap_size);
    const std::uint8_t* bitmaps = planes + width / 8 * count;
    Block<std::uint8_t> high_bytes;
    for (std::size_t index = 0; index < pad_count(count); index += simd::Lanes(kByteTag)) {
      auto bytes = simd::Zero(kByteTag);
      for (unsigned bit = width % 8; bit-- > 0;) {
        const std::uint8_t* bits = bitmaps + bit * bitmap_size + index / 8;
        const std::uint8_t first_bits = *bits >> index % 8;  // For a target with one lane.
        const auto mask = simd::LoadMaskBits(kByteTag, simd::MaxLanes(kByteTag) >= 8 ? bits : &first_bits);
        bytes = simd::Sub(simd::Add(bytes, bytes), simd::VecFromMask(kByteTag, mask));
      }
      simd::Store(bytes, kByteTag, &high_bytes[index]);
    }
    for (std::size_t index = 0; index < pad_count(count); ++index) values[index] = high_bytes[index];
    for (unsigned plane = width / 8; plane-- > 0;) {
      const std::uint8_t* HWY_RESTRICT bytes = planes + plane * count;
      for (std::size_t index = 0; index < pad_count(count); ++index)
        values[index] = values[index] << 8 | bytes[index];
    }
  }

  HWY_INLINE void read_exceptions(Block<Word>& values, std::size_t count, unsigned low_width) {
    const std::size_t exception_count = reader_.read_value<std::uint8_t>() + 1;
    const unsigned width = reader_.read_value<std::uint8_t>();
    if (exception_count > count || width == 0 || low_width + width > kWordBits)
      throw CorruptDataError("record block has too many exceptions, or too wide ones");
    const std::size_t position_size = std::min(exception_count, get_bitmap_size(count));
    const std::uint8_t* positions = read_padded(position_size + get_bitmap_size(exception_count * width));
    std::size_t bit_offset = 8 * position_size;
    const auto patch_value = [&](std::size_t position) HWY_ATTR {
      std::uint64_t bits = 0;
      std::memcpy(&bits, positions + bit_offset / 8, sizeof bits);
      values[position % kPlaneBlockSize] |=
          get_low_bits(bits >> bit_offset % 8 & ((std::uint64_t{1} << width) - 1)) << low_width;
      bit_offset += width;
    };
    if (exception_count < get_bitmap_size(count))
      return void(std::for_each(positions, positions + position_size, patch_value));
    std::size_t found_count = 0;
    for (std::size_t first = 0; first < count; first += 64) {
      std::uint64_t bits = 0;
      std::memcpy(&bits, positions + first / 8, sizeof bits);
      if (count - first < 64) bits &= (std::uint64_t{1} << (count - first)) - 1;
      found_count += std::popcount(bits);
      if (found_count > exception_count) break;
      for (; bits != 0; bits &= bits - 1) patch_value(first + std::countr_zero(bits));
    }
    if (found_count != exception_count)
      throw CorruptDataError("record block has another number of exceptions than it states");
  }

  ByteReader& reader_;
  std::array<std::uint8_t, sizeof(Block<Word>) + sizeof(Bitmap) + kGroupSize> copy_;
};

/// Calls `visit(stride)` with a constant for the most common values, whose copies then vectorize.
HWY_INLINE void visit_stride(std::size_t word_count, auto visit) {
  if (word_count == 1) return visit(std::integral_constant<std::size_t, 1>());
  if (word_count == 2) return visit(std::integral_constant<std::size_t, 2>());
  if (word_count == 3) return visit(std::integral_constant<std::size_t, 3>());
  if (word_count == 4) return visit(std::integral_constant<std::size_t, 4>());
  visit(word_count);
}

HWY_INLINE Word load_word(const std::byte* records, std::size_t index) {
  Word word = 0;
  std::memcpy(&word, records + index * sizeof word, sizeof word);
  return word;
}

/// The columns that are transposed together.
constexpr std::size_t kMaxColumnCount = 4;

}  // namespace

HWY_FLATTEN std::byte* encode_blocks(const std::byte* records, std::size_t record_count,
                                     std::size_t word_count, std::byte* output) {
  constexpr std::size_t kMargin = 16;
  alignas(64) std::array<std::array<Word, kMargin + kPlaneBlockSize + kGroupSize>, kMaxColumnCount> columns;
  BlockEncoder encoder(output);
  for (std::size_t first = 0; first < record_count; first += kPlaneBlockSize) {
    const std::size_t count = std::min(kPlaneBlockSize, record_count - first);
    const std::size_t column_count = word_count <= kMaxColumnCount ? word_count : 1;
    for (std::size_t offset = first * word_count; offset < (first + 1) * word_count; offset += column_count) {
      const std::byte* HWY_RESTRICT words = records + offset * sizeof(Word);
      visit_stride(word_count, [&](auto stride) HWY_ATTR {
        for (std::size_t row = 0; row < count; ++row) {
          for (std::size_t column = 0; column < (std::is_class_v<decltype(stride)> ? std::size_t{stride} : 1);
               ++column)
            columns[column][kMargin + row] = load_word(words, row * stride + column);
        }
      });
      for (std::size_t column = 0; column < column_count; ++column)
        encoder.encode_column(&columns[column][kMargin], count,
                              first == 0 ? 0 : load_word(records, offset + column - word_count));
    }
  }
  return encoder.get_end();
}

HWY_FLATTEN void decode_blocks(ByteReader& reader, std::size_t word_count, std::span<Word> records) {
  std::array<Block<Word>, kMaxColumnCount> columns;
  BlockDecoder decoder(reader);
  const std::size_t record_count = records.size() / word_count;
  for (std::size_t first = 0; first < record_count; first += kPlaneBlockSize) {
    const std::size_t count = std::min(kPlaneBlockSize, record_count - first);
    const std::size_t column_count = word_count <= kMaxColumnCount ? word_count : 1;
    for (std::size_t offset = first * word_count; offset < (first + 1) * word_count; offset += column_count) {
      for (std::size_t column = 0; column < column_count; ++column)
        decoder.decode_column(columns[column], count, first == 0 ? 0 : records[offset + column - word_count]);
      Word* HWY_RESTRICT words = &records[offset];
      visit_stride(word_count, [&](auto stride) HWY_ATTR {
        for (std::size_t row = 0; row < count; ++row) {
          for (std::size_t column = 0; column < (std::is_class_v<decltype(stride)> ? std::size_t{stride} : 1);
               ++column)
            words[row * stride + column] = columns[column][row];
        }
      });
    }
  }
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(encode_blocks);
HWY_EXPORT(decode_blocks);

std::byte* encode_plane_blocks(ByteSpan records, std::size_t word_count, std::byte* output) {
  return HWY_DYNAMIC_DISPATCH(encode_blocks)(
      records.data(), records.size() / (word_count * sizeof(std::uint32_t)), word_count, output);
}

void decode_plane_blocks(ByteReader& reader, std::size_t word_count, std::span<std::uint32_t> words) {
  HWY_DYNAMIC_DISPATCH(decode_blocks)(reader, word_count, words);
}

}  // namespace dfamin
#endif
