#pragma once

#include <optional>

#include "refine/closure/region_store.h"
#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What reachability and the sweep rounds share. Each part is built on its first use, so the functions that
/// are not const are collective.
class SweepStructures {
 public:
  explicit SweepStructures(const RefineContext& context) : context_(context) {}

  /// Whether the current round is a sweep round. A function of the input and the round alone.
  bool allows_sweep_round() const;

  /// The result is valid until release_memory.
  const SweepGraph& get_graph();

  /// Joins the trees of the regions, which build_regions then uses.
  SpanningForest build_spanning_forest();

  /// Loads the regions of the checkpoint if it has any. Otherwise a resumable job starts to store them.
  Regions build_regions();

  /// Adds to the checkpoint the regions that build_regions has started to store, if there are any.
  void finish_storing_regions();

  void release_memory() {
    forest_.reset();
    graph_.reset();
  }

 private:
  bool has_locality() const;

  const RefineContext& context_;
  std::optional<SweepGraph> graph_;
  std::optional<RegionForest> forest_;
  std::optional<RegionWriter> region_writer_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
