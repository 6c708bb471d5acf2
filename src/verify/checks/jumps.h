// Jumps: the recorded values of each jump solve its equation on the output.
#pragma once

#include "verify/kernels/splits.h"

namespace dfamin::verify {

/// What the jumps contribute to the signatures of one subblock of a split of round r.
struct JumpTerms {
  /// A keyed hash of what all subblocks must share: the records of the jumps before round r, and the
  /// parameters of a jump in round r.
  std::uint64_t common = 0;
  /// The value, if the state is active in a jump of round r. Parameters never distinguish two subblocks.
  std::uint64_t distinguishing = 0;
};

/// Collective. Returns the terms of each subblock of `splits`, or nothing if there are no jumps.
Buffer<JumpTerms> check_jumps(const Context& context, const Splits& splits);

}  // namespace dfamin::verify
