#include "refine/jumps/search_tree.h"

#include "refine/jumps/pointer_jumping.h"
#include "shard/shard_io.h"

namespace dfamin {
namespace {

struct DepthLink {
  void append_path(const DepthLink& suffix) {
    depth = std::min<std::uint64_t>(depth, std::uint64_t{length} + suffix.depth);
    length += suffix.length;
    next = suffix.next;
  }
  void close_cycle() { next = kNoState; }

  StateId next;
  std::uint32_t length;
  std::uint32_t depth;
};

/// Proposes `source` as the parent of a state. The least offer wins.
struct ParentOffer {
  auto get_sort_key() const { return std::tuple(source_depth, child_count, source); }

  LocalIndex index;
  std::uint32_t source_depth;
  /// Breaks ties, so that a chain that lags one level behind a parallel one keeps its own edges.
  std::uint32_t child_count;
  StateId source;
};

/// Collective. Builds the tree from the offers that `make_offers(batch, outbox)` makes for each batch below
/// `batch_count`. That call may be collective.
template <typename MakeOffers>
Buffer<StateId> build_tree(const Shard& shard, std::size_t batch_count, MakeOffers make_offers) {
  Buffer<ParentOffer> best_offers(shard.local_state_count, {LocalIndex{}, kNoState, kNoState, kNoState});
  Outbox<ParentOffer> outbox(shard.rank_count);
  for (std::size_t batch = 0; batch < batch_count; ++batch) {
    make_offers(batch, outbox);
    for (const Buffer<ParentOffer>& message : exchange_records(shard.communicator, outbox).messages) {
      for (const ParentOffer& offer : message) {
        ParentOffer& best = best_offers[offer.index];
        if (offer.get_sort_key() < best.get_sort_key()) best = offer;
      }
    }
  }
  Buffer<StateId> parents(best_offers.size());
  std::ranges::transform(best_offers, parents.begin(), &ParentOffer::source);
  return parents;
}

/// Collective. Each state but the start has a predecessor with a lower key.
Buffer<std::uint32_t> read_search_keys(const RefineContext& context) {
  const Shard& shard = context.shard;
  const Dataset& stored_depths = context.checkpoint.quotient.search_depths;
  if (all_reduce_value(shard.communicator, stored_depths.size()) != 0)
    return read_column<std::uint32_t>(shard, stored_depths);
  Buffer<std::uint32_t> keys(shard.local_state_count);
  for (LocalIndex index{}; index < keys.size(); ++index)
    keys[index] = shard.get_state(index) == shard.shape.start_state ? 0 : shard.get_state(index) + 1;
  return keys;
}

}  // namespace

Buffer<StateId> build_numbering_tree(const RefineContext& context, std::span<const EdgeIndex> indexes) {
  const Shard& shard = context.shard;
  std::uint64_t entry_count = 0;
  for (const EdgeIndex& edges : indexes) entry_count += edges.get_entry_count();
  const std::uint64_t state_count = shard.shape.state_count;
  const std::uint64_t batch_count =
      std::min(state_count, all_reduce_value(shard.communicator, entry_count, std::ranges::max) /
                                    context.options.batch_record_count +
                                1);
  return build_tree(shard, batch_count, [&](std::uint64_t batch, Outbox<ParentOffer>& outbox) {
    for (const EdgeIndex& edges : indexes) {
      const auto offer_run = [&](StateId target, EdgeIndex::Run run) {
        // Most runs lead back to an earlier chunk.
        if (target <= edges.get_chunk_starts()[run.first >> shard.chunk_bits]) return;
        StateId source = kNoState;
        for (std::uint32_t position = run.first; position < run.end; ++position)
          source = std::min(source, edges.get_state(position));
        if (source >= target) return;
        const StateLocation owner = shard.placement.locate_state(target);
        Buffer<ParentOffer>& offers = outbox[owner.rank];
        if (offers.empty() || offers.back().index != owner.index)
          offers.push_back({owner.index, 0, 0, source});
        offers.back().source = std::min(offers.back().source, source);
      };
      edges.for_each_run(state_count * batch / batch_count, state_count * (batch + 1) / batch_count,
                         offer_run);
    }
  });
}

Buffer<StateId> build_reachability_tree(const RefineContext& context, const ForwardEdges& edges) {
  const Shard& shard = context.shard;
  const Buffer<std::uint32_t> keys = read_search_keys(context);
  const std::vector<std::span<const Chunk>> batches = plan_balanced_batches(
      shard, context.options.batch_record_count / shard.shape.symbol_count >> shard.chunk_bits);
  const auto make_offers = [&](std::size_t batch, Outbox<ParentOffer>& outbox) {
    Buffer<LocalIndex> sources;
    Buffer<StateId> targets;
    for (const Chunk& chunk : batches[batch]) {
      for (StateId row = 0; row < chunk.state_count; ++row) {
        sources.push_back(chunk.first_index.add_offset(row));
        targets.append(edges.get_targets(sources.back()));
      }
    }
    const Buffer<std::uint32_t> target_keys = look_up_states<std::uint32_t>(shard, keys, targets);
    std::size_t edge = 0;
    for (const LocalIndex source : sources) {
      const auto is_deeper = [&](std::uint32_t key) { return key > keys[source]; };
      const std::size_t edge_count = edges.get_targets(source).size();
      const auto child_count = static_cast<std::uint32_t>(
          std::ranges::count_if(std::span(target_keys).subspan(edge, edge_count), is_deeper));
      for (const std::size_t end = edge + edge_count; edge < end; ++edge) {
        if (!is_deeper(target_keys[edge])) continue;
        const StateLocation owner = shard.placement.locate_state(targets[edge]);
        outbox[owner.rank].push_back({owner.index, keys[source], child_count, shard.get_state(source)});
      }
    }
  };
  return build_tree(shard, batches.size(), make_offers);
}

void lower_depths(const Shard& shard, std::span<const StateId> parents, std::span<std::uint32_t> depths) {
  Buffer<DepthLink> links(parents.size());
  for (std::size_t index = 0; index < links.size(); ++index)
    links[index] = {parents[index], 1, depths[index]};
  follow_acyclic_paths(shard, links);
  std::ranges::transform(links, depths.begin(), &DepthLink::depth);
}

void replace_deep_parents(const Shard& shard, std::span<const std::uint32_t> depths,
                          std::span<const StateId> substitutes, std::span<StateId> parents) {
  Buffer<StateId> states;
  std::ranges::remove_copy(parents, std::back_inserter(states), kNoState);
  const Buffer<std::uint32_t> parent_depths = look_up_states(shard, depths, states);
  const std::uint32_t* parent_depth = parent_depths.begin();
  for (std::size_t index = 0; index < parents.size(); ++index) {
    if (parents[index] == kNoState || *parent_depth++ >= depths[index]) parents[index] = substitutes[index];
  }
}

}  // namespace dfamin
