// The cold states of an automaton, and their forest.
#pragma once

#include "refine/bitmap.h"
#include "refine/closure/region_options.h"
#include "refine/sweep/sweep_graph.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

enum class ParentScope : std::uint8_t {
  kRegions,
  /// The roots of the regions' forest get a parent too: a predecessor with many predecessors itself. That of
  /// a hot state depends on the packing of the rows.
  kAllStates,
};

/// Exceeds the bit width of any number of predecessors.
inline constexpr std::uint8_t kStartDegreeWidth = 33;

/// By LocalIndex.
struct ColdStates {
  /// The distinct predecessors of a cold state, which has at least one. 0 for a hot state.
  Buffer<std::uint8_t> edge_counts;
  /// Of a cold state, the predecessor that has the most predecessors itself, then the smallest; among those
  /// that precede the state, if there are any. kNoState for the start, if that predecessor is a fork, or if
  /// any one is hot. A predecessor without predecessors is the last choice, and does not count as hot.
  Buffer<StateId> parents;
  Buffer<std::uint8_t> weight_exponents;  ///< See Regions::get_weight_exponents.
  /// The bit width of the number of distinct predecessors, or kStartDegreeWidth for the start.
  Buffer<std::uint8_t> degree_widths;
  /// Only with ParentScope::kAllStates: whether ParentScope::kRegions would give the state no parent.
  Bitmap is_root{0};
};

/// Collective: three exchanges. Halves RegionOptions::max_predecessor_count until there are at most four
/// edges into cold states for each state.
ColdStates find_cold_states(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                            ParentScope scope);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
