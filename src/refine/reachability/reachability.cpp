#include "refine/reachability/reachability.h"

#include "refine/reachability/order_proof.h"
#include "refine/reachability/shortcut_schedule.h"
#include "refine/reachability/tree_search.h"
#include "refine/spilled_arrays.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Returns the depths of the start and of the states below `end_state`, whose order proves them reachable.
Buffer<SearchDepth> list_proved_depths(const Shard& shard, StateId end_state) {
  Buffer<SearchDepth> depths(shard.local_state_count, kUnvisitedDepth);
  for (LocalIndex index{}; index < depths.size() && shard.get_state(index) < end_state; ++index) {
    const StateId state = shard.get_state(index);
    depths[index] = state < shard.shape.start_state ? state + 1 : state;
  }
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) depths[start.index] = 0;
  return depths;
}

/// Collective. Continues from `depths`, and saves its progress.
void finish_search(const RefineContext& context, std::span<SearchDepth> depths, bool is_resumed) {
  // The depths, the rows without their patches, the frontier, the parents, and a shortcut.
  constexpr std::uint64_t kSearchBytesPerState = scale_to_id_width(72);
  const Shard& shard = context.shard;
  shard.report_step({"searching"});
  context.commit_checkpoint();  // Tells the next epoch that the search was interrupted.
  DepthSearch search(context, DepthGoal::kAny, depths, is_resumed,
                     shard.memory.get_spare_bytes(context.input.get_memory_bytes() +
                                                  kSearchBytesPerState * shard.local_state_count));
  search_with_shortcuts(context, search);
}

/// Returns nothing if the order of the states proves all of them reachable.
std::optional<Buffer<SearchDepth>> find_depths(const RefineContext& context, SweepStructures& structures,
                                               Phase committed_phase) {
  const Shard& shard = context.shard;
  Dataset& stored_depths = context.checkpoint.quotient.search_depths;
  std::optional<Buffer<SearchDepth>> saved_depths = load_saved_column<SearchDepth>(shard, stored_depths);
  if (committed_phase > Phase::kReachability) return saved_depths;
  // Only finish_search commits this phase, so a search of the trees would fail again.
  const bool is_resumed = committed_phase == Phase::kReachability;
  TreeSearchResult result{std::move(saved_depths)};
  if (!result.depths) {
    const bool uses_graph = !is_resumed && structures.allows_sweep_round();
    const StateId end_state = uses_graph ? find_first_unproved_state(context, structures.get_graph())
                                         : find_first_unproved_state(context);
    if (end_state == shard.shape.state_count) return std::nullopt;
    if (uses_graph)
      result = search_trees(context, structures.get_graph(), structures.build_spanning_forest());
    if (!result.depths) result.depths = list_proved_depths(shard, end_state);
  }
  if (!result.is_finished) {
    structures.release_memory();
    finish_search(context, *result.depths, is_resumed);
  }
  stored_depths = write_column<SearchDepth>(shard, *result.depths, Retention::kScratch);
  return std::move(result.depths);
}

}  // namespace

Bitmap find_reachable_states(const RefineContext& context, SweepStructures& structures) {
  Progress& progress = context.checkpoint.progress;
  const Phase committed_phase = progress.phase;
  const bool is_finished = committed_phase > Phase::kReachability;
  if (!is_finished) {
    progress.phase = Phase::kReachability;
    context.report_phase(Phase::kReachability);
  }
  const std::optional<Buffer<SearchDepth>> depths = find_depths(context, structures, committed_phase);
  if (!is_finished) {
    progress.phase = Phase::kRounds;
    context.commit_checkpoint();
  }
  Bitmap is_reachable(context.shard.local_state_count);
  for (std::size_t index = 0; index < context.shard.local_state_count; ++index) {
    if (!depths || (*depths)[index] != kUnvisitedDepth) is_reachable.set_bit(index);
  }
  return is_reachable;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
