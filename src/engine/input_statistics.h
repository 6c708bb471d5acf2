#pragma once

#include "automaton/input_segment.h"
#include "engine/engine.h"
#include "engine/resources.h"

namespace dfamin {

/// Adds the counts of other segments of the same input.
inline InputStatistics& operator+=(InputStatistics& statistics, const InputStatistics& other) {
  statistics.is_permuted |= other.is_permuted;
  statistics.patch_count += other.patch_count;
  statistics.input_bytes += other.input_bytes;
  statistics.run_count += other.run_count;
  statistics.extra_patch_count += other.extra_patch_count;
  return statistics;
}

/// Requires that `statistics` has the shape of `segment`.
inline void add_input_segment(const InputSegment& segment, InputStatistics& statistics) {
  const Shape& shape = statistics.shape;
  statistics +=
      {.patch_count = segment.summary.patch_count,
       .input_bytes = segment.content.size(),
       .is_permuted = segment.summary.permuted_piece_count > 0,
       .run_count = get_engine_operations(shape).estimate_run_count(segment.content, shape),
       .extra_patch_count = get_engine_operations(shape).estimate_extra_patch_count(segment.content, shape)};
}

}  // namespace dfamin
