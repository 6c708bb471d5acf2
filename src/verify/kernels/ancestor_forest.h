#pragma once

#include "verify/checks/certificate_format.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// An output state in a copy of a subtree of the lineage.
struct AncestorNode {
  StateId block;  ///< The output state.
  Birth birth;
  std::uint32_t parent_index;  ///< The root is its own parent.
  std::uint32_t first_record;
};

/// The index of a node. kHasDistance is added if the node has or inherits a record of some kDistance rule.
using NodeHandle = std::uint32_t;
inline constexpr NodeHandle kHasDistance = 1U << 31;

/// Some output states with all their ancestors, and the records of those.
struct AncestorForest {
  const AncestorNode* get_node(NodeHandle handle) const { return &nodes[handle & ~kHasDistance]; }

  /// Returns the nearest ancestor of `node`, itself included, whose birth is at most `birth`.
  const AncestorNode* find_ancestor(const AncestorNode* node, Birth birth) const {
    while (node->birth > birth) node = &nodes[node->parent_index];
    return node;
  }

  std::span<const Record> get_records(const AncestorNode* node) const {
    return {records.data() + node[0].first_record, records.data() + node[1].first_record};
  }

  /// Brings the nodes `indexes`, their nearest ancestors and their records into the cache. Level by level,
  /// the cache misses overlap. Overwrites `indexes`.
  void prefetch_ancestors(std::span<NodeHandle> indexes) const;

  /// Sets the elements [`first`, `end`) of `has_distance`, unless that is empty. Requires a valid lineage.
  void mark_distances(std::span<const RoundRule> rules, std::uint32_t first, std::uint32_t end);

  /// Turns indexes of nodes into their handles.
  void add_marks(std::span<NodeHandle> indexes) const;

  Buffer<AncestorNode> nodes;  ///< A further one has the end of the records.
  Buffer<Record> records;
  Buffer<std::uint8_t> has_distance;  ///< For the nodes that can be targets. Empty without a kDistance rule.
};

inline bool has_distance_rule(std::span<const RoundRule> rules) {
  return std::ranges::count(rules, JumpRule::kDistance, &RoundRule::rule) != 0;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
