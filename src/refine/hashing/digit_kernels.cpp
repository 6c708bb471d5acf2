#include "refine/hashing/digit_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "refine/hashing/digit_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

// Other instruction sets cannot compress a vector, and gain nothing from decoding in vectors.
#if HWY_TARGET <= HWY_AVX3
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<std::uint32_t> kWords;
constexpr std::size_t kLaneCount = hn::MaxLanes(kWords);
using WordVector = hn::Vec<decltype(kWords)>;

/// Loads kLaneCount / 2 entries, each into 64 bits. Reads a whole vector.
class EntryLoader {
 public:
  /// Bytes cannot be shuffled between the 16-byte blocks of a vector, so words are permuted first.
  explicit EntryLoader(std::size_t entry_bytes) {
    std::array<std::uint32_t, kLaneCount> words;
    std::array<std::uint8_t, 4 * kLaneCount> bytes;
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      const std::size_t block_offset = index / 16 * 2 * entry_bytes;
      words[index / 4] = block_offset / 4 + index / 4 % 4;
      bytes[index] = block_offset % 4 + index / 8 % 2 * entry_bytes + std::min(index % 8, entry_bytes - 1);
    }
    word_indexes_ = hn::LoadU(kWords, words.data());
    byte_indexes_ = hn::BitCast(kWords, hn::LoadU(hn::ScalableTag<std::uint8_t>(), bytes.data()));
  }

  auto load_entries(EntryPointer entries) const {
    constexpr std::size_t kPrefetchBytes = 2048;
    __builtin_prefetch(entries.bytes + kPrefetchBytes);
    const WordVector blocks =
        hn::TableLookupLanes(hn::LoadU(kWords, reinterpret_cast<const std::uint32_t*>(entries.bytes)),
                             hn::IndicesFromVec(kWords, word_indexes_));
    return hn::BitCast(hn::ScalableTag<std::uint64_t>(), hn::TableLookupBytes(blocks, byte_indexes_));
  }

 private:
  WordVector word_indexes_;
  WordVector byte_indexes_;
};

/// Returns the digits of the entries that have the `first_bytes`, and advances `sweep.digit_index`.
HWY_INLINE WordVector read_digits(WordVector first_bytes, EntrySweep& sweep) {
  std::uint64_t target_starts = 0;
  hn::StoreMaskBits(kWords, hn::TestBit(first_bytes, hn::Set(kWords, 1)),
                    reinterpret_cast<std::uint8_t*>(&target_starts));
  const std::uint64_t digits = load_digits(sweep.packed_digits, sweep.digit_index + target_starts % 2);
  sweep.digit_index += std::popcount(target_starts);
  const WordVector prefix_masks = (hn::Set(kWords, 2) << hn::Iota(kWords, 0)) - hn::Set(kWords, 2);
  const WordVector offsets = hn::PopulationCount(hn::Set(kWords, target_starts) & prefix_masks);
  static_assert(kDigitBits == 2);
  return hn::Set(kWords, digits) >> (offsets + offsets) & hn::Set(kWords, kDigitMask);
}

/// Does add_entries for all but the last few entries, and returns the number that it has added. Omits the
/// quarter of the entries whose digit is 0, because the stores to `sweep.differences` limit the speed.
HWY_INLINE std::size_t add_entries_in_vectors(EntryPointer entries, std::size_t count, EntrySweep& sweep) {
  constexpr std::size_t kBatchSize = 256;
  const EntryLoader loader(entries.entry_bytes);
  std::array<std::uint32_t, kBatchSize> firsts;
  std::array<std::uint32_t, kBatchSize> lasts;
  std::array<std::uint32_t, kBatchSize> terms;
  count = (std::max(count, kLaneCount) / kLaneCount - 1) * kLaneCount;  // The loads exceed their entries.
  for (std::size_t index = 0; index < count;) {
    std::size_t term_count = 0;
    for (const std::size_t end = std::min(count, index + kBatchSize); index < end; index += kLaneCount) {
      const auto lower = loader.load_entries(entries + index);
      const auto upper = loader.load_entries(entries + index + kLaneCount / 2);
      const auto extract_field = [&](unsigned shift, std::uint32_t mask) HWY_ATTR {
        return hn::ConcatEven(kWords, hn::BitCast(kWords, hn::ShiftRightSame(upper, static_cast<int>(shift))),
                              hn::BitCast(kWords, hn::ShiftRightSame(lower, static_cast<int>(shift)))) &
               hn::Set(kWords, mask);
      };
      const WordVector first_bytes = extract_field(0, (1U << RunFormat::kPositionShift) - 1);
      const WordVector positions = extract_field(RunFormat::kPositionShift, sweep.format.position_mask);
      const WordVector sets = extract_field(sweep.format.set_shift, sweep.format.set_mask);
      const WordVector hash_coefficients = hn::GatherIndex(
          kWords, sweep.hash_coefficients, hn::BitCast(hn::ScalableTag<std::int32_t>(), sets));
      const WordVector digits = read_digits(first_bytes, sweep);
      const auto is_kept = digits != hn::Zero(kWords);
      hn::StoreU(hn::Compress(positions, is_kept), kWords, &firsts[term_count]);
      hn::StoreU(hn::Compress(positions + hn::ShiftRight<1>(first_bytes), is_kept), kWords,
                 &lasts[term_count]);
      hn::StoreU(hn::Compress(digits * hash_coefficients, is_kept), kWords, &terms[term_count]);
      term_count += hn::CountTrue(kWords, is_kept);
    }
#pragma GCC unroll 4
    for (std::size_t term = 0; term < term_count; ++term) {
      sweep.differences[firsts[term]] += terms[term];
      sweep.differences[std::size_t{lasts[term]} + 1] -= terms[term];
    }
  }
  return count;
}
#endif

std::size_t add_entries(EntryPointer entries, std::size_t count, EntrySweep sweep) {
#if HWY_TARGET <= HWY_AVX3
  const std::size_t added_count = add_entries_in_vectors(entries, count, sweep);
  entries = entries + added_count;
  count -= added_count;
#endif
  constexpr std::size_t kPrefetchDistance = 48;
  const auto add_next_entry = [&]() HWY_ATTR {
    sweep.digit_index += static_cast<std::size_t>(entries.starts_target());
    const DigitSum term = (load_digits(sweep.packed_digits, sweep.digit_index) & kDigitMask) *
                          sweep.hash_coefficients[sweep.format.get_symbol_set(entries)];
    DigitSum* first = sweep.differences + sweep.format.get_position(entries);
    first[RunFormat::get_length(entries)] -= term;
    *first += term;
    entries = entries + 1;
  };
#pragma GCC unroll 4
  for (; count > kPrefetchDistance; --count) {
    __builtin_prefetch(sweep.differences + sweep.format.get_position(entries + kPrefetchDistance), 1);
    add_next_entry();
  }
  for (; count > 0; --count) add_next_entry();
  return sweep.digit_index;
}

void append_digits(const DigitSum* __restrict sums, std::size_t count, std::uint32_t* __restrict histories,
                   TraceWord* __restrict words) {
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint32_t digit = compute_digit(histories[index], sums[index]);
    histories[index] = extend_history(histories[index], digit);
    words[index] = words[index] << kDigitBits | digit;
  }
}

void pack_last_digits(const TraceWord* __restrict words, std::size_t byte_count,
                      std::byte* __restrict digits) {
  static_assert(kDigitBits == 2 && sizeof(TraceWord) == 2);
  for (std::size_t index = 0; index < byte_count; ++index) {
    std::uint64_t bits = 0;
    std::memcpy(&bits, words + index * kDigitsPerByte, sizeof bits);
    bits &= 0x0003'0003'0003'0003;
    bits |= bits >> 14;
    digits[index] = static_cast<std::byte>(bits | bits >> 28);
  }
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(add_entries);
HWY_EXPORT(append_digits);
HWY_EXPORT(pack_last_digits);

std::size_t add_entries(EntryPointer entries, std::size_t count, const EntrySweep& sweep) {
  return HWY_DYNAMIC_DISPATCH(add_entries)(entries, count, sweep);
}

void append_digits(std::span<const DigitSum> sums, std::uint32_t* histories, TraceWord* words) {
  HWY_DYNAMIC_DISPATCH(append_digits)(sums.data(), sums.size(), histories, words);
}

Bytes pack_last_digits(std::span<const TraceWord> words) {
  Bytes digits(words.size() / kDigitsPerByte);
  HWY_DYNAMIC_DISPATCH(pack_last_digits)(words.data(), digits.size(), digits.data());
  return digits;
}

}  // namespace dfamin
#endif
