#pragma once

#include <optional>

#include "refine/jumps/search_tree.h"

namespace dfamin {

/// The distance of each state from the nearest *root*: the start, or one of some other states. It does not
/// depend on the partition, so it serves all jumps of an epoch.
///
/// If a sample shows that the states are numbered about breadth-first, these are the depths in the tree of
/// lowest predecessors. They cost a fraction of the exact ones, and an error can only make a jump less
/// effective.
class StateDepths {
 public:
  /// Collective. `roots` are the local ones, which are reachable.
  StateDepths(const RefineContext& context, std::span<const EdgeIndex> indexes, Buffer<LocalIndex> roots);

  std::uint32_t get_depth(LocalIndex index) const { return depths_[index]; }

  std::span<const std::uint32_t> get_depths() const { return depths_; }

  /// Collective. Returns for most states a predecessor that is one level shallower, and kNoState for the
  /// others. They depend on the topology and on timing.
  std::span<const StateId> get_parents();

 private:
  void compute_exact_depths();

  const RefineContext& context_;
  Buffer<LocalIndex> roots_;
  std::optional<Buffer<StateId>> parents_;
  Buffer<std::uint32_t> depths_;
};

}  // namespace dfamin
