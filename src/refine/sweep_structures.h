#pragma once

#include <optional>

#include "refine/closure/regions.h"
#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What reachability and the sweep rounds share. Each part is built on its first use, so all functions are
/// collective.
class SweepStructures {
 public:
  explicit SweepStructures(const RefineContext& context) : context_(context) {}

  /// See has_shared_targets.
  bool is_compressible();

  /// Whether the current round is a sweep round. A function of the input and the round alone.
  bool allows_sweep_round();

  /// The result is valid until release_memory.
  const SweepGraph& get_graph();

  /// The same pointer jumping serves build_regions.
  SpanningForest build_spanning_forest();

  Regions build_regions();

  void release_memory() {
    forest_.reset();
    graph_.reset();
  }

 private:
  bool has_locality();

  const RefineContext& context_;
  std::optional<bool> is_compressible_;
  std::optional<bool> has_locality_;
  std::optional<SweepGraph> graph_;
  std::optional<RegionForest> forest_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
