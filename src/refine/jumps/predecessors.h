#pragma once

#include <absl/functional/function_ref.h>

#include "refine/index/subscriptions.h"

namespace dfamin {

/// Follows transitions backward, through the edge indexes of all ranks.
struct Predecessors {
  using Visitor = absl::FunctionRef<void(LocalIndex source, StateId target, const SymbolSet& symbols)>;

  /// Collective: one exchange. Calls `visit` for the transitions from a local state into the `targets` of any
  /// rank. Their grouping into sets depends on the packing of the rows. Returns whether any rank had a
  /// target.
  bool visit_transitions(std::span<const LocalIndex> targets, Visitor visit) const;

  const Shard& shard;
  std::span<const EdgeIndex> indexes;
  const Subscriptions& subscriptions;
};

}  // namespace dfamin
