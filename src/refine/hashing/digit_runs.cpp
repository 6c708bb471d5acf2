#include "refine/hashing/digit_runs.h"

#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "refine/hashing/digit_runs.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Decodes the runs of whole vectors of `tag` at a time, and returns their number. The loop is bound by its
/// instruction count, so only the two additions of a run are scalar.
template <typename Tag>
HWY_INLINE std::size_t add_vectors(Tag tag, std::span<const std::uint32_t> slots, const std::uint32_t* fields,
                                   const std::uint32_t* digits, DigitSum* differences) {
  constexpr std::size_t kBatchSize = 256;
  constexpr unsigned kDigitsPerWord = 32 / kDigitBits;
  const std::size_t run_count = slots.size() / hn::Lanes(tag) * hn::Lanes(tag);
  const auto keep_bits = [&](auto vector, unsigned bit_count)
                             HWY_ATTR { return vector & hn::Set(tag, (1U << bit_count) - 1); };
  HWY_ALIGN std::array<std::array<std::uint32_t, kBatchSize>, 3> batch;
  auto& [firsts, lasts, terms] = batch;
  for (std::size_t base = 0; base < run_count; base += kBatchSize) {
    const std::size_t count = std::min(kBatchSize, run_count - base);
    for (std::size_t run = 0; run < count; run += hn::Lanes(tag)) {
      const auto slot = hn::LoadU(tag, &slots[base + run]);
      const auto field = hn::LoadU(tag, &fields[base + run]);
      const auto word_index = hn::ShiftRight<std::countr_zero(kDigitsPerWord)>(slot);
      const auto word = hn::GatherIndex(tag, digits, hn::BitCast(hn::RebindToSigned<Tag>(), word_index));
      const auto digit = keep_bits(word >> keep_bits(slot + slot, 5), kDigitBits);
      const auto first = keep_bits(field, kMaxChunkBits);
      hn::Store(first, tag, &firsts[run]);
      hn::Store(first + keep_bits(hn::ShiftRight<kMaxChunkBits>(field), DigitRuns::kLengthBits), tag,
                &lasts[run]);
      hn::Store(digit * hn::ShiftRight<32 - kDigitSumBits>(field), tag, &terms[run]);
    }
#pragma GCC unroll 4
    for (std::size_t run = 0; run < count; ++run) {
      const DigitSum term = terms[run];
      differences[firsts[run]] += term;
      (differences + 1)[lasts[run]] -= term;
    }
  }
  return run_count;
}

void add_all_runs(std::span<const std::uint32_t> slots, const std::uint32_t* fields,
                  const std::uint32_t* digits, DigitSum* differences) {
  static_assert(kDigitBits == 2);
  const std::size_t count =
      add_vectors(hn::CappedTag<std::uint32_t, 16>(), slots, fields, digits, differences);
  add_vectors(hn::CappedTag<std::uint32_t, 1>(), slots.subspan(count), fields + count, digits, differences);
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(add_all_runs);

DigitRuns::DigitRuns(std::size_t capacity) {
  slots_.reserve(capacity);
  fields_.reserve(capacity);
}

// As for fingerprints, a run takes two additions to a difference array.
void DigitRuns::sum_digits(std::span<const std::uint32_t> digits, std::span<DigitSum> sums) const {
  std::ranges::fill(sums, 0);
  HWY_DYNAMIC_DISPATCH(add_all_runs)(slots_, fields_.data(), digits.data(), sums.data());
  std::inclusive_scan(sums.begin(), sums.end(), sums.begin());
}

}  // namespace dfamin
#endif
