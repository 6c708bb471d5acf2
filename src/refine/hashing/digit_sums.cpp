#include "refine/hashing/digit_sums.h"

#include "refine/bitmap.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "refine/hashing/digit_sums.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// `digit` points to the digit of the target before the first entry. Returns that of the last entry. The loop
/// is bound by its instruction count, which the shifts of newer instruction sets reduce.
const std::uint8_t* add_entries(EntryPointer entries, std::size_t count, RunFormat format,
                                const std::uint8_t* digit, const DigitSum* set_weights,
                                DigitSum* differences) {
  constexpr std::size_t kPrefetchDistance = 48;
  const auto add_next_entry = [&]() HWY_ATTR {
    digit += static_cast<std::size_t>(entries.starts_target());
    const DigitSum term = *digit * set_weights[format.get_symbol_set(entries)];
    DigitSum* first = differences + format.get_position(entries);
    first[RunFormat::get_length(entries)] -= term;
    *first += term;
    entries = entries + 1;
  };
#pragma GCC unroll 4
  for (; count > kPrefetchDistance; --count) {
    __builtin_prefetch(differences + format.get_position(entries + kPrefetchDistance), 1);
    add_next_entry();
  }
  for (; count > 0; --count) add_next_entry();
  return digit;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

HWY_EXPORT(add_entries);

/// Returns a word of zeros, followed by a byte for each digit.
Buffer<std::uint8_t> unpack_digits(ByteSpan packed_digits) {
  static_assert(kDigitBits == 2);
  Buffer<std::uint32_t> words(1 + packed_digits.size());
  words[0] = 0;
  std::ranges::transform(packed_digits, words.begin() + 1, [](std::byte byte) {
    const auto bits = std::to_integer<std::uint32_t>(byte);
    return (bits | bits << 6 | bits << 12 | bits << 18) & 0x03030303;
  });
  return std::move(words).reinterpret_as<std::uint8_t>();
}

}  // namespace

DigitSums::DigitSums(const Shard& shard, const EdgeIndex& edges, std::uint64_t seed)
    : shard_(shard), edges_(edges), differences_(edges.get_position_count() + 1, 0) {
  for (const SymbolSet& set : edges.get_symbol_sets()) {
    DigitSum weight = 0;
    for_each_bit(set.mask, set.first_symbol,
                 [&](std::size_t symbol) { weight += get_digit_coefficient(seed, narrow_cast(symbol)); });
    set_weights_.push_back(weight);
  }
}

void DigitSums::sum_digits(ByteSpan packed_digits, Visitor visit) {
  const Buffer<std::uint8_t> digits = unpack_digits(packed_digits);
  const std::uint8_t* digit = &digits[sizeof(std::uint32_t) - 1];
  edges_.for_each_entry_block([&](EntryPointer entries, std::size_t count) {
    digit = HWY_DYNAMIC_DISPATCH(add_entries)(entries, count, edges_.get_format(), digit, set_weights_.data(),
                                              differences_.data());
  });

  std::array<DigitSum, 1U << kMaxChunkBits> sums;
  std::span<const std::uint16_t> row_order = edges_.get_row_order();
  DigitSum* difference = differences_.data();
  DigitSum sum = 0;
  for (const StateId first_state : edges_.get_chunk_starts()) {
    const std::size_t count = std::min(row_order.size(), std::size_t{1} << shard_.chunk_bits);
    for (const std::uint16_t row : row_order.first(count)) sums[row] = sum += std::exchange(*difference++, 0);
    row_order = row_order.subspan(count);
    visit(shard_.placement.locate_state(first_state).index, {sums.data(), count});
  }
  *difference = 0;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
