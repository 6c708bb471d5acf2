#include "refine/hashing/digit_selection.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// These digits fit one word, wherever in a byte they start.
constexpr std::uint32_t kMaxRangeSize = 56 / kDigitBits;

}  // namespace

void DigitSelection::add_range(std::uint32_t first, std::uint32_t count) {
  digit_count_ += count;
  while (count != 0) {
    if (firsts_.empty() || firsts_.back() + counts_.back() != first || counts_.back() == kMaxRangeSize) {
      firsts_.push_back(first);
      counts_.push_back(0);
    }
    const std::uint32_t added_count = std::min(count, kMaxRangeSize - counts_.back());
    counts_.back() += added_count;
    first += added_count;
    count -= added_count;
  }
}

Bytes DigitSelection::copy_digits(const std::byte* source) const {
  if (digit_count_ == 0) return {};
  Bytes digits(count_digit_bytes(digit_count_) + kPaddingBytes);
  std::byte* output = digits.data();
  std::uint64_t pending = 0;  // The bits of the byte at `output`.
  unsigned pending_count = 0;
  const std::uint8_t* count = counts_.data();
  for (const std::uint32_t first : firsts_) {
    std::uint64_t word = 0;
    std::memcpy(&word, source + first / kDigitsPerByte, sizeof word);
    const unsigned bit_count = *count++ * kDigitBits;
    pending |= (word >> first % kDigitsPerByte * kDigitBits & ((std::uint64_t{1} << bit_count) - 1))
               << pending_count;
    std::memcpy(output, &pending, sizeof pending);
    pending_count += bit_count;
    output += pending_count / 8;
    pending >>= pending_count / 8 * 8;
    pending_count %= 8;
  }
  digits.resize(count_digit_bytes(digit_count_));
  return digits;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
