#include "refine/jumps/state_depths.h"

#include "refine/search/depth_search.h"
#include "refine/search/parents.h"
#include "refine/search/pointer_jumping.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Collective. Whether the transitions of a sample of the states offer almost no shortcut to `depths`.
bool is_breadth_first(const RefineContext& context, std::span<const SearchDepth> depths) {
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
  const Buffer<SearchDepth> target_depths = look_up_states(shard, depths, targets);
  auto balance = static_cast<std::int64_t>(sources.size());
  for (std::size_t edge = 0; edge < targets.size(); ++edge) {
    if (target_depths[edge] > depths[sources[edge / shard.shape.symbol_count]] + 1)
      balance -= kRowsPerToleratedShortcut;
  }
  return all_reduce_value(shard.communicator, balance) >= 0;
}

/// `depth` is the least that the states of the path offer to its first one.
struct DepthLink {
  void append_path(const DepthLink& suffix) {
    depth = static_cast<SearchDepth>(std::min<DoubleId>(depth, DoubleId{suffix.depth} + length));
    next = suffix.next;
    length = next == kNoState ? 0 : length + suffix.length;  // 0 takes no bytes in a message.
  }
  void close_cycle() { next = kNoState; }

  StateId next;
  SearchDepth length;
  SearchDepth depth;
};

/// Collective. Whether the jump has saved its equation, so that only the solver can advance it.
bool has_later_stage(const JumpScope& scope) {
  return is_true_on_any_rank(scope.shard.communicator,
                             !scope.context.checkpoint.jump_progress.equation.empty());
}

}  // namespace

bool has_ascending_tree(const RefineContext& context) {
  return context.shard.shape.start_state == 0 &&
         all_reduce_value(context.shard.communicator, context.checkpoint.quotient.search_depths.size()) == 0;
}

void carry_depths(const RefineContext& context, std::span<const StateId> parents,
                  std::span<const SearchDepth> depths,
                  absl::FunctionRef<void(LocalIndex, SearchDepth depth)> lower_depth,
                  SavedLinks saved_links) {
  const auto make_links = [&] {
    Buffer<DepthLink> links(parents.size());
    for (LocalIndex index{}; index < links.size(); ++index) links[index] = {parents[index], 1, depths[index]};
    return links;
  };
  const Buffer<DepthLink> links = saved_links.resume_links<DepthLink>(
      make_links,
      [&](Buffer<DepthLink>& unfinished) { follow_acyclic_paths(context, unfinished, &saved_links); });
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (links[index].depth < depths[index]) lower_depth(index, links[index].depth);
  }
}

std::optional<StateDepths> estimate_depths(const JumpScope& scope, std::uint32_t root_in_degree) {
  const Shard& shard = scope.shard;
  if (!has_ascending_tree(scope.context)) return std::nullopt;
  StateDepths result{.parents = select_lowest_parents(scope.context)};
  result.depths.resize(shard.local_state_count);
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    if (scope.subscriptions.get_in_degree(index) >= root_in_degree) result.parents[index] = kNoState;
    result.depths[index] = result.parents[index] == kNoState ? 0 : kUnvisitedDepth;
  }
  carry_depths(
      scope.context, result.parents, result.depths,
      [&](LocalIndex index, SearchDepth depth) { result.depths[index] = depth; },
      SavedLinks(scope.context, LinkKind::kEstimatedDepths, scope.is_resumed && !has_later_stage(scope)));
  if (!is_breadth_first(scope.context, result.depths)) return std::nullopt;
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
