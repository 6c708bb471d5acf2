#include "refine/hashing/digit_sums.h"

#include "refine/bitmap.h"
#include "refine/hashing/digit_kernels.h"

namespace dfamin {

DigitSums::DigitSums(const Shard& shard, const EdgeIndex& edges, std::uint64_t seed)
    : shard_(shard), edges_(edges), differences_(edges.get_position_count() + 1, 0) {
  for (const SymbolSet& set : edges.get_symbol_sets()) {
    DigitSum sum = 0;
    for_each_bit(set.mask, set.first_symbol,
                 [&](std::size_t symbol) { sum += get_digit_coefficient(seed, symbol); });
    hash_coefficients_.push_back(sum);
  }
}

void DigitSums::sum_digits(Bytes packed_digits, Visitor visit) {
  packed_digits.append(std::array<std::byte, kDigitPaddingBytes>{});
  // The first entry starts a target, so `digit_index` wraps to 0.
  EntrySweep sweep{edges_.get_format(), hash_coefficients_.data(), differences_.data(), packed_digits.data(),
                   /*digit_index=*/SIZE_MAX};
  edges_.for_each_entry_block([&](EntryPointer entries, std::size_t count) {
    sweep.digit_index = add_entries(entries, count, sweep);
  });

  std::array<DigitSum, 1U << kMaxChunkBits> sums;
  std::span<const std::uint16_t> row_order = edges_.get_row_order();
  DigitSum* differences = differences_.data();
  DigitSum sum = 0;
  for (const StateId first_state : edges_.get_chunk_starts()) {
    const std::size_t count = std::min(row_order.size(), std::size_t{1} << shard_.chunk_bits);
#pragma GCC unroll 8
    for (std::size_t position = 0; position < count; ++position)
      sums[row_order[position]] = sum += differences[position];
    differences = std::fill_n(differences, count, 0);
    row_order = row_order.subspan(count);
    visit(shard_.placement.locate_state(first_state).index, {sums.data(), count});
  }
  *differences = 0;
}

}  // namespace dfamin
