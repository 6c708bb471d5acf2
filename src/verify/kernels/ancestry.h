#pragma once

#include <optional>

#include "rows/lineage.h"
#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The largest subblock of a split keeps its block, so a block has at most half the weighted size of its
/// parent, plus one. The weighted size of the root fits a StateId.
inline constexpr std::uint32_t kMaxLineageDepth = std::numeric_limits<StateId>::digits + 1;

/// A birth round plus 2, or 0 for the root. So "round r - 1" is above the root for every round r.
using Birth = std::uint32_t;
inline constexpr Birth kRootBirth = 0;
inline constexpr std::uint32_t kMaxRound = std::numeric_limits<Birth>::max() - 2;
constexpr Birth get_birth(std::uint32_t round) { return round + 2; }
/// The birth limit of a target that no signature reads.
inline constexpr Birth kNoBirthLimit = kUnselected;

/// An output state in a copy of a subtree of the lineage.
struct AncestorNode {
  StateId block;  ///< The output state.
  Birth birth;
  std::uint32_t parent_index;  ///< The root is its own parent.
};

/// Some output states with their ancestors.
struct AncestorForest {
  std::span<const AncestorNode> nodes;
  std::span<const std::uint32_t> node_indexes;  ///< One per requested state.
};

/// Brings the nodes `indexes` and their ancestors, `level_count` levels in all, into the cache. Level by
/// level, the cache misses overlap. Overwrites `indexes`.
void prefetch_ancestors(std::span<const AncestorNode> nodes, std::span<std::uint32_t> indexes,
                        std::size_t level_count);

/// Finds the ancestors of output states. Rejects a lineage in which it would have to follow more than
/// kMaxLineageDepth parents.
class Ancestry {
 public:
  /// Collective. Requires that `lineage`, of the local output states, has passed check_lineage.
  Ancestry(const Context& context, std::span<const Lineage> lineage);

  /// Requires an exchange after the construction. `find_birth_limits` returns a limit for each of
  /// `output_states`. A state's nearest ancestor whose birth is at most that limit may appear as a root, and
  /// with kNoBirthLimit any node may stand for the state. The result is valid until the next call, while
  /// `output_states` is.
  AncestorForest fetch_ancestors(const StateList& output_states,
                                 const std::function<Buffer<Birth>()>& find_birth_limits);

 private:
  struct Origin {
    Birth birth;
    PackedId parent;
  };

  /// A state within `limit` appears as a root.
  static Origin get_origin(const Lineage& lineage, Birth limit) {
    // Products replace an unpredictable branch.
    const Birth birth = static_cast<Birth>(lineage.parent != kNoState) * get_birth(lineage.birth_round);
    const auto needs_parent = static_cast<std::uint32_t>(birth > limit);
    return {needs_parent * birth, needs_parent * lineage.parent};
  }

  void fetch_level(const LookupPlan& plan, std::span<const Birth> limits, std::uint32_t distance);
  void check_depths(const Chunk& range) const;

  std::optional<OutputArray<AncestorNode>> shared_nodes_;  ///< If ranks share arrays. Indexed by state.
  CheckedLookup<const Lineage, OutputLayout, get_origin> lookup_;  ///< Otherwise.
  Buffer<std::uint32_t> shared_indexes_;  ///< Of the last result, unless those are its states.
  Buffer<AncestorNode> fetched_nodes_;    ///< Starts with one for each request of the first level.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
