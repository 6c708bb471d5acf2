// Lineage: each output state but the root is born in a later round than its parent, and has at most
// kMaxLineageDepth ancestors.
#pragma once

#include "verify/checks/certificate_format.h"
#include "verify/kernels/checked_lookup.h"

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

  Buffer<AncestorNode> nodes;  ///< A further one has the end of the records.
  Buffer<Record> records;
  Buffer<NodeHandle> handles;  ///< One for each requested state.
};

class Ancestry {
 public:
  /// Has the lifetime requirements of RankService.
  Ancestry(const Context& context, LocalCertificate certificate);

  std::size_t get_memory_size() const {
    return std::span(certificate_.origins).size_bytes() + std::span(certificate_.records).size_bytes();
  }

  /// Fetches `output_states`, and then their ancestors one level at a time, each of them once. Checks their
  /// lineage. Not collective.
  AncestorForest fetch_forest(std::span<const StateId> output_states) const;

 private:
  /// Appends the nodes of the distinct, ascending `states` to `forest`, and returns their parents.
  Buffer<StateId> fetch_nodes(std::span<const StateId> states, AncestorForest& forest) const;

  CheckedLookup::Message answer_request(std::span<const std::uint32_t> indexes) const;

  std::span<const RoundRule> rules_;
  LocalCertificate certificate_;
  CheckedLookup lookup_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
