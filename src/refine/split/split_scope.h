#pragma once

#include "refine/options.h"
#include "refine/split/numbering.h"
#include "refine/split/spill_store.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What the steps "split" and "number" work with.
struct SplitScope {
  const Shard& shard;
  const RefineOptions& options;
  BlockTable& block_table;
  KeyGrouper& grouper;
  SpillStore& store;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
