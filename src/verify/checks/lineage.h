// Lineage: each output state but the root is born in a later round than its parent, and has at most
// kMaxLineageDepth ancestors. So there is no cycle, and every path ends at a root.
#pragma once

#include "verify/kernels/ancestor_forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

[[noreturn]] void reject_birth(Birth birth, const AncestorNode& parent);

/// Checks the `birth` of a child of `parent`.
inline void check_birth(Birth birth, const AncestorNode& parent) {
  if (birth <= parent.birth) reject_birth(birth, parent);
}

/// Checks the births of the nodes [`first`, `end`), given that `forest` has all their ancestors.
void check_births(const AncestorForest& forest, std::uint32_t first, std::uint32_t end);

/// Checks their depths, given that all nodes pass check_births.
void check_depths(const AncestorForest& forest, std::uint32_t first, std::uint32_t end);

[[noreturn]] void reject_depth();

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
