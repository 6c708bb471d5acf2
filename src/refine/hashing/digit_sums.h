#pragma once

#include "automaton/trace.h"
#include "refine/index/edge_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Computes the DigitSum of each row of an edge index, in one sweep over its entries. As for fingerprints, a
/// run takes two additions to a difference array.
class DigitSums {
 public:
  using Visitor = absl::FunctionRef<void(LocalIndex first_index, std::span<const DigitSum> sums)>;

  /// `shard` and `edges` outlive this object.
  DigitSums(const Shard& shard, const EdgeIndex& edges, std::uint64_t seed);

  /// Calls `visit` with the sums of the states of each chunk. `packed_digits` is a result of DigitExchange.
  void sum_digits(ByteSpan packed_digits, Visitor visit);

 private:
  const Shard& shard_;
  const EdgeIndex& edges_;
  Buffer<DigitSum> set_weights_;
  Buffer<DigitSum> differences_;  ///< By position. 0 between calls.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
