#pragma once

#include "automaton/trace.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// *Packed* digits fill each byte from its lowest bits on.
inline constexpr std::size_t kDigitsPerByte = 8 / kDigitBits;

constexpr std::size_t count_digit_bytes(std::size_t digit_count) {
  return (digit_count + kDigitsPerByte - 1) / kDigitsPerByte;
}

/// A sequence of ranges in an array of packed digits. Copying takes one step per range, not per digit.
class DigitSelection {
 public:
  /// The bytes that copy_digits may read after the last digit.
  static constexpr std::size_t kPaddingBytes = 8;

  void add_range(std::uint32_t first, std::uint32_t count);

  /// Returns the selected digits of `source`, packed.
  Bytes copy_digits(const std::byte* source) const;

 private:
  Buffer<std::uint32_t> firsts_;
  Buffer<std::uint8_t> counts_;
  std::size_t digit_count_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
