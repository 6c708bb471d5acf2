// Keeps the regions and radii in the checkpoint, so that a recovery needs neither trees nor searches.
#pragma once

#include "refine/closure/regions.h"
#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Requires that `context.checkpoint.regions` has weights.
Regions load_regions(const RefineContext& context, const SweepGraph& graph);

class RegionWriter {
 public:
  /// Starts to store `regions` in the background. Not collective.
  RegionWriter(const RefineContext& context, const Regions& regions);

  /// Collective: a gather. Waits for the segments and adds them to the checkpoint, without committing it.
  void finish_writing();

 private:
  const RefineContext& context_;
  Bytes encoded_weights_;
  DatasetWriter writer_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
