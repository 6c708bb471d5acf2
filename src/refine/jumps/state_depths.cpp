#include "refine/jumps/state_depths.h"

#include "refine/jumps/relaxation.h"
#include "refine/search/offer_cache.h"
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

/// The length of a value is the complement of a depth, so that 0 is infinite.
constexpr std::uint64_t encode_depth(std::uint32_t depth) { return pack_pair(~depth, 0); }
constexpr std::uint32_t decode_depth(std::uint64_t value) { return ~get_high(value); }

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

/// A breadth-first search by policy iteration. At intervals, it replaces the parents that are no shallower
/// than their children, and carries the depths down that tree by pointer jumping. The states that it has not
/// reached by the first interval take their parents from the proof of reachability, so a few intervals
/// usually suffice.
class DepthSearch {
 public:
  /// The depths of `bounds` are upper bounds, and exceed those of the parents.
  DepthSearch(const JumpScope& scope, const ForwardEdges& edges, StateDepths bounds)
      : context_(scope.context),
        shard_(scope.shard),
        edges_(edges),
        relaxation_(context_, encode_depths(std::move(bounds.depths)), scope.is_resumed),
        cache_(shard_.shape.state_count),
        parents_(std::move(bounds.parents)),
        improvers_(parents_.size(), kNoState) {}

  /// Collective.
  StateDepths find_depths() && {
    bool is_spanning = false;
    while (relaxation_.run_step(std::bind_front(&DepthSearch::expand_states, this),
                                std::bind_front(&DepthSearch::receive_offers, this))) {
      if (relaxation_.is_save_due())
        save_column<std::uint32_t>(context_, copy_depths(), context_.checkpoint.jump_progress.depths);
      if (!relaxation_.is_forest_due()) continue;
      replace_deep_parents();
      if (!std::exchange(is_spanning, true)) attach_unreached_states();
      relaxation_.follow_forest(parents_);
    }
    replace_deep_parents();
    return {copy_depths(), std::move(parents_)};
  }

 private:
  static Buffer<std::uint64_t> encode_depths(Buffer<std::uint32_t> depths) {
    Buffer<std::uint64_t> values(depths.size());
    std::ranges::transform(depths, values.begin(), encode_depth);
    return values;
  }

  Buffer<std::uint32_t> copy_depths() const {
    Buffer<std::uint32_t> depths(shard_.local_state_count);
    std::ranges::transform(relaxation_.get_values(), depths.begin(), decode_depth);
    return depths;
  }

  void replace_deep_parents() {
    const std::span<const std::uint64_t> values = relaxation_.get_values();
    Worklist worklist(context_);
    worklist.keep_states([&](LocalIndex index) {
      return improvers_[index] != kNoState && parents_[index] != kNoState &&
             parents_[index] != improvers_[index];
    });
    worklist.look_up_targets(
        values, [&](LocalIndex index) { return parents_[index]; },
        [&](LocalIndex index, std::uint64_t parent_value) {
          if (parent_value > values[index]) improvers_[index] = kNoState;
        });
    for (LocalIndex index{}; index < parents_.size(); ++index) {
      if (improvers_[index] != kNoState) parents_[index] = std::exchange(improvers_[index], kNoState);
    }
  }

  void attach_unreached_states() {
    const Buffer<StateId> parents = build_spanning_tree(context_, edges_, read_search_keys(context_));
    for (LocalIndex index{}; index < parents.size(); ++index) {
      if (relaxation_.get_values()[index] == 0) parents_[index] = parents[index];
    }
  }

  /// The `state` of an offer is a LocalIndex, and its argument is the predecessor.
  void receive_offers(std::span<const Offer> offers) {
    for (const Offer& offer : offers) {
      if (offer.get_value() <= relaxation_.get_values()[offer.state]) continue;
      relaxation_.raise_value(LocalIndex(offer.state), offer.get_value());
      improvers_[offer.state] = offer.argument;
    }
  }

  void expand_states(std::span<const LocalIndex> indexes) {
    const std::span<const std::uint64_t> values = relaxation_.get_values();
    for (std::size_t offset = 0; offset < indexes.size(); ++offset) {
      // The states of a group have equal values.
      const auto is_covered = [values, value = values[indexes[offset]]](LocalIndex index) {
        return values[index] >= value;
      };
      if (offset % ForwardEdges::kGroupSize == 0) edges_.prefetch_group(indexes.subspan(offset), is_covered);
      offer_to_targets(indexes[offset], edges_.get_targets(indexes[offset], is_covered));
    }
  }

  void offer_to_targets(LocalIndex index, std::span<const StateId> targets) {
    const std::uint64_t value = relaxation_.get_values()[index];
    const StateId state = shard_.get_state(index);
    for (const StateId target : cache_.insert_offers(targets, decode_depth(value), state)) {
      const StateLocation owner = shard_.placement.locate_state(target);
      const Offer offer{owner.index, state, get_high(value) - 1, 0};
      if (owner.rank == shard_.rank) {
        receive_offers({&offer, 1});
      } else {
        relaxation_.send_offer(owner.rank, offer);
      }
    }
  }

  const RefineContext& context_;
  const Shard& shard_;
  const ForwardEdges& edges_;
  Relaxation relaxation_;
  OfferCache cache_;
  Buffer<StateId> parents_;
  /// The predecessor that last lowered the depth of each state since replace_deep_parents, or kNoState.
  Buffer<StateId> improvers_;
};

/// Collective. Returns the saved bounds, or else that of the start alone.
StateDepths load_depth_bounds(const RefineContext& context, const ForwardEdges& edges) {
  const Shard& shard = context.shard;
  if (auto depths = load_saved_column<std::uint32_t>(shard, context.checkpoint.jump_progress.depths)) {
    Buffer<StateId> parents = build_spanning_tree(context, edges, *depths);
    return {*std::move(depths), std::move(parents)};
  }
  StateDepths bounds{Buffer<std::uint32_t>(shard.local_state_count, kNoState),
                     Buffer<StateId>(shard.local_state_count, kNoState)};
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) bounds.depths[start.index] = 0;
  return bounds;
}

}  // namespace

StateDepths compute_exact_depths(const JumpScope& scope) {
  JumpProgress& progress = scope.context.checkpoint.jump_progress;
  const ForwardEdges edges(scope.context);
  StateDepths bounds = load_depth_bounds(scope.context, edges);
  if (progress.has_exact_depths != 0) return bounds;
  StateDepths result = DepthSearch(scope, edges, std::move(bounds)).find_depths();
  if (scope.shard.profile.is_resumable) {
    progress.has_exact_depths = 1;
    save_column<std::uint32_t>(scope.context, result.depths, progress.depths);
  }
  return result;
}

std::optional<StateDepths> estimate_depths(const JumpScope& scope, std::uint32_t root_in_degree) {
  const Shard& shard = scope.shard;
  const bool is_ordered =
      all_reduce_value(shard.communicator, scope.context.checkpoint.quotient.search_depths.size()) == 0;
  if (!is_ordered || shard.shape.start_state != 0) return std::nullopt;
  StateDepths result{.parents = select_lowest_parents(scope.context)};
  Buffer<LengthLink> links(shard.local_state_count);
  for (LocalIndex index{}; index < links.size(); ++index) {
    if (scope.subscriptions.get_in_degree(index) >= root_in_degree) result.parents[index] = kNoState;
    links[index] = {result.parents[index], result.parents[index] == kNoState ? 0U : 1U};
  }
  follow_acyclic_paths(scope.context, links);
  result.depths.resize(links.size());
  std::ranges::transform(links, result.depths.begin(), &LengthLink::length);
  if (!is_breadth_first(scope.context, result.depths)) return std::nullopt;
  return result;
}

}  // namespace dfamin
