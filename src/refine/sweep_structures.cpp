#include "refine/sweep_structures.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

bool SweepStructures::has_locality() const {
  return context_.shard.shape.state_count / kScatteredSweepFactor >= context_.options.min_swept_state_count ||
         context_.input.has_clustered_targets();
}

// An incomplete closure splits equivalent states whatever the coefficients, so only the first attempt has
// closures.
bool SweepStructures::allows_sweep_round() const {
  const RefineOptions& options = context_.options;
  const std::uint32_t round = context_.checkpoint.progress.round;
  return options.seed == kFirstSeed && context_.shard.shape.state_count >= options.min_swept_state_count &&
         (round == 0 || round < context_.checkpoint.sweep_schedule.first_index_round) &&
         context_.input.has_shared_targets() && has_locality();
}

const SweepGraph& SweepStructures::get_graph() {
  constexpr std::uint64_t kSweepBytesPerPatch = 16;  // The delta rows and the regions.
  if (graph_) return *graph_;
  const Shard& shard = context_.shard;
  context_.input.release_memory(
      shard, kSweepBytesPerPatch * shard.chunks.size() * context_.input.get_patches_per_chunk());
  return graph_.emplace(shard, context_.input);
}

SpanningForest SweepStructures::build_spanning_forest() {
  RegionForest& forest = forest_.emplace(
      build_region_forest(context_.shard, get_graph(), context_.options.regions, ParentScope::kAllStates));
  return std::move(forest.spanning_forest);
}

Regions SweepStructures::build_regions() {
  const Shard& shard = context_.shard;
  const RegionOptions& options = context_.options.regions;
  const bool is_stored = !context_.checkpoint.regions.weights.empty();
  Regions regions = is_stored ? load_regions(context_, get_graph())
                    : forest_ ? Regions(shard, get_graph(), options, *std::exchange(forest_, std::nullopt))
                              : Regions(shard, get_graph(), options);
  if (!is_stored && shard.profile.is_resumable) region_writer_.emplace(context_, regions);
  shard.report_step({"preparing the rounds"});
  return regions;
}

void SweepStructures::finish_storing_regions() {
  if (region_writer_) region_writer_->finish_writing();
  region_writer_.reset();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
