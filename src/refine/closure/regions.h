// Regions: a static index of the edges into cold states, on which a closure takes few exchanges.
//
// A state is *cold* if it has few distinct predecessors. The cold states form a forest, which is cut into
// *regions*, and one rank holds all edges into a region. The *radius* of a state is the greatest length up to
// which every backward path from it uses only such edges, and continues in another region at most twice.
// Regions, radii and weights depend on the automaton and on RegionOptions alone.
#pragma once

#include <memory>
#include <span>

#include "refine/closure/closure_value.h"
#include "refine/closure/cold_states.h"
#include "refine/paths/forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct RegionIndex;

/// The parents of ParentScope::kAllStates, by LocalIndex. A root is the start, or has no ancestor with more
/// predecessors. It may have a parent.
struct SpanningForest {
  Buffer<StateId> parents;
  Buffer<TreePosition> positions;
};

/// The forest of the cold states, cut into regions.
struct RegionForest {
  Buffer<std::uint32_t> region_weights;   ///< See RegionCuts::get_weights.
  Buffer<std::uint32_t> regions;          ///< By LocalIndex: the RegionId.
  Buffer<std::uint8_t> weight_exponents;  ///< By LocalIndex.
  SpanningForest spanning_forest;  ///< Empty with ParentScope::kRegions. Nothing else depends on the scope.
};

/// Collective.
RegionForest build_region_forest(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                                 ParentScope scope);

/// What a state's owner needs to build the Regions again, on any ranks.
struct RegionRecord {
  std::uint32_t region_number = 0;  ///< 1 + the RegionId of which the state is a member, or 0.
  Radius radius = 0;
  std::uint16_t weight_exponent = 0;
};

/// The arrays are indexed by LocalIndex.
class Regions {
 public:
  /// Collective. Keeps a reference to `shard` only. The rows of unreachable states take part like any other.
  Regions(const Shard& shard, const SweepGraph& graph, const RegionOptions& options);
  Regions(const Shard& shard, const SweepGraph& graph, const RegionOptions& options, RegionForest forest);
  /// Takes two exchanges. Requires the results of get_region_weights and list_records, and throws
  /// CorruptDataError if a record names no region.
  Regions(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
          Buffer<std::uint32_t> region_weights, Buffer<RegionRecord> records);
  Regions(Regions&&) noexcept;
  ~Regions();

  std::span<const Radius> get_radii() const { return radii_; }

  /// The weight of a state is 2 to this power: about 1 + its predecessors / (4 * their mean).
  std::span<const std::uint8_t> get_weight_exponents() const { return weight_exponents_; }

  /// See RegionCuts::get_weights.
  std::span<const std::uint32_t> get_region_weights() const { return region_weights_; }
  Buffer<RegionRecord> list_records() const;

  /// For closure/closure.h.
  RegionIndex& get_index() { return *index_; }

 private:
  /// `regions` has the RegionId of each state.
  void build_index(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                   Buffer<std::uint32_t> regions);

  std::unique_ptr<RegionIndex> index_;
  Buffer<std::uint32_t> region_weights_;
  Buffer<Radius> radii_;
  Buffer<std::uint8_t> weight_exponents_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
