#include "verify/kernels/target_blocks.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/target_blocks.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/linear_hash-inl.h"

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
  std::uint32_t index = target & ~kHasDistance;
  std::uint32_t last_round = UINT32_MAX;
  // Masks replace unpredictable branches in the first steps, and in the choice of the result.
  const auto step_up = [&] {
    const AncestorNode& node = nodes[index];
    const auto is_younger = -static_cast<std::uint32_t>(node.birth > round);
    last_round ^= is_younger & (last_round ^ (node.birth - 1));
    index ^= is_younger & (index ^ node.parent_index);
  };
  step_up();
  while (nodes[index].birth > round) step_up();
  const AncestorNode& later = nodes[index];
  const auto is_older = -static_cast<std::uint32_t>(later.birth != round);
  return {later.birth - is_older, is_older & (last_round - later.birth - 1),
          nodes[later.parent_index ^ (is_older & (later.parent_index ^ index))].block, later.block};
}

/// Calls `visit(lane, lanes)` once for each of `selected`, or for several `lanes` that have the target of
/// `lane`. Equal targets are mostly adjacent, so others are not combined.
template <typename Visit>
HWY_INLINE void visit_targets(const NodeHandle* targets, std::size_t count, SymbolMask selected,
                              Visit visit) {
  constexpr int kMaxSingleCount = 6;
  if (std::popcount(selected) > kMaxSingleCount) {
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

HWY_FLATTEN void update_cache(const AncestorForest& forest, const LinearHasher& hasher,
                              std::span<const NodeHandle> row, std::uint32_t round, BlockCache& cache) {
  // Up to this many single symbols are faster to replace in the hashes than to hash the row again.
  constexpr int kMaxChangeCount = 12;
  BlockHashes hashes = cache.hashes;
  bool has_valid_hashes = true;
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
    has_valid_hashes &= std::popcount(stale) <= kMaxChangeCount;
    visit_targets(targets, count, stale, [&](std::size_t lane, auto lanes) HWY_ATTR {
      const auto assign_value = [&](auto value, auto* values) HWY_ATTR {
        if constexpr (std::same_as<decltype(lanes), SymbolMask>) {
          assign_lanes(lanes, count, value, values);
        } else {
          values[lane] = value;
        }
      };
      const CachedBlocks blocks = find_blocks(forest, targets[lane], round);
      if constexpr (std::same_as<decltype(lanes), SymbolMask>) has_valid_hashes = false;
      if (has_valid_hashes) {
        hashes = {hashes.earlier + hasher.hash_change(first + lane, earlier_blocks[lane], blocks.earlier),
                  hashes.later + hasher.hash_change(first + lane, later_blocks[lane], blocks.later)};
      }
      assign_value(blocks.first_round, first_rounds);
      assign_value(blocks.round_span, round_spans);
      assign_value(blocks.earlier, earlier_blocks);
      assign_value(blocks.later, later_blocks);
    });
  }
  cache.hashes = has_valid_hashes ? hashes
                                  : BlockHashes{hash_targets(hasher, cache.earlier_blocks.data()),
                                                hash_targets(hasher, cache.later_blocks.data())};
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

const BlockHashes& BlockHasher::hash_blocks(const NodeHandle* targets, std::uint32_t round) {
  const std::size_t index = get_cache_index(round);
  if (index >= caches_.size()) caches_.resize(index + 1);
  BlockCache& cache = caches_[index];
  if (cache.targets.empty()) {
    // Valid only for round 0.
    const Buffer<std::uint32_t> words(symbol_count_ + kRowPadding, 0);
    const Buffer<StateId> blocks(words.size(), 0);
    cache = {words, words, words, blocks, blocks};
  }
  HWY_DYNAMIC_DISPATCH(update_cache)(forest_, hasher_, {targets, symbol_count_}, round, cache);
  return cache.hashes;
}

void select_distance_targets(std::span<const NodeHandle> targets, Buffer<NodeHandle>& selected) {
  selected.clear();
  HWY_DYNAMIC_DISPATCH(append_distance_targets)(targets, selected);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
