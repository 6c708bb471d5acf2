#pragma once

#include "verify/kernels/round_range.h"
#include "verify/kernels/rule_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// An output state in a copy of a part of the lineage.
struct AncestorNode {
  StateId block;  ///< The output state.
  Birth birth;
  std::uint32_t parent_index;  ///< Its own index for the root, and if no check needs the parent.
  std::uint32_t first_record;
};

/// The index of a node. kHasDistance is added if the node may have a distance in a round that is read.
using NodeHandle = std::uint32_t;
inline constexpr NodeHandle kHasDistance = 1U << 31;

/// Some output states, each with the ancestors and the records of some RoundRange.
struct AncestorForest {
  /// This many elements after the last record are readable.
  static constexpr std::size_t kRecordPadding = 8;

  /// Leaves room for append_padding.
  void resize_arrays(std::size_t node_count, std::size_t record_count);
  void set_records(std::size_t first_record, std::span<const Record> records);
  /// Follows the last resize_arrays.
  void append_padding();

  /// Returns the index of the nearest ancestor of the node `index`, itself included, whose birth is at most
  /// `birth`.
  std::uint32_t find_ancestor(std::uint32_t index, Birth birth) const {
    // A mask replaces an unpredictable branch in the first step.
    index ^= -static_cast<std::uint32_t>(nodes[index].birth > birth) & (index ^ nodes[index].parent_index);
    while (nodes[index].birth > birth) index = nodes[index].parent_index;
    return index;
  }

  /// Brings the nodes of `handles` and their parents into the cache, and their records if they may have a
  /// distance. Level by level, the cache misses overlap. Overwrites `handles`.
  void prefetch_ancestors(std::span<NodeHandle> handles) const;

  // Unless `record_rules` is empty, both set its elements [`first`, `end`). The second requires a valid
  // lineage, and the first for all nodes. Threads may call it for different nodes.
  void find_own_rules(std::uint32_t first, std::uint32_t end);
  void inherit_rules(const RuleIndex& rules, std::uint32_t first, std::uint32_t end);

  /// Like inherit_rules for all nodes, but in one pass. Requires that no parent precedes its child.
  void inherit_rules_backwards(const RuleIndex& rules);

  /// Turns `indexes` of nodes into their handles. Each has an element of `ranges`.
  void add_marks(const RuleIndex& rules, std::span<const RoundRange> ranges,
                 std::span<NodeHandle> indexes) const;

  Buffer<AncestorNode> nodes;         ///< A further one has the end of the records.
  Buffer<std::uint32_t> record_keys;  ///< The bits of each RecordKey.
  Buffer<std::uint64_t> record_values;
  /// For each node, includes the rules for which it has or inherits a record. Empty without rules.
  Buffer<RuleMask> record_rules;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
