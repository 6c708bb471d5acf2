#pragma once

#include "automaton/trace.h"

namespace dfamin {

/// The runs of the edge index whose sources lie in one chunk, so that the sums which they update stay in the
/// first-level cache.
class DigitRuns {
 public:
  static constexpr unsigned kLengthBits = 32 - kMaxChunkBits - kDigitSumBits;

  explicit DigitRuns(std::size_t capacity);

  /// `slot` is the index of the target's digit. `offset` is in the chunk, and `length` at most 2^kLengthBits.
  void add_run(std::uint32_t slot, std::uint32_t offset, std::uint32_t length, std::uint32_t weight) {
    slots_.push_back(slot);
    fields_.push_back((weight << kLengthBits | (length - 1)) << kMaxChunkBits | offset);
  }

  /// Sets `sums` to the DigitSum of each row. `digits` is packed from the lowest bits on. `sums` has a spare
  /// element at the end.
  void sum_digits(std::span<const std::uint32_t> digits, std::span<DigitSum> sums) const;

 private:
  Buffer<std::uint32_t> slots_;
  Buffer<std::uint32_t> fields_;
};

}  // namespace dfamin
