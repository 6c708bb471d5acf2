#include "refine/search/parents.h"

#include "refine/recent_states.h"
#include "refine/search/batches.h"
#include "refine/search/offer_cache.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct ParentOffer {
  LocalIndex index;
  PackedId key;
  PackedId source;
};

using KeyedSource = SortKey<SearchDepth, StateId>;
constexpr KeyedSource kNoSource(kUnvisitedDepth, kNoState);

/// Collective. `list_offers(chunk, offer_parent)` calls `offer_parent(target, key, source)`. Returns the
/// least (key, source) of each state.
template <typename ListOffers>
Buffer<KeyedSource> accept_least_offers(const RefineContext& context, ListOffers list_offers) {
  const Shard& shard = context.shard;
  Buffer<KeyedSource> least_offers(shard.local_state_count, kNoSource);
  exchange_by_chunk<ParentOffer>(
      context,
      [&](const Chunk& chunk, Outbox<ParentOffer>& outbox) {
        list_offers(chunk, [&](StateId target, SearchDepth key, StateId source) {
          const StateLocation owner = shard.placement.locate_state(target);
          outbox[owner.rank].push_back({owner.index, key, source});
        });
      },
      [&](const ParentOffer& offer) {
        least_offers[offer.index] = std::min(least_offers[offer.index], KeyedSource(offer.key, offer.source));
      });
  return least_offers;
}

Buffer<StateId> list_sources(std::span<const KeyedSource> offers) {
  Buffer<StateId> sources(offers.size());
  std::ranges::transform(offers, sources.begin(), &KeyedSource::get_low);
  return sources;
}

Buffer<KeyedSource> offer_keys(const RefineContext& context, const ForwardEdges& edges,
                               std::span<const SearchDepth> keys) {
  OfferCache cache(context.shard.shape.state_count);
  return accept_least_offers(context, [&](const Chunk& chunk, auto offer_parent) {
    for_each_state(chunk, [&](LocalIndex index) {
      const SearchDepth key = keys[index];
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
                               std::span<const SearchDepth> keys) {
  return list_sources(offer_keys(context, edges, keys));
}

Buffer<StateId> build_spanning_tree(const RefineContext& context, const ForwardEdges& edges,
                                    Buffer<SearchDepth> keys) {
  Buffer<KeyedSource> offers = offer_keys(context, edges, keys);
  for (LocalIndex index{}; index < keys.size(); ++index) {
    if (keys[index] == 0 || keys[index] == kNoState) offers[index] = kNoSource;
  }
  const auto notify_parents = [&](const Chunk& chunk, Outbox<LocalIndex>& outbox) {
    for_each_state(chunk, [&](LocalIndex index) {
      if (offers[index].get_low() == kNoState) return;
      const StateLocation parent = context.shard.placement.locate_state(offers[index].get_low());
      outbox[parent.rank].push_back(parent.index);
    });
  };
  exchange_by_chunk<LocalIndex>(context, notify_parents, [&](LocalIndex parent) { keys[parent] = kNoState; });

  const Buffer<KeyedSource> leaf_offers = offer_keys(context, edges, keys);
  Buffer<StateId> parents = std::move(keys);
  for (LocalIndex index{}; index < parents.size(); ++index) {
    const bool is_tie = leaf_offers[index].get_high() == offers[index].get_high();
    parents[index] = (is_tie ? leaf_offers[index] : offers[index]).get_low();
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
      for (SearchDepth key = 0; key < count; ++key) {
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
