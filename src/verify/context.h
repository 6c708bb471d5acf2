#pragma once

#include "verify/kernels/checked_lookup.h"
#include "verify/kernels/quotient_reader.h"
#include "verify/progress.h"

namespace dfamin::verify {

/// What all checks of one rank share.
struct Context {
  const Shard& shard;
  const VerificationTask& task;
  const OutputLayout& layout;
  QuotientReader& reader;
  std::vector<LocalPiece>& output_pieces;  ///< The rows of this rank's output states.
  Progress& progress;
};

/// An uninitialized array with one element per output state.
template <typename Value>
struct OutputArray : DistributedArray<Value, OutputLayout> {
  /// Collective.
  explicit OutputArray(const Context& context)
      : DistributedArray<Value, OutputLayout>(context.shard, context.layout,
                                              context.layout.get_local_count()),
        context(context) {}

  /// Replaces the unchecked function of DistributedArray.
  void read_values(std::span<const StateId> states, Buffer<Value>& results) const {
    query_states(
        context.shard, *this, context.layout.get_ranges(), states, {},
        [](const Value& value, std::uint32_t) { return value; }, results);
  }

  const Context& context;
};

}  // namespace dfamin::verify
