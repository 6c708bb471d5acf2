// The simple model: for each part and each symbol, walk up from the target until an ancestor is old enough.
//
// To do that for a vector of symbols at once, the nearest ancestors of the current row's targets are kept in
// arrays that are indexed by symbol. Rows are visited in preorder of their references, so a step to the next
// row replaces few targets. journal/verification.md has the measurements.
#include "verify/signatures.h"

#include <hwy/aligned_allocator.h>

#include <numeric>

#include "base/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/signatures.cpp"
#include <hwy/foreach_target.h>

#include "automaton/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::verify::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;
namespace row_ops = dfamin::HWY_NAMESPACE;
using row_ops::kTag;

constexpr std::size_t kGroupSize = 16;
/// The target, its parent and its grandparent. Few signatures need a more distant ancestor.
constexpr std::size_t kLevelCount = 3;
constexpr std::size_t kHashCount = sizeof(TargetHashes) / sizeof(std::uint64_t);

/// The current targets on kGroupSize consecutive symbols. Symbols beyond the last lead to the root.
struct alignas(64) SymbolGroup {
  using Lanes = std::array<std::uint32_t, kGroupSize>;

  std::array<Lanes, kLevelCount> births{};
  std::array<Lanes, kLevelCount> blocks{};
  Lanes older_blocks{};  ///< After round r - 2.
  Lanes newer_blocks{};  ///< After round r - 1.
};

class CurrentRow {
 public:
  CurrentRow(std::span<const AncestorNode> nodes, std::uint32_t symbol_count)
      : nodes_(nodes.data()), groups_(hwy::DivCeil(symbol_count, kGroupSize)) {}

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

  TargetHashes hash_targets(std::uint32_t round, const std::uint64_t* keys) {
    for (std::size_t group = 0; group < groups_.size(); ++group) select_blocks(group, get_birth(round) - 1);
    TargetHashes hashes;
    hash_blocks(&SymbolGroup::older_blocks, keys, hashes.common);
    hash_blocks(&SymbolGroup::newer_blocks, keys, hashes.distinguishing);
    return hashes;
  }

 private:
  void set_target(std::size_t symbol, std::uint32_t node_index) {
    SymbolGroup& group = groups_[symbol / kGroupSize];
    for (std::size_t level = 0; level < kLevelCount; ++level) {
      const AncestorNode node = nodes_[node_index];
      group.births[level][symbol % kGroupSize] = node.birth;
      group.blocks[level][symbol % kGroupSize] = node.block;
      node_index = node.parent_index;
    }
  }

  void set_target_on_symbols(std::size_t first, std::size_t count, SymbolMask symbols,
                             std::uint32_t node_index) {
    std::array<AncestorNode, kLevelCount> chain;
    for (AncestorNode& node : chain) node_index = (node = nodes_[node_index]).parent_index;
    SymbolGroup* groups = &groups_[first / kGroupSize];
    for (std::size_t offset = 0; offset < count; offset += simd::Lanes(kTag)) {
      const auto bits = std::bit_cast<std::array<std::uint8_t, sizeof symbols>>(symbols >> offset);
      const auto mask = simd::LoadMaskBits(kTag, bits.data());
      const auto blend_value = [&](SymbolGroup::Lanes& lanes, std::uint32_t value) HWY_ATTR {
        std::uint32_t* vector = &lanes[offset % kGroupSize];
        simd::Store(simd::IfThenElse(mask, simd::Set(kTag, value), simd::Load(kTag, vector)), kTag, vector);
      };
      for (std::size_t level = 0; level < kLevelCount; ++level) {
        blend_value(groups[offset / kGroupSize].births[level], chain[level].birth);
        blend_value(groups[offset / kGroupSize].blocks[level], chain[level].block);
      }
    }
  }

  /// Selects each target's nearest ancestor with a birth below `birth`, and with one of at most `birth`.
  void select_blocks(std::size_t group_index, Birth birth) {
    SymbolGroup& group = groups_[group_index];
    const auto limit = simd::Set(kTag, birth);
    for (std::size_t lane = 0; lane < kGroupSize; lane += simd::Lanes(kTag)) {
      auto older = simd::Load(kTag, &group.blocks.back()[lane]);
      auto newer = older;
      for (std::size_t level = kLevelCount - 1; level-- > 0;) {
        const auto births = simd::Load(kTag, &group.births[level][lane]);
        const auto blocks = simd::Load(kTag, &group.blocks[level][lane]);
        older = simd::IfThenElse(simd::Lt(births, limit), blocks, older);
        newer = simd::IfThenElse(simd::Gt(births, limit), newer, blocks);
      }
      simd::Store(older, kTag, &group.older_blocks[lane]);
      simd::Store(newer, kTag, &group.newer_blocks[lane]);
      const auto is_resolved = simd::Lt(simd::Load(kTag, &group.births.back()[lane]), limit);
      for (SymbolMask rest = row_ops::get_mask_bits(kTag, simd::Not(is_resolved)); rest != 0;
           rest &= rest - 1) {
        select_distant_blocks(group_index, lane + std::countr_zero(rest), birth);
      }
    }
  }

  void select_distant_blocks(std::size_t group_index, std::size_t lane, Birth birth) {
    const AncestorNode* node = &nodes_[node_indexes_[group_index * kGroupSize + lane]];
    while (node->birth > birth) node = &nodes_[node->parent_index];
    groups_[group_index].newer_blocks[lane] = node->block;
    groups_[group_index].older_blocks[lane] =
        node->birth == birth ? nodes_[node->parent_index].block : node->block;
  }

  /// Advances `keys` by kGroupSize elements per group and hash, and uses their lower halves.
  template <std::size_t kCount>
  void hash_blocks(SymbolGroup::Lanes SymbolGroup::*blocks, const std::uint64_t*& keys,
                   std::array<std::uint64_t, kCount>& hashes) const {
    constexpr std::size_t kPairCount = kGroupSize / 2;
    constexpr simd::CappedTag<std::uint64_t, kPairCount> kPairTag;
    std::array<simd::Vec<decltype(kPairTag)>, kCount> sums;
    for (auto& sum : sums) sum = simd::Zero(kPairTag);
    for (const SymbolGroup& group : groups_) {
      const auto all_pairs = std::bit_cast<std::array<std::uint64_t, kPairCount>>(group.*blocks);
      for (std::size_t lane = 0; lane < kPairCount; lane += simd::Lanes(kPairTag)) {
        const auto pairs = simd::LoadU(kPairTag, &all_pairs[lane]);
        for (std::size_t index = 0; index < kCount; ++index) {
          const std::uint64_t* key = keys + index * kGroupSize + lane;
          const auto even = simd::Add(pairs, simd::LoadU(kPairTag, key));
          const auto odd = simd::Add(simd::ShiftRight<32>(pairs), simd::LoadU(kPairTag, key + kPairCount));
          sums[index] =
              simd::Add(sums[index], simd::MulEven(simd::BitCast(kTag, even), simd::BitCast(kTag, odd)));
        }
      }
      keys += kCount * kGroupSize;
    }
    for (std::size_t index = 0; index < kCount; ++index) {
      // With GCC and AVX-512, SumOfLanes adds signed integers, which must not overflow.
      std::array<std::uint64_t, simd::MaxLanes(kPairTag)> lanes{};
      simd::StoreU(sums[index], kPairTag, lanes.data());
      hashes[index] = std::accumulate(lanes.begin(), lanes.end(), std::uint64_t{0});
    }
  }

  const AncestorNode* nodes_;
  const std::uint32_t* node_indexes_ = nullptr;
  std::vector<SymbolGroup> groups_;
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

void hash_rows(const PackedRows& rows, const DenseRows& node_rows, const AncestorForest& targets,
               std::span<const std::size_t> offsets, std::span<const SplitPart> parts,
               const std::uint64_t* keys, std::span<TargetHashes> hashes) {
  // The ancestors of a window should fit the first-level cache.
  constexpr std::size_t kWindowPatchCount = 256;
  const std::size_t window_size = std::clamp<std::size_t>(
      kWindowPatchCount * rows.get_row_count() / (rows.patch_targets.size() + 1), 1, 32);
  // A sequential pass brings the rounds into the cache, before they are visited out of order.
  Buffer<std::uint32_t> rounds(hashes.size());
  std::ranges::transform(parts.subspan(offsets.front(), hashes.size()), rounds.begin(), &SplitPart::round);
  const Buffer<std::uint16_t> order = list_rows_in_preorder(rows.references);
  CurrentRow current(targets.nodes, rows.symbol_count);
  Buffer<std::uint32_t> scratch;
  for (std::size_t first = 0; first < order.size(); first += window_size) {
    const auto window = std::span(order).subspan(first, std::min(window_size, order.size() - first));
    for (const std::size_t row : window) __builtin_prefetch(&offsets[row]);
    prefetch_window(rows, window, targets, scratch);
    for (const std::size_t row : window) {
      current.set_targets(node_rows.get_row(row));
      for (std::size_t part = offsets[row] - offsets[0]; part < offsets[row + 1] - offsets[0]; ++part) {
        hashes[part] = current.hash_targets(rounds[part], keys);
      }
    }
  }
}

}  // namespace dfamin::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::verify {

HWY_EXPORT(hash_rows);

void find_birth_limits(const PackedRows& rows, std::span<const std::size_t> offsets,
                       std::span<const SplitPart> parts, std::span<Birth> limits) {
  // A patch is visible at most in its row and in the rows that refer to that, directly or not.
  Buffer<Birth> row_limits(rows.get_row_count(), get_birth(kMaxRound));
  for (std::size_t row = rows.get_row_count(); row-- > 0;) {
    Birth limit = row_limits[row];
    if (offsets[row] != offsets[row + 1]) limit = std::min(limit, get_birth(parts[offsets[row]].round) - 2);
    row_limits[rows.references[row]] = std::min(row_limits[rows.references[row]], limit);
    std::fill(limits.begin() + rows.patch_offsets[row], limits.begin() + rows.patch_offsets[row + 1], limit);
  }
}

TargetHasher::TargetHasher(std::uint64_t seed, std::uint32_t symbol_count) {
  const std::size_t key_count =
      hwy::RoundUpTo(symbol_count, HWY_NAMESPACE::kGroupSize) * HWY_NAMESPACE::kHashCount;
  keys_ = hwy::AllocateAligned<std::uint64_t>(key_count);
  for (std::size_t index = 0; index < key_count; ++index) keys_[index] = mix_bits(seed + mix_bits(index));
}

std::span<const TargetHashes> TargetHasher::hash_parts(const PackedRows& rows, const AncestorForest& targets,
                                                       std::span<const std::size_t> offsets,
                                                       std::span<const SplitPart> parts) {
  unpack_rows(rows, targets.node_indexes, node_rows_);
  hashes_.resize(offsets.back() - offsets.front());
  HWY_DYNAMIC_DISPATCH(hash_rows)(rows, node_rows_, targets, offsets, parts, keys_.get(), hashes_);
  return hashes_;
}

}  // namespace dfamin::verify
#endif
