#include "verify/checks/lineage.h"

#include <numeric>

#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

void check_births(const AncestorForest& forest, std::uint32_t first, std::uint32_t end) {
  const AncestorNode* nodes = forest.nodes.data();
  for (std::size_t index = first; index < end; ++index) {
    __builtin_prefetch(&nodes[nodes[std::min<std::size_t>(index + kPrefetchDistance, end - 1)].parent_index]);
    if (nodes[index].birth != kRootBirth) check_birth(nodes[index].birth, nodes[nodes[index].parent_index]);
  }
}

void check_depths(const AncestorForest& forest, std::uint32_t first, std::uint32_t end) {
  std::array<std::uint32_t, 1024> ancestors;
  while (first < end) {
    std::size_t count = std::min<std::size_t>(ancestors.size(), end - first);
    std::iota(ancestors.begin(), ancestors.begin() + count, std::exchange(first, narrow_cast(first + count)));
    for (std::uint32_t distance = 0; count != 0; ++distance) {
      if (distance > kMaxLineageDepth) reject_depth();
      for (const std::uint32_t index : std::span(ancestors.data(), std::exchange(count, 0))) {
        // Births descend, so the birth of an ancestor bounds the remaining depth.
        const AncestorNode& node = forest.nodes[index];
        ancestors[count] = node.parent_index;
        count += static_cast<std::size_t>(node.birth > kMaxLineageDepth - distance);
      }
    }
  }
}

void reject_birth(Birth birth, const AncestorNode& parent) {
  fail_check("in the lineage, a child of round {} is not younger than its parent, output state {}", birth - 1,
             parent.block);
}

void reject_depth() { fail_check("the lineage has a depth above {}", kMaxLineageDepth); }

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
