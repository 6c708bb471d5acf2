// What the engine needs, and how it adapts to what it gets.
#pragma once

#include "automaton/types.h"
#include "refine/options.h"

namespace dfamin {

/// For all ranks together, before erasure coding.
struct ResourceEstimate {
  std::uint64_t memory_bytes = 0;     ///< The least, with the rows and the index in scratch files.
  std::uint64_t storage_bytes = 0;    ///< In addition to the input.
  std::uint64_t in_memory_bytes = 0;  ///< The memory with which it needs no scratch files.
  std::uint64_t scratch_bytes = 0;    ///< The most that those files take.
};

/// `patch_count` is the total over the input's PackedRows, and `input_bytes` the size of its segments.
ResourceEstimate estimate_resources(const Shape& shape, std::uint64_t patch_count, std::uint64_t input_bytes);

/// Returns the most that a search for the reachable states can need. Only an input whose rows have many
/// distinct targets needs that, and only if its numbering does not make the search unnecessary.
std::uint64_t estimate_search_memory(const Shape& shape);

/// Lowers the batch sizes of `options`, so that a rank needs about `batch_bytes` for a batch at most.
void limit_batch_memory(std::uint64_t batch_bytes, RefineOptions& options);

}  // namespace dfamin
