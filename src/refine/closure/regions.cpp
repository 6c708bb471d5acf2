#include "refine/closure/regions.h"

#include "refine/closure/index_builder.h"
#include "refine/closure/radii.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The peak of a round beside the graph and the regions. The graph has left at least as much.
constexpr std::uint64_t kRoundPeakBytesPerState = 32 + 6 * sizeof(StateId);
constexpr std::uint64_t kRoundPeakBytesPerGhost = 16;
/// A closure has the packets of two exchanges, an outbox, its copy in the network, and earlier values.
constexpr std::uint64_t kBufferCount = 5;
constexpr std::uint64_t kMinBufferBytesPerState = 1;

}  // namespace

RegionForest build_region_forest(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                                 ParentScope scope) {
  shard.report_step({"finding cold states"});
  ColdStates states = find_cold_states(shard, graph, options, scope);
  shard.report_step({"finding trees"});
  RegionForest forest{.weight_exponents = std::move(states.weight_exponents)};
  const PathLimits limits = PathLimits::choose_limits(shard, UINT32_MAX, graph.get_memory_bytes());
  Buffer<StateId> region_parents = std::move(states.parents);
  if (scope == ParentScope::kAllStates) {
    forest.spanning_forest.parents = region_parents;
    for (std::size_t index = 0; index < region_parents.size(); ++index)
      region_parents[index] = states.is_root.test_bit(index) ? kNoState : region_parents[index];
  }
  Buffer<TreePosition> positions;
  run_with_spilled_arrays(
      shard, limits.is_memory_short,
      [&] { positions = find_tree_positions(shard, std::move(region_parents), limits); },
      forest.spanning_forest.parents);
  shard.report_step({"cutting regions"});
  const RegionCuts cuts(shard, positions, states.edge_counts, options);
  forest.region_weights.append(cuts.get_weights());
  forest.regions = cuts.find_regions(positions, states.edge_counts);
  if (scope == ParentScope::kRegions) return forest;

  shard.report_step({"joining trees"});
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) forest.spanning_forest.parents[start.index] = kNoState;
  run_with_spilled_arrays(
      shard, limits.is_memory_short,
      [&] {
        forest.spanning_forest.positions =
            find_outer_positions(shard, forest.spanning_forest.parents, std::move(positions),
                                 std::move(states.degree_widths), limits);
      },
      forest.regions);
  return forest;
}

Regions::Regions(const Shard& shard, const SweepGraph& graph, const RegionOptions& options)
    : Regions(shard, graph, options, build_region_forest(shard, graph, options, ParentScope::kRegions)) {}

Regions::Regions(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                 RegionForest forest)
    : region_weights_(std::move(forest.region_weights)),
      weight_exponents_(std::move(forest.weight_exponents)) {
  build_index(shard, graph, options, std::move(forest.regions));
  shard.report_step({"computing radii"});
  radii_ = compute_radii(*index_);
}

Regions::Regions(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                 Buffer<std::uint32_t> region_weights, Buffer<RegionRecord> records)
    : region_weights_(std::move(region_weights)), radii_(records.size()), weight_exponents_(records.size()) {
  Buffer<RegionId> regions(records.size());
  for (std::size_t index = 0; index < records.size(); ++index) {
    const RegionRecord record = records[index];
    if (record.region_number > region_weights_.size())
      throw CorruptDataError("a stored region_number exceeds the number of regions");
    regions[index] = record.region_number - 1;
    radii_[index] = record.radius;
    weight_exponents_[index] = static_cast<std::uint8_t>(record.weight_exponent);
  }
  records = {};
  build_index(shard, graph, options, std::move(regions));
}

void Regions::build_index(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                          Buffer<RegionId> regions) {
  shard.report_step({"building regions"});
  const std::uint64_t spare_bytes = shard.memory.get_spare_bytes(
      kRoundPeakBytesPerState * shard.local_state_count +
      kRoundPeakBytesPerGhost * (graph.get_slot_count() - shard.local_state_count) +
      graph.get_memory_bytes());
  const std::uint64_t buffer_bytes =
      std::max({spare_bytes / kBufferCount, kMinBufferBytesPerState * shard.local_state_count,
                std::uint64_t{options.min_buffer_bytes}});
  index_ = std::make_unique<RegionIndex>(shard, RegionLayout(shard, region_weights_, options), spare_bytes,
                                         buffer_bytes);
  build_units(graph, std::move(regions), *index_);
}

Buffer<RegionRecord> Regions::list_records() const {
  Buffer<RegionRecord> records(radii_.size());
  for (std::size_t index = 0; index < records.size(); ++index)
    records[index] = {0, radii_[index], weight_exponents_[index]};
  index_->visit_slices(kSelectAllUnits, [&](std::uint32_t /*unit*/, const Slice& slice) {
    for (const NodeRun& run : slice.runs) {
      for (const LocalIndex state : slice.states.subspan(run.first_node, run.member_count))
        records[state].region_number = run.peer + 1;
    }
  });
  return records;
}

Regions::Regions(Regions&&) noexcept = default;
Regions::~Regions() = default;

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
