// A checkpoint of a large job lists several MB of segments, of which few change between commits. So it is
// cut into content-defined slices, and a stored checkpoint refers to the unchanged slices of earlier ones.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "checkpoint/checkpoint.h"

namespace dfamin {

/// Not thread-safe.
class CheckpointWriter {
 public:
  CheckpointWriter(SegmentStore& store, Retention retention) : store_(store), retention_(retention) {}

  /// Returns when `checkpoint` is durable. It depends only on segments of this writer.
  SegmentRef write_checkpoint(const Checkpoint& checkpoint);

 private:
  SegmentStore& store_;
  Retention retention_;
  absl::flat_hash_map<std::string, SegmentRange> stored_slices_;  ///< Of the previous checkpoint, by content.
};

/// Throws CorruptDataError or the errors of `store`.
Checkpoint read_checkpoint(SegmentStore& store, const SegmentRef& segment);

}  // namespace dfamin
