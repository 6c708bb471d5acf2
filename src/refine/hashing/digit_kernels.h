// The inner loops of a hash round, for each instruction set. journal/hash-rounds.md has their measurements.
#pragma once

#include <span>

#include "refine/hashing/digit_selection.h"
#include "refine/index/run_format.h"

namespace dfamin {

/// The state of a sweep over the entries of an edge index.
struct EntrySweep {
  RunFormat format;
  const std::uint32_t* hash_coefficients;  ///< The sum of each symbol set.
  DigitSum* differences;                   ///< By position.
  const std::byte* packed_digits;          ///< Of the targets. Followed by kDigitPaddingBytes.
  std::size_t digit_index;                 ///< That of the previous entry's target.
};

/// For each of `count` `entries`, adds the product of its digit and its coefficient to the difference at its
/// first position, and subtracts it at its end. Returns the new `digit_index`.
std::size_t add_entries(EntryPointer entries, std::size_t count, const EntrySweep& sweep);

/// Computes a digit from each of `sums`, and appends it to the same element of `histories` and `words`.
void append_digits(std::span<const DigitSum> sums, std::uint32_t* histories, TraceWord* words);

/// Returns the last digit of each of `words`, packed. Their number is a multiple of kDigitsPerByte.
Bytes pack_last_digits(std::span<const TraceWord> words);

}  // namespace dfamin
