#include "refine/search/parents.h"

#include "refine/recent_states.h"
#include "refine/search/batches.h"
#include "refine/search/offer_cache.h"

namespace dfamin {
namespace {

struct ParentOffer {
  LocalIndex index;
  std::uint32_t key;
  StateId source;
};

/// Collective. `list_offers(chunk, offer_parent)` calls `offer_parent(target, key, source)`. Returns the
/// least pack_pair(key, source) of each state.
template <typename ListOffers>
Buffer<std::uint64_t> accept_least_offers(const RefineContext& context, ListOffers list_offers) {
  const Shard& shard = context.shard;
  Buffer<std::uint64_t> least_offers(shard.local_state_count, pack_pair(kNoState, kNoState));
  exchange_by_chunk<ParentOffer>(
      context,
      [&](const Chunk& chunk, Outbox<ParentOffer>& outbox) {
        list_offers(chunk, [&](StateId target, std::uint32_t key, StateId source) {
          const StateLocation owner = shard.placement.locate_state(target);
          outbox[owner.rank].push_back({owner.index, key, source});
        });
      },
      [&](const ParentOffer& offer) {
        least_offers[offer.index] = std::min(least_offers[offer.index], pack_pair(offer.key, offer.source));
      });
  return least_offers;
}

Buffer<StateId> list_sources(std::span<const std::uint64_t> offers) {
  Buffer<StateId> sources(offers.size());
  std::ranges::transform(offers, sources.begin(), get_low);
  return sources;
}

Buffer<std::uint64_t> offer_keys(const RefineContext& context, const ForwardEdges& edges,
                                 std::span<const std::uint32_t> keys) {
  OfferCache cache(context.shard.shape.state_count);
  return accept_least_offers(context, [&](const Chunk& chunk, auto offer_parent) {
    for_each_state(chunk, [&](LocalIndex index) {
      const std::uint32_t key = keys[index];
      if (key == kNoState) return;
      const StateId source = context.shard.get_state(index);
      const auto is_covered = [&](LocalIndex reference) { return keys[reference] <= key; };
      for (const StateId target : cache.insert_offers(edges.get_targets(index, is_covered), key, source))
        offer_parent(target, key, source);
    });
  });
}

}  // namespace

Buffer<StateId> select_parents(const RefineContext& context, const ForwardEdges& edges,
                               std::span<const std::uint32_t> keys) {
  return list_sources(offer_keys(context, edges, keys));
}

Buffer<StateId> build_spanning_tree(const RefineContext& context, const ForwardEdges& edges,
                                    Buffer<std::uint32_t> keys) {
  Buffer<std::uint64_t> offers = offer_keys(context, edges, keys);
  for (LocalIndex index{}; index < keys.size(); ++index) {
    if (keys[index] == 0 || keys[index] == kNoState) offers[index] = pack_pair(kNoState, kNoState);
  }
  const auto notify_parents = [&](const Chunk& chunk, Outbox<LocalIndex>& outbox) {
    for_each_state(chunk, [&](LocalIndex index) {
      if (get_low(offers[index]) == kNoState) return;
      const StateLocation parent = context.shard.placement.locate_state(get_low(offers[index]));
      outbox[parent.rank].push_back(parent.index);
    });
  };
  exchange_by_chunk<LocalIndex>(context, notify_parents, [&](LocalIndex parent) { keys[parent] = kNoState; });

  const Buffer<std::uint64_t> leaf_offers = offer_keys(context, edges, keys);
  Buffer<StateId> parents = std::move(keys);
  for (LocalIndex index{}; index < parents.size(); ++index) {
    const bool is_tie = get_high(leaf_offers[index]) == get_high(offers[index]);
    parents[index] = get_low(is_tie ? leaf_offers[index] : offers[index]);
  }
  return parents;
}

Buffer<StateId> select_random_parents(const RefineContext& context, const ForwardEdges& edges) {
  constexpr std::size_t kOffersPerState = 8;  // Leaves one state in 3,000 of a random graph without a parent.
  return list_sources(accept_least_offers(context, [&](const Chunk& chunk, auto offer_parent) {
    for_each_state(chunk, [&](LocalIndex index) {
      const StateId source = context.shard.get_state(index);
      const std::span<const StateId> targets = edges.get_targets(index);
      const std::size_t count = std::min(kOffersPerState, targets.size());
      for (std::uint32_t key = 0; key < count; ++key) {
        const StateId target =
            targets[(get_low(mix_bits(source)) + key * targets.size() / count) % targets.size()];
        if (target != source) offer_parent(target, key, source);
      }
    });
  }));
}

Buffer<StateId> select_lowest_parents(const RefineContext& context) {
  RecentStates offered_states(context.shard.shape.state_count);
  return list_sources(accept_least_offers(context, [&](const Chunk& chunk, auto offer_parent) {
    for_each_ascending_edge(context, chunk, [&](StateId source, StateId target) {
      if (offered_states.insert_state(target)) offer_parent(target, 0, source);
    });
  }));
}

}  // namespace dfamin
