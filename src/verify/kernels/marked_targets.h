#pragma once

#include "verify/kernels/ancestor_forest.h"
#include "verify/kernels/row_walk.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// A target with kHasDistance.
struct MarkedTarget {
  std::uint32_t row_index;
  std::uint32_t node_index;
  std::uint32_t rule;  ///< For the caller.
};

/// Sets `targets` to those of all rows of `window`. Few are repeated within a row.
void list_marked_targets(const RowWindow<NodeHandle>& window, Buffer<MarkedTarget>& targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
