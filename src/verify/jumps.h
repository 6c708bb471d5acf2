#pragma once

#include "verify/splits.h"

namespace dfamin::verify {

/// What the jumps contribute to the signatures of one part of a split of round r.
struct JumpTerms {
  /// A keyed hash of what all parts must share: the records of the jumps before round r, and the parameters
  /// of a jump in round r.
  std::uint64_t common = 0;
  /// The value, if the state is active in a jump of round r. Parameters never distinguish two parts.
  std::uint64_t distinguishing = 0;
};

/// Collective. Checks that the values of each jump solve its equation on the output. Returns the terms of
/// each part of `splits`, or nothing if there are no jumps.
Buffer<JumpTerms> check_jumps(const Context& context, const Splits& splits);

}  // namespace dfamin::verify
