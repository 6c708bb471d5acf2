#include "verify/kernels/target_blocks.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/target_blocks.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/linear_hash-inl.h"
#include "verify/kernels/unrolled_loops.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// One symbol of a BlockCache. The blocks are those of a split of `first_round`, and of `round_span` later
/// rounds.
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

/// Up to this many single symbols are faster to replace in the hashes than to hash the row again.
constexpr int kMaxChangeCount = 12;

/// Runs the queries of one window.
class CacheUpdater {
 public:
  CacheUpdater(BlockHasher::State& state, const RowWindow<NodeHandle>& window,
               std::span<const BlockQuery> queries, BlockHashes* results)
      : state_(state), window_(window), queries_(queries), results_(results) {}

  HWY_INLINE void run_queries() {
    for (std::uint32_t index = 0; index < queries_.size(); ++index) {
      const auto [row_index, round] = queries_[index];
      const NodeHandle* targets = window_.get_targets(row_index);
      if (round == 0) {
        results_[index] = {};
        continue;
      }
      BlockCache& cache = state_.get_cache(round);
      if (round >= BlockHasher::kExactRoundCount) {
        update_cache</*kChecksRounds=*/true>(targets, round, cache);
      } else if (cache.is_valid && defer_query(index, targets, round, cache)) {
        continue;
      } else {
        if (cache.has_deferred_query) run_deferred_queries();
        update_cache</*kChecksRounds=*/false>(targets, round, cache);
      }
      results_[index] = cache.hashes;
    }
    run_deferred_queries();
  }

 private:
  /// Returns the lanes of `targets` that differ from `cached_targets`.
  static HWY_INLINE SymbolMask find_changes(const NodeHandle* targets, const NodeHandle* cached_targets,
                                            std::size_t count) {
    return select_lanes(count, [=](std::size_t lane) HWY_ATTR {
      return simd::Ne(simd::LoadU(kWordTag, targets + lane), simd::LoadU(kWordTag, cached_targets + lane));
    });
  }

  HWY_INLINE void copy_targets(const NodeHandle* targets, BlockCache& cache) const {
    NodeHandle* cached_targets = cache.targets.data();
    for (std::size_t symbol = 0; symbol < window_.symbol_count; symbol += simd::Lanes(kWordTag))
      simd::StoreU(simd::LoadU(kWordTag, targets + symbol), kWordTag, cached_targets + symbol);
  }

  /// Lists the changes of a query, unless they are many. Their number is unpredictable, so one loop applies
  /// those of all queries.
  HWY_INLINE bool defer_query(std::uint32_t index, const NodeHandle* targets, std::uint32_t round,
                              BlockCache& cache) {
    Buffer<BlockHasher::Change>& changes = state_.changes;
    const std::size_t first_change = changes.size();
    for (std::size_t first = 0; first < window_.symbol_count; first += kSymbolsPerMask) {
      const std::size_t count = std::min<std::size_t>(kSymbolsPerMask, window_.symbol_count - first);
      SymbolMask changed = find_changes(targets + first, &cache.targets[first], count);
      if (std::popcount(changed) > kMaxChangeCount) {
        changes.resize(first_change);
        return false;
      }
      append_elements<4>(std::popcount(changed), changes, [&](std::size_t /*index*/) {
        const std::size_t symbol = first + take_lowest_lane(changed, count);
        return BlockHasher::Change{targets[symbol], static_cast<std::uint16_t>(symbol),
                                   static_cast<std::uint16_t>(round)};
      });
    }
    copy_targets(targets, cache);
    cache.has_deferred_query = true;
    state_.deferred_queries.push_back({index, static_cast<std::uint32_t>(changes.size())});
    return true;
  }

  HWY_NOINLINE HWY_FLATTEN void run_deferred_queries() {
    const AncestorForest& forest = state_.forest;
    const LinearHasher& hasher = state_.hasher;
    BlockCache* caches = state_.caches.data();
    state_.prefix_sums.resize(state_.changes.size() + 1);
    BlockHashes* prefix_sum = state_.prefix_sums.data();
    BlockHashes sum = *prefix_sum = {};
    for (const auto [target, symbol, round] : state_.changes) {
      const CachedBlocks blocks = find_blocks(forest, target, round);
      BlockCache& cache = caches[round];
      sum.earlier = sum.earlier +
                    hasher.hash_change(symbol, std::exchange(cache.earlier_blocks[symbol], blocks.earlier),
                                       blocks.earlier);
      sum.later =
          sum.later +
          hasher.hash_change(symbol, std::exchange(cache.later_blocks[symbol], blocks.later), blocks.later);
      *++prefix_sum = sum;
    }
    const BlockHashes* begin = state_.prefix_sums.data();
    for (const auto [index, end_change] : state_.deferred_queries) {
      BlockCache& cache = caches[queries_[index].round];
      const BlockHashes* end = &state_.prefix_sums[end_change];
      results_[index] = cache.hashes = {cache.hashes.earlier + end->earlier - begin->earlier,
                                        cache.hashes.later + end->later - begin->later};
      cache.has_deferred_query = false;
      begin = end;
    }
    state_.changes.clear();
    state_.deferred_queries.clear();
  }

  template <bool kChecksRounds>
  HWY_NOINLINE HWY_FLATTEN void update_cache(const NodeHandle* row, std::uint32_t round,
                                             BlockCache& cache) const {
    const LinearHasher& hasher = state_.hasher;
    BlockHashes hashes = cache.hashes;
    bool has_valid_hashes = true;
    for (std::size_t first = 0; first < window_.symbol_count; first += kSymbolsPerMask) {
      const std::size_t count = std::min<std::size_t>(kSymbolsPerMask, window_.symbol_count - first);
      const NodeHandle* targets = row + first;
      std::uint32_t* first_rounds = &cache.first_rounds[first];
      std::uint32_t* round_spans = &cache.round_spans[first];
      StateId* earlier_blocks = &cache.earlier_blocks[first];
      StateId* later_blocks = &cache.later_blocks[first];
      SymbolMask stale = cache.is_valid ? find_changes(targets, &cache.targets[first], count)
                                        : ~SymbolMask{0} >> (kSymbolsPerMask - count);
      if constexpr (kChecksRounds) {
        stale |= select_lanes(count, [=](std::size_t lane) HWY_ATTR {
          const auto offsets =
              simd::Sub(simd::Set(kWordTag, round), simd::LoadU(kWordTag, first_rounds + lane));
          return simd::Gt(offsets, simd::LoadU(kWordTag, round_spans + lane));
        });
      }
      has_valid_hashes &= std::popcount(stale) <= kMaxChangeCount;
      visit_targets(targets, count, stale, [&](std::size_t lane, auto lanes) HWY_ATTR {
        const auto assign_value = [&](auto value, auto* values) HWY_ATTR {
          if constexpr (std::same_as<decltype(lanes), SymbolMask>) {
            assign_lanes(lanes, count, value, values);
          } else {
            values[lane] = value;
          }
        };
        const CachedBlocks blocks = find_blocks(state_.forest, targets[lane], round);
        if constexpr (std::same_as<decltype(lanes), SymbolMask>) has_valid_hashes = false;
        if (has_valid_hashes) {
          hashes = {hashes.earlier + hasher.hash_change(first + lane, earlier_blocks[lane], blocks.earlier),
                    hashes.later + hasher.hash_change(first + lane, later_blocks[lane], blocks.later)};
        }
        if constexpr (kChecksRounds) {
          assign_value(blocks.first_round, first_rounds);
          assign_value(blocks.round_span, round_spans);
        }
        assign_value(blocks.earlier, earlier_blocks);
        assign_value(blocks.later, later_blocks);
      });
    }
    copy_targets(row, cache);
    cache.is_valid = true;
    cache.hashes = has_valid_hashes ? hashes
                                    : BlockHashes{hash_targets(hasher, cache.earlier_blocks.data()),
                                                  hash_targets(hasher, cache.later_blocks.data())};
  }

  BlockHasher::State& state_;
  const RowWindow<NodeHandle> window_;
  std::span<const BlockQuery> queries_;
  BlockHashes* results_;
};

HWY_FLATTEN void run_queries(BlockHasher::State& state, const RowWindow<NodeHandle>& window,
                             std::span<const BlockQuery> queries, BlockHashes* results) {
  CacheUpdater(state, window, queries, results).run_queries();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(run_queries);

void BlockHasher::State::create_cache(std::size_t index) {
  if (index >= caches.size()) caches.resize(index + 1);
  // A size that is a multiple of a cache line aligns them.
  const Buffer<std::uint32_t> words(
      (hasher.get_symbol_count() + 2 * kRowPadding - 1) / kRowPadding * kRowPadding, 0);
  const Buffer<StateId> blocks(words.size(), 0);
  caches[index] = {words, words, words, blocks, blocks};
}

void BlockHasher::hash_blocks(const RowWindow<NodeHandle>& window, std::span<const BlockQuery> queries,
                              Buffer<BlockHashes>& results) {
  results.resize(queries.size());
  HWY_DYNAMIC_DISPATCH(run_queries)(state_, window, queries, results.data());
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
