#pragma once

#include "verify/kernels/checked_lookup.h"
#include "verify/kernels/quotient_reader.h"
#include "verify/progress.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// What all checks of one rank share.
struct Context {
  /// Returns into how many slices to cut a step that needs `bytes_per_state`, so that each fits a batch or is
  /// small against the arrays of the checks. Equal on all ranks.
  std::size_t count_slices(std::size_t bytes_per_state, std::size_t max_slice_bytes = SIZE_MAX) const {
    constexpr std::size_t kMaxSliceCount = 16;
    const std::size_t state_count = std::size_t{shard.placement.get_max_owned_count()} << shard.chunk_bits;
    return std::min(state_count * bytes_per_state / std::min(task.get_batch_bytes(), max_slice_bytes) + 1,
                    kMaxSliceCount);
  }

  const Shard& shard;
  const VerificationTask& task;
  const OutputLayout& layout;
  QuotientReader& reader;
  Progress& progress;
};

/// Returns the part `slice` of `slice_count` equal parts of `values`.
template <typename Value>
std::span<Value> select_slice(std::span<Value> values, std::size_t slice, std::size_t slice_count) {
  return values.first(values.size() * (slice + 1) / slice_count).subspan(values.size() * slice / slice_count);
}

/// An uninitialized array with one element per output state.
template <typename Value>
struct OutputArray : DistributedArray<Value, OutputLayout> {
  /// Collective.
  explicit OutputArray(const Context& context)
      : DistributedArray<Value, OutputLayout>(context.shard, context.layout,
                                              context.layout.get_local_count()) {}
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
