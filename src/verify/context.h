#pragma once

#include "shard/distributed_array.h"
#include "verify/failure_propagation.h"
#include "verify/kernels/output_layout.h"
#include "verify/progress.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// What all checks of one rank share.
struct Context {
  /// Returns a bound on the input states of any rank.
  std::size_t get_max_local_count() const {
    return std::size_t{shard.placement.get_max_owned_count()} << shard.chunk_bits;
  }

  /// Returns into how many slices to cut a step that needs `bytes_per_state`, so that each fits a batch or is
  /// small against the arrays of the checks. Equal on all ranks.
  std::size_t count_slices(std::size_t bytes_per_state) const {
    constexpr std::size_t kMaxSliceCount = 16;
    return std::min(get_max_local_count() * bytes_per_state / task.get_batch_bytes() + 1, kMaxSliceCount);
  }

  const Shard& shard;
  const VerificationTask& task;
  const OutputLayout& layout;
  CheckProgress& progress;
};

/// Returns the part `slice` of `slice_count` equal parts of `values`.
template <typename Value>
std::span<Value> select_slice(std::span<Value> values, std::size_t slice, std::size_t slice_count) {
  return values.first(values.size() * (slice + 1) / slice_count).subspan(values.size() * slice / slice_count);
}

/// An element for each input state, in the layout that ColumnLookup requires.
template <typename Value>
class InputArray {
 public:
  /// Collective. `local_values` is by LocalIndex. Other ranks may read them after the next exchange.
  InputArray(const Shard& shard, Buffer<Value> local_values)
      : is_shared_(shard.rank_count > 1 && shares_arrays(shard)),
        values_(is_shared_ ? allocate_shared_array<Value>(shard, shard.shape.state_count)
                           : std::make_shared<Buffer<Value>>(std::exchange(local_values, {}))) {
    if (!is_shared_) return;
    for (const Chunk& chunk : shard.chunks)
      std::copy_n(&local_values[chunk.first_index], chunk.state_count, select_chunk(chunk).data());
  }

  std::span<Value> get_memory() const { return *values_; }

  /// Requires a local `chunk`.
  std::span<Value> select_chunk(const Chunk& chunk) const {
    return get_memory().subspan(is_shared_ ? chunk.first_state : chunk.first_index, chunk.state_count);
  }

 private:
  bool is_shared_;
  std::shared_ptr<Buffer<Value>> values_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
