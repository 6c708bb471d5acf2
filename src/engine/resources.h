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
  /// What a rare case adds to `storage_bytes`: an unforeseen renumbering or ordered copy, a result that
  /// compresses poorly, or the jumps of a large input that sweep rounds do not finish.
  std::uint64_t extra_storage_bytes = 0;
  // `in_memory_bytes`, `scratch_bytes` and `memory_bytes` in that case, or 0 if they are no greater.
  std::uint64_t extra_in_memory_bytes = 0;
  std::uint64_t extra_scratch_bytes = 0;
  std::uint64_t extra_memory_bytes = 0;
};

/// What the segments of an input reveal. With the defaults, an estimate is a lower bound for `shape`.
struct InputStatistics {
  Shape shape;
  std::uint64_t patch_count = 0;  ///< The total over its PackedRows.
  std::uint64_t input_bytes = 0;  ///< The size of its segments.
  bool is_permuted = false;       ///< An uploader has sorted rows, so the job probably renumbers the states.
  std::uint64_t run_count = 0;    ///< See estimate_run_count.
  std::uint64_t extra_patch_count = 0;  ///< See estimate_extra_patch_count.
  IdWidth min_id_width = IdWidth::k32;

  std::uint64_t get_id_bytes() const {
    return dfamin::get_id_bytes(get_id_width(shape.state_count, min_id_width));
  }
  /// Multiplies all but `shape`.
  void scale_counts(double factor) {
    for (std::uint64_t* count : {&patch_count, &input_bytes, &run_count, &extra_patch_count})
      *count = static_cast<std::uint64_t>(static_cast<double>(*count) * factor);
  }
};

/// Is fitted to measured peaks: see journal/memory-limit.md.
ResourceEstimate estimate_resources(const InputStatistics& input);

/// Lowers the batch sizes of `options`, so that a rank needs about `batch_bytes` for a batch at most.
void limit_batch_memory(std::uint64_t batch_bytes, RefineOptions& options);

}  // namespace dfamin
