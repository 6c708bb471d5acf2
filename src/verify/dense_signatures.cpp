// The simple model: for each part and each symbol, walk up from the target until an ancestor is old enough.
//
// To do that for a vector of symbols at once, the nearest ancestors of the current row's targets are kept in
// arrays that are indexed by symbol. Rows are visited in preorder of their references, so a step to the next
// row replaces few targets. journal/verification.md has the measurements.
#include "verify/dense_signatures.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/dense_signatures.cpp"
#include <hwy/foreach_target.h>

#include "automaton/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::verify::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;
namespace row_ops = dfamin::HWY_NAMESPACE;
using row_ops::kTag;

/// The target, its parent and its grandparent. Few signatures need a more distant ancestor.
constexpr std::size_t kLevelCount = 3;
constexpr std::size_t kGroupsPerMask = kSymbolsPerMask / kSymbolsPerGroup;

/// The current targets on kSymbolsPerGroup consecutive symbols. Symbols beyond the last lead to the root.
struct alignas(64) SymbolGroup {
  using Lanes = std::array<std::uint32_t, kSymbolsPerGroup>;

  std::array<Lanes, kLevelCount> births{};
  std::array<Lanes, kLevelCount> blocks{};
};

constexpr simd::CappedTag<std::uint64_t, kSymbolsPerGroup / 2> kSumTag;

/// With GCC and AVX-512, SumOfLanes adds signed integers, which must not overflow.
HWY_INLINE std::uint64_t sum_lanes(simd::Vec<decltype(kSumTag)> sums) {
#if HWY_TARGET <= HWY_AVX3
  const simd::Half<decltype(kSumTag)> half;
  return simd::GetLane(
      simd::SumOfLanes(half, simd::Add(simd::LowerHalf(half, sums), simd::UpperHalf(half, sums))));
#else
  return simd::GetLane(simd::SumOfLanes(kSumTag, sums));
#endif
}

/// The lanes of each word of TargetHashes.
class HashLanes {
 public:
  HashLanes() {
    for (auto& sum : sums_) sum = simd::Zero(kSumTag);
  }

  /// Adds the symbols from `lane` on in a group.
  template <typename Blocks>
  HWY_INLINE void add_blocks(Blocks older, Blocks newer, const WeightGroup& weights, std::size_t lane) {
    for (std::size_t hash = 0; hash < kHashCount; ++hash) {
      const Blocks blocks = hash < std::tuple_size_v<decltype(TargetHashes::common)> ? older : newer;
      const auto add_products = [&](Blocks factors, const WeightGroup::Lanes& lanes) HWY_ATTR {
        const auto weight = simd::BitCast(kTag, simd::Load(kSumTag, &lanes[lane / 2]));
        sums_[hash] = simd::Add(sums_[hash], simd::MulEven(factors, weight));
      };
#if HWY_TARGET == HWY_SCALAR
      add_products(blocks, (lane % 2 == 0 ? weights.even_symbols : weights.odd_symbols)[hash]);
#else
      add_products(blocks, weights.even_symbols[hash]);
      add_products(simd::BitCast(kTag, simd::ShiftRight<32>(simd::BitCast(kSumTag, blocks))),
                   weights.odd_symbols[hash]);
#endif
    }
  }

  HWY_INLINE TargetHashes get_hashes() const {
    TargetHashes hashes;
    const auto* sum = sums_.data();
    for (std::uint64_t& hash : hashes.common) hash = sum_lanes(*sum++);
    for (std::uint64_t& hash : hashes.distinguishing) hash = sum_lanes(*sum++);
    return hashes;
  }

 private:
  std::array<simd::Vec<decltype(kSumTag)>, kHashCount> sums_;
};

class CurrentRow {
 public:
  CurrentRow(std::span<const AncestorNode> nodes, std::uint32_t symbol_count)
      : nodes_(nodes.data()),
        symbol_count_(symbol_count),
        groups_(hwy::DivCeil(symbol_count, kSymbolsPerGroup)),
        distant_symbols_(hwy::DivCeil(symbol_count, kSymbolsPerMask)) {}

  void set_targets(std::span<const std::uint32_t> node_indexes) {
    for (std::size_t first = 0; first < node_indexes.size(); first += kSymbolsPerMask) {
      const std::uint32_t count = std::min<std::size_t>(kSymbolsPerMask, node_indexes.size() - first);
      const std::uint32_t* indexes = &node_indexes[first];
      SymbolMask changed = node_indexes_ == nullptr
                               ? get_full_mask(count)
                               : row_ops::find_differences(indexes, node_indexes_ + first, count);
      // Equal targets are mostly adjacent.
      const SymbolMask repeated = ~row_ops::find_differences(indexes, indexes + 1, count - 1) & changed >> 1;
      while ((changed & repeated) != 0) {
        const std::uint32_t index = indexes[std::countr_zero(changed & repeated)];
        const SymbolMask symbols = changed & row_ops::find_value(indexes, count, index);
        set_target_on_symbols(first, count, symbols, index);
        changed ^= symbols;
      }
      for (; changed != 0; changed &= changed - 1) {
        set_target(first + std::countr_zero(changed), indexes[std::countr_zero(changed)]);
      }
    }
    node_indexes_ = node_indexes.data();
  }

  TargetHashes hash_targets(std::uint32_t round, SymbolWeights& weights) {
    HashLanes lanes;
    const WeightGroup* group_weights = weights.get_groups().data();
    for (std::size_t word = 0; word < distant_symbols_.size(); ++word) {
      const std::size_t end_group = std::min((word + 1) * kGroupsPerMask, groups_.size());
      SymbolMask distant = 0;
      for (std::size_t group = word * kGroupsPerMask; group < end_group; ++group) {
        distant |= add_group(groups_[group], group_weights[group], get_birth(round) - 1, lanes)
                   << (group * kSymbolsPerGroup % kSymbolsPerMask);
      }
      distant_symbols_[word] = distant;
    }
    TargetHashes hashes = lanes.get_hashes();
    for (std::size_t first = 0; first < symbol_count_; first += kSymbolsPerMask) {
      const std::uint32_t count = std::min<std::size_t>(kSymbolsPerMask, symbol_count_ - first);
      for (SymbolMask rest = distant_symbols_[first / kSymbolsPerMask]; rest != 0;) {
        const std::uint32_t node_index = node_indexes_[first + std::countr_zero(rest)];
        const SymbolMask symbols = row_ops::find_value(node_indexes_ + first, count, node_index);
        weights.add_terms({symbols, first}, nodes_, node_index, round, hashes);
        rest ^= symbols;
      }
    }
    return hashes;
  }

 private:
  void set_target(std::size_t symbol, std::uint32_t node_index) {
    SymbolGroup& group = groups_[symbol / kSymbolsPerGroup];
    for (std::size_t level = 0; level < kLevelCount; ++level) {
      const AncestorNode node = nodes_[node_index];
      group.births[level][symbol % kSymbolsPerGroup] = node.birth;
      group.blocks[level][symbol % kSymbolsPerGroup] = node.block;
      node_index = node.parent_index;
    }
  }

  void set_target_on_symbols(std::size_t first, std::size_t count, SymbolMask symbols,
                             std::uint32_t node_index) {
    std::array<AncestorNode, kLevelCount> chain;
    for (AncestorNode& node : chain) node_index = (node = nodes_[node_index]).parent_index;
    SymbolGroup* groups = &groups_[first / kSymbolsPerGroup];
    for (std::size_t offset = 0; offset < count; offset += simd::Lanes(kTag)) {
      const auto bits = std::bit_cast<std::array<std::uint8_t, sizeof symbols>>(symbols >> offset);
      const auto mask = simd::LoadMaskBits(kTag, bits.data());
      const auto blend_value = [&](SymbolGroup::Lanes& lanes, std::uint32_t value) HWY_ATTR {
        std::uint32_t* vector = &lanes[offset % kSymbolsPerGroup];
        simd::Store(simd::IfThenElse(mask, simd::Set(kTag, value), simd::Load(kTag, vector)), kTag, vector);
      };
      for (std::size_t level = 0; level < kLevelCount; ++level) {
        blend_value(groups[offset / kSymbolsPerGroup].births[level], chain[level].birth);
        blend_value(groups[offset / kSymbolsPerGroup].blocks[level], chain[level].block);
      }
    }
  }

  /// Adds each target's nearest ancestor with a birth below `birth`, and that with one of at most `birth`.
  /// Omits and returns the symbols that need a more distant ancestor.
  static HWY_INLINE SymbolMask add_group(const SymbolGroup& group, const WeightGroup& weights, Birth birth,
                                         HashLanes& lanes) {
    const auto limit = simd::Set(kTag, birth);
    SymbolMask distant = 0;
    for (std::size_t lane = 0; lane < kSymbolsPerGroup; lane += simd::Lanes(kTag)) {
      auto older = simd::Load(kTag, &group.blocks.back()[lane]);
      auto newer = older;
      for (std::size_t level = kLevelCount - 1; level-- > 0;) {
        const auto births = simd::Load(kTag, &group.births[level][lane]);
        const auto blocks = simd::Load(kTag, &group.blocks[level][lane]);
        older = simd::IfThenElse(simd::Lt(births, limit), blocks, older);
        newer = simd::IfThenElse(simd::Gt(births, limit), newer, blocks);
      }
      const auto is_near = simd::Lt(simd::Load(kTag, &group.births.back()[lane]), limit);
      lanes.add_blocks(simd::IfThenElseZero(is_near, older), simd::IfThenElseZero(is_near, newer), weights,
                       lane);
      distant |= row_ops::get_mask_bits(kTag, simd::Not(is_near)) << lane;
    }
    return distant;
  }

  const AncestorNode* nodes_;
  std::size_t symbol_count_;
  const std::uint32_t* node_indexes_ = nullptr;
  std::vector<SymbolGroup> groups_;
  Buffer<SymbolMask> distant_symbols_;
};

/// Returns the rows in preorder of the forest in which a row's parent is its reference.
Buffer<std::uint16_t> list_rows_in_preorder(std::span<const std::uint16_t> references) {
  Buffer<std::uint16_t> subtree_sizes(references.size(), 1);
  for (std::size_t row = references.size(); row-- > 0;) {
    if (references[row] != row) subtree_sizes[references[row]] += subtree_sizes[row];
  }
  Buffer<std::uint16_t> order(references.size());
  Buffer<std::uint16_t> child_positions(references.size());
  std::uint16_t root_position = 0;
  for (std::size_t row = 0; row < references.size(); ++row) {
    std::uint16_t& position = references[row] == row ? root_position : child_positions[references[row]];
    order[position] = row;
    child_positions[row] = position + 1;
    position += subtree_sizes[row];
  }
  return order;
}

/// Prefetches the ancestors of the patch targets of the rows `window`.
void prefetch_window(const PackedRows& rows, std::span<const std::uint16_t> window,
                     const AncestorForest& targets, Buffer<std::uint32_t>& scratch) {
  scratch.clear();
  for (const std::size_t row : window) {
    scratch.append(targets.node_indexes.first(rows.patch_offsets[row + 1]).subspan(rows.patch_offsets[row]));
  }
  prefetch_ancestors(targets.nodes, scratch, kLevelCount);
}

HWY_FLATTEN void hash_rows(const SignaturePiece& piece, std::span<const std::uint32_t> node_rows,
                           SymbolWeights& weights, std::span<TargetHashes> hashes) {
  const PackedRows& rows = piece.rows;
  const PieceParts& parts = piece.parts;
  // The ancestors of a window should fit the first-level cache.
  constexpr std::size_t kWindowPatchCount = 256;
  const std::size_t window_size = std::clamp<std::size_t>(
      kWindowPatchCount * rows.get_row_count() / (rows.patch_targets.size() + 1), 1, 32);
  const Buffer<std::uint16_t> order = list_rows_in_preorder(rows.references);
  CurrentRow current(piece.targets.nodes, rows.symbol_count);
  Buffer<std::uint32_t> scratch;
  for (std::size_t first = 0; first < order.size(); first += window_size) {
    const auto window = std::span(order).subspan(first, std::min(window_size, order.size() - first));
    for (const std::size_t row : window) {
      __builtin_prefetch(parts.list.data() + parts.offsets[row]);
      __builtin_prefetch(hashes.data() + parts.offsets[row]);
      for (std::size_t symbol = 0; symbol < std::min(rows.symbol_count, kSymbolsPerMask);
           symbol += kSymbolsPerGroup)
        __builtin_prefetch(&node_rows[row * rows.symbol_count + symbol]);
    }
    prefetch_window(rows, window, piece.targets, scratch);
    for (const std::size_t row : window) {
      current.set_targets(node_rows.subspan(row * rows.symbol_count, rows.symbol_count));
      for (std::size_t part = parts.offsets[row]; part < parts.offsets[row + 1]; ++part)
        hashes[part] = current.hash_targets(parts.list[part].round, weights);
    }
  }
}

}  // namespace dfamin::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::verify {

HWY_EXPORT(hash_rows);

void hash_dense_rows(const SignaturePiece& piece, SymbolWeights& weights, DenseRows& scratch,
                     std::span<TargetHashes> hashes) {
  std::span<const std::uint32_t> node_rows = piece.targets.node_indexes;
  // The patches of literal rows are their dense form.
  if (node_rows.size() < piece.rows.get_row_count() * piece.rows.symbol_count) {
    unpack_rows(piece.rows, node_rows, scratch);
    node_rows = scratch.targets;
  }
  HWY_DYNAMIC_DISPATCH(hash_rows)(piece, node_rows, weights, hashes);
}

}  // namespace dfamin::verify
#endif
