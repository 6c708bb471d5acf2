#include "verify/kernels/target_blocks.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/target_blocks.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// One symbol of a BlockCache.
struct CachedBlocks {
  std::uint32_t first_round;
  std::uint32_t round_span;
  StateId earlier;
  StateId later;
};

HWY_INLINE CachedBlocks find_blocks(const AncestorForest& forest, NodeHandle target, std::uint32_t round) {
  // The birth of round r - 1 is r.
  const AncestorNode* nodes = forest.nodes.data();
  const AncestorNode* later = forest.get_node(target);
  std::uint32_t last_round = UINT32_MAX;
  for (; later->birth > round; later = &nodes[later->parent_index]) last_round = later->birth - 1;
  if (later->birth == round) return {round, 0, nodes[later->parent_index].block, later->block};
  return {later->birth + 1, last_round - later->birth - 1, later->block, later->block};
}

/// Calls `visit(lane, lanes)` once for each of `selected`, or for several `lanes` that have the target of
/// `lane`. Equal targets are mostly adjacent, so others are not combined.
template <typename Visit>
HWY_INLINE void visit_targets(const NodeHandle* targets, std::size_t count, SymbolMask selected,
                              Visit visit) {
  if ((selected & selected >> 1) != 0) {
    const SymbolMask repeated =
        selected >> 1 & select_lanes(count - 1, [=](std::size_t lane) HWY_ATTR {
          return simd::Eq(simd::LoadU(kWordTag, targets + lane), simd::LoadU(kWordTag, targets + lane + 1));
        });
    while ((selected & repeated) != 0) {
      const std::size_t lane = std::countr_zero(selected & repeated);
      const SymbolMask lanes = selected & match_value(targets, count, targets[lane]);
      visit(lane, lanes);
      selected ^= lanes;
    }
  }
  for (; selected != 0; selected &= selected - 1) visit(std::countr_zero(selected), std::nullopt);
}

HWY_FLATTEN void update_cache(const AncestorForest& forest, std::span<const NodeHandle> row,
                              std::uint32_t round, BlockCache& cache) {
  for (std::size_t first = 0; first < row.size(); first += kSymbolsPerMask) {
    const std::size_t count = std::min<std::size_t>(kSymbolsPerMask, row.size() - first);
    const NodeHandle* targets = &row[first];
    NodeHandle* cached_targets = &cache.targets[first];
    std::uint32_t* first_rounds = &cache.first_rounds[first];
    std::uint32_t* round_spans = &cache.round_spans[first];
    StateId* earlier_blocks = &cache.earlier_blocks[first];
    StateId* later_blocks = &cache.later_blocks[first];
    const SymbolMask stale = select_lanes(count, [=](std::size_t lane) HWY_ATTR {
      const auto handles = simd::LoadU(kWordTag, targets + lane);
      const auto is_changed = simd::Ne(handles, simd::LoadU(kWordTag, cached_targets + lane));
      simd::StoreU(handles, kWordTag, cached_targets + lane);
      const auto offsets = simd::Sub(simd::Set(kWordTag, round), simd::LoadU(kWordTag, first_rounds + lane));
      return simd::Or(is_changed, simd::Gt(offsets, simd::LoadU(kWordTag, round_spans + lane)));
    });
    visit_targets(targets, count, stale, [&](std::size_t lane, auto lanes) HWY_ATTR {
      const auto assign_value = [&](auto value, auto* values) HWY_ATTR {
        if constexpr (std::same_as<decltype(lanes), SymbolMask>) {
          assign_lanes(lanes, count, value, values);
        } else {
          values[lane] = value;
        }
      };
      const CachedBlocks blocks = find_blocks(forest, targets[lane], round);
      assign_value(blocks.first_round, first_rounds);
      assign_value(blocks.round_span, round_spans);
      assign_value(blocks.earlier, earlier_blocks);
      assign_value(blocks.later, later_blocks);
    });
  }
}

HWY_FLATTEN void append_distance_targets(std::span<const NodeHandle> row, Buffer<NodeHandle>& selected) {
  for (std::size_t first = 0; first < row.size(); first += kSymbolsPerMask) {
    const std::size_t count = std::min<std::size_t>(kSymbolsPerMask, row.size() - first);
    const NodeHandle* targets = &row[first];
    const SymbolMask marked = select_lanes(count, [=](std::size_t lane) HWY_ATTR {
      return simd::TestBit(simd::LoadU(kWordTag, targets + lane), simd::Set(kWordTag, kHasDistance));
    });
    visit_targets(targets, count, marked,
                  [&](std::size_t lane, auto /*lanes*/) { selected.push_back(targets[lane]); });
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

HWY_EXPORT(update_cache);
HWY_EXPORT(append_distance_targets);

/// Each early round has its own cache, and each later power of two has four.
std::size_t get_cache_index(std::uint32_t round) {
  constexpr unsigned kExactBits = 4;
  constexpr unsigned kLeadingBits = 3;
  const unsigned width = get_bit_width(round);
  if (width <= kExactBits) return round;
  return (1U << kExactBits) + ((width - kExactBits - 2) << (kLeadingBits - 1)) +
         (round >> (width - kLeadingBits));
}

}  // namespace

BlockHashes BlockHasher::hash_blocks(const NodeHandle* targets, std::uint32_t round) {
  const std::size_t index = get_cache_index(round);
  if (index >= caches_.size()) caches_.resize(index + 1);
  BlockCache& cache = caches_[index];
  if (cache.targets.empty()) {
    // Valid only for round 0.
    const Buffer<std::uint32_t> words(symbol_count_ + kRowPadding, 0);
    const Buffer<StateId> blocks(words.size(), 0);
    cache = {words, words, words, blocks, blocks};
  }
  HWY_DYNAMIC_DISPATCH(update_cache)(forest_, {targets, symbol_count_}, round, cache);
  return {hasher_.hash_targets(cache.earlier_blocks.data()), hasher_.hash_targets(cache.later_blocks.data())};
}

void select_distance_targets(std::span<const NodeHandle> targets, Buffer<NodeHandle>& selected) {
  selected.clear();
  HWY_DYNAMIC_DISPATCH(append_distance_targets)(targets, selected);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
