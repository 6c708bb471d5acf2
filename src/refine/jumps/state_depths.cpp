#include "refine/jumps/state_depths.h"

#include "refine/search/depth_search.h"
#include "refine/search/parents.h"
#include "refine/search/pointer_jumping.h"

namespace dfamin {
namespace {

/// Collective. Whether the transitions of a sample of the states offer almost no shortcut to `depths`.
bool is_breadth_first(const RefineContext& context, std::span<const std::uint32_t> depths) {
  constexpr std::uint32_t kSampledChunkCount = 64;
  constexpr std::uint32_t kSampledRowSpacing = 16;
  constexpr std::uint64_t kRowsPerToleratedShortcut = 1024;
  const Shard& shard = context.shard;
  const std::uint32_t stride = shard.placement.get_chunk_count() / kSampledChunkCount + 1;
  std::vector<Chunk> sample = shard.chunks;
  std::erase_if(sample,
                [&](const Chunk& chunk) { return (chunk.first_state >> shard.chunk_bits) % stride != 0; });
  Buffer<LocalIndex> sources;
  Buffer<StateId> targets;
  for_each_row(
      context, sample,
      [&](LocalIndex index) { return mix_bits(shard.get_state(index)) % kSampledRowSpacing == 0; },
      [&](LocalIndex index, std::span<const StateId> row) {
        sources.push_back(index);
        targets.append(row);
      });
  const Buffer<std::uint32_t> target_depths = look_up_states(shard, depths, targets);
  auto balance = static_cast<std::int64_t>(sources.size());
  for (std::size_t edge = 0; edge < targets.size(); ++edge) {
    if (target_depths[edge] > depths[sources[edge / shard.shape.symbol_count]] + 1)
      balance -= kRowsPerToleratedShortcut;
  }
  return all_reduce_value(shard.communicator, balance) >= 0;
}

/// Collective. Each reachable state but the start has a predecessor with a lower key, and the others have
/// kNoState.
Buffer<std::uint32_t> read_search_keys(const RefineContext& context) {
  const Shard& shard = context.shard;
  if (auto keys = load_saved_column<std::uint32_t>(shard, context.checkpoint.quotient.search_depths))
    return *std::move(keys);
  Buffer<std::uint32_t> keys(shard.local_state_count);
  for (LocalIndex index{}; index < keys.size(); ++index)
    keys[index] = shard.get_state(index) == shard.shape.start_state ? 0 : shard.get_state(index) + 1;
  return keys;
}

/// `depth` is the least that the states of the path offer to its first one.
struct DepthLink {
  void append_path(const DepthLink& suffix) {
    depth = std::min<std::uint64_t>(depth, std::uint64_t{suffix.depth} + length);
    next = suffix.next;
    length = next == kNoState ? 0 : length + suffix.length;  // 0 takes no bytes in a message.
  }
  void close_cycle() { next = kNoState; }

  StateId next;
  std::uint32_t length;
  std::uint32_t depth;
};

/// Collective. Carries the depths of `forest` down its trees by pointer jumping.
Buffer<DepthLink> follow_parents(const RefineContext& context, const StateDepths& forest) {
  Buffer<DepthLink> links(forest.parents.size());
  for (LocalIndex index{}; index < links.size(); ++index)
    links[index] = {forest.parents[index], 1, forest.depths[index]};
  follow_acyclic_paths(context, links);
  return links;
}

/// Collective. Replaces the parents that are no shallower than their children by the `improvers`.
void replace_deep_parents(const RefineContext& context, Buffer<StateId> improvers, StateDepths& forest) {
  Buffer<StateId>& parents = forest.parents;
  Worklist worklist(context);
  worklist.keep_states([&](LocalIndex index) {
    return improvers[index] != kNoState && parents[index] != kNoState && parents[index] != improvers[index];
  });
  worklist.look_up_targets<std::uint32_t>(
      forest.depths, [&](LocalIndex index) { return parents[index]; },
      [&](LocalIndex index, std::uint32_t parent_depth) {
        if (parent_depth < forest.depths[index]) improvers[index] = kNoState;
      });
  for (LocalIndex index{}; index < parents.size(); ++index) {
    if (improvers[index] != kNoState) parents[index] = improvers[index];
  }
}

/// Collective. Gives the unvisited states their parents in the proof of reachability.
void attach_unvisited_states(const RefineContext& context, const DepthSearch& search, StateDepths& forest) {
  const Buffer<StateId> parents = build_spanning_tree(context, search.get_edges(), read_search_keys(context));
  for (LocalIndex index{}; index < parents.size(); ++index) {
    if (!search.is_visited(index)) forest.parents[index] = parents[index];
  }
}

/// Collective. Finishes `search`, whose depths are those of `forest`, by policy iteration: at intervals, it
/// improves the parents and carries the depths down their tree. The intervals grow geometrically, so that
/// takes a bounded share of the exchanges.
void iterate_parents(const RefineContext& context, DepthSearch& search, StateDepths& forest) {
  // About half the exchanges of follow_parents.
  const std::uint64_t min_interval = context.options.jump_mode == JumpMode::kForced ? 1 : 16;
  for (std::uint64_t step_count = 0, interval = 0;; step_count += interval) {
    interval = std::max(min_interval, step_count / 4);
    const bool has_work = search.run_steps(interval);
    replace_deep_parents(context, search.take_improvers(), forest);
    if (!has_work) return;
    if (step_count == 0) attach_unvisited_states(context, search, forest);
    const Buffer<DepthLink> links = follow_parents(context, forest);
    for (LocalIndex index{}; index < links.size(); ++index) search.lower_depth(index, links[index].depth);
  }
}

}  // namespace

StateDepths compute_exact_depths(const RefineContext& context, bool is_resumed, std::uint64_t spare_bytes) {
  const Shard& shard = context.shard;
  JumpProgress& progress = context.checkpoint.jump_progress;
  std::optional<Buffer<std::uint32_t>> saved_depths =
      load_saved_column<std::uint32_t>(shard, progress.depths);
  const bool is_saved = saved_depths.has_value();
  StateDepths forest{is_saved ? *std::move(saved_depths)
                              : Buffer<std::uint32_t>(shard.local_state_count, kUnvisitedDepth)};
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) forest.depths[start.index] = 0;

  DepthSearch search(context, DepthGoal::kShortest, forest.depths, is_resumed, spare_bytes);
  forest.parents = is_saved ? build_spanning_tree(context, search.get_edges(), forest.depths)
                            : Buffer<StateId>(shard.local_state_count, kNoState);
  if (progress.has_exact_depths != 0) return forest;
  iterate_parents(context, search, forest);
  if (shard.profile.is_resumable) {
    progress.has_exact_depths = 1;
    save_column<std::uint32_t>(context, forest.depths, progress.depths);
  }
  return forest;
}

std::optional<StateDepths> estimate_depths(const JumpScope& scope, std::uint32_t root_in_degree) {
  const Shard& shard = scope.shard;
  const bool is_ordered =
      all_reduce_value(shard.communicator, scope.context.checkpoint.quotient.search_depths.size()) == 0;
  if (!is_ordered || shard.shape.start_state != 0) return std::nullopt;
  StateDepths result{.parents = select_lowest_parents(scope.context)};
  result.depths.resize(shard.local_state_count);
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    if (scope.subscriptions.get_in_degree(index) >= root_in_degree) result.parents[index] = kNoState;
    result.depths[index] = result.parents[index] == kNoState ? 0 : kUnvisitedDepth;
  }
  std::ranges::transform(follow_parents(scope.context, result), result.depths.begin(), &DepthLink::depth);
  if (!is_breadth_first(scope.context, result.depths)) return std::nullopt;
  return result;
}

}  // namespace dfamin
