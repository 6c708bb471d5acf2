#pragma once

#include "automaton/trace.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// By pass. The words after the last pass are 0.
using Trace = std::array<TraceWord, kMaxHashPassCount>;

/// The DigitSum of a row over its targets' digits of every round. By round within the pass, then by pass, so
/// that one vector instruction serves all passes.
using DigitSums = std::array<std::array<DigitSum, kMaxHashPassCount>, kHashRoundsPerPass>;

class DigitSummer {
 public:
  DigitSummer(std::uint64_t seed, std::uint32_t symbol_count);

  /// `patch_traces` has the trace of each patch's target. The result is by row, and valid until the next
  /// call.
  std::span<const DigitSums> sum_digits(const PackedRows& rows, std::span<const Trace> patch_traces);

 private:
  Buffer<DigitSum> coefficients_;  ///< By symbol.
  Buffer<SymbolSet> sets_;
  Buffer<std::uint32_t> row_patches_;  ///< The patch that each transition comes from.
  Buffer<DigitSums> sums_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
