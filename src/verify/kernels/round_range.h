#pragma once

#include "verify/checks/certificate_format.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The rounds t for which the checks read block_{t-1} and block_t of a state, and the records of those. Late
/// rounds do not fit, which only widens a range.
class RoundRange {
 public:
  /// Empty.
  RoundRange() = default;
  RoundRange(std::uint32_t first_round, std::uint32_t last_round)
      : first_(std::min(first_round, kLateRound)), last_(std::min(last_round, kLateRound)) {}

  std::uint32_t get_first_round() const { return first_; }
  std::uint32_t get_last_round() const { return last_ == kLateRound ? kMaxRound : last_; }

  void include_range(RoundRange other) {
    first_ = std::min(first_, other.first_);
    last_ = std::max(last_, other.last_);
  }

  /// Whether a state of `birth` is younger than its block before the first round.
  bool needs_parent(Birth birth) const { return birth > first_; }

  /// The parent is the block of such a state only up to its birth round.
  RoundRange get_parent_range(Birth birth) const {
    return {first_, std::min<std::uint32_t>(last_, birth - 1)};
  }

  /// Returns a small number that stands for this range. A length from `length_count` on is not limited.
  std::uint32_t encode_range(std::uint32_t length_count) const {
    return first_ * length_count +
           std::min(std::max<std::uint32_t>(get_last_round(), first_) - first_, length_count - 1);
  }

  /// The result includes the encoded range. `length_count` is a power of two.
  static RoundRange decode_range(std::uint32_t code, std::uint32_t length_count) {
    const std::uint32_t first_round = code >> std::countr_zero(length_count);
    const std::uint32_t distance = code & (length_count - 1);
    return {first_round, distance == length_count - 1 ? kLateRound : first_round + distance};
  }

 private:
  static constexpr std::uint32_t kLateRound = UINT16_MAX;

  std::uint16_t first_ = kLateRound;
  std::uint16_t last_ = 0;
};

/// The signatures of a state of `birth` need the result of the round before its birth, and no earlier one.
constexpr std::uint32_t get_first_signature_round(Birth birth) { return std::max<Birth>(birth, 2) - 2; }

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
