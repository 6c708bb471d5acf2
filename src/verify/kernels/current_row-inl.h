// Highway's per-target include guard.
#if defined(DFAMIN_CURRENT_ROW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DFAMIN_CURRENT_ROW_INL_H
#undef DFAMIN_CURRENT_ROW_INL_H
#else
#define DFAMIN_CURRENT_ROW_INL_H
#endif

#include "verify/kernels/hash_coefficients.h"
#include "verify/kernels/row_expander-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// The target, its parent and its grandparent. Few signatures need a more distant ancestor.
constexpr std::size_t kLevelCount = 3;

constexpr std::uint32_t kNoNode = UINT32_MAX;

/// The lanes of each word of TargetHashes.
class HashLanes {
 public:
  HashLanes() {
    for (auto& sum : sums_) sum = simd::Zero(kSumTag);
  }

  /// Adds the symbols from `lane` on in a group.
  template <typename Blocks>
  HWY_INLINE void add_blocks(Blocks older, Blocks newer, const CoefficientGroup& coefficients,
                             std::size_t lane) {
    for (std::size_t hash = 0; hash < kHashCount; ++hash) {
      const Blocks blocks = hash < std::tuple_size_v<decltype(TargetHashes::common)> ? older : newer;
      const auto add_products = [&](Blocks factors, const CoefficientGroup::Lanes& lanes) HWY_ATTR {
        const auto coefficient = simd::BitCast(kWordTag, simd::Load(kSumTag, &lanes[lane / 2]));
        sums_[hash] = simd::Add(sums_[hash], simd::MulEven(factors, coefficient));
      };
#if HWY_TARGET == HWY_SCALAR
      add_products(blocks, (lane % 2 == 0 ? coefficients.even_symbols : coefficients.odd_symbols)[hash]);
#else
      add_products(blocks, coefficients.even_symbols[hash]);
      add_products(row_sums::shift_odd_lanes(blocks), coefficients.odd_symbols[hash]);
#endif
    }
  }

  HWY_INLINE TargetHashes get_hashes() const {
    TargetHashes hashes;
    const auto* sum = sums_.data();
    for (std::uint64_t& hash : hashes.common) hash = row_sums::sum_lanes(*sum++);
    for (std::uint64_t& hash : hashes.distinguishing) hash = row_sums::sum_lanes(*sum++);
    return hashes;
  }

 private:
  std::array<simd::Vec<decltype(kSumTag)>, kHashCount> sums_;
};

/// The nearest ancestors of the targets of one row, in arrays that are indexed by symbol. `kIsNarrow` means
/// that one SymbolMask covers a row.
template <bool kIsNarrow>
class CurrentRow {
 public:
  CurrentRow(const AncestorNode* nodes, std::uint32_t symbol_count)
      : nodes_(nodes), symbol_count_(symbol_count), groups_(hwy::DivCeil(symbol_count, kSymbolsPerMask)) {}

  /// `old_indexes` are the `node_indexes` of the previous call, or all kNoNode.
  HWY_INLINE void set_targets(const std::uint32_t* node_indexes, const std::uint32_t* old_indexes) {
    node_indexes_ = node_indexes;
    visit_groups([&](Group& group, std::size_t first, std::uint32_t count) HWY_ATTR {
      const std::uint32_t* indexes = node_indexes + first;
      SymbolMask changed =
          match_values(indexes, old_indexes + first, count) ^ ~SymbolMask{0} >> (kSymbolsPerMask - count);
      // Equal targets are mostly adjacent.
      const SymbolMask repeated = match_values(indexes, indexes + 1, count - 1) & changed >> 1;
      while ((changed & repeated) != 0) {
        const std::uint32_t index = indexes[std::countr_zero(changed & repeated)];
        const SymbolMask symbols = changed & match_value(indexes, count, index);
        set_target_on_symbols(group, count, symbols, nodes_[index]);
        changed ^= symbols;
      }
      for (; changed != 0; changed &= changed - 1)
        set_target(group, std::countr_zero(changed), nodes_[indexes[std::countr_zero(changed)]]);
    });
  }

  HWY_INLINE void hash_targets(std::uint32_t round, HashCoefficients& coefficients, TargetHashes& hashes) {
    HashLanes lanes;
    const CoefficientGroup* group_coefficients = coefficients.get_groups().data();
    visit_groups([&](Group& group, std::size_t, std::uint32_t count) HWY_ATTR {
      group.distant_symbols = add_group(group, count, *group_coefficients++, get_birth(round) - 1, lanes);
    });
    hashes = lanes.get_hashes();
    visit_groups([&](const Group& group, std::size_t first, std::uint32_t count) HWY_ATTR {
      for (SymbolMask rest = group.distant_symbols; rest != 0;) {
        const std::uint32_t node_index = node_indexes_[first + std::countr_zero(rest)];
        const SymbolMask symbols = match_value(node_indexes_ + first, count, node_index);
        coefficients.add_terms({symbols, first}, nodes_, node_index, round, hashes);
        rest ^= symbols;
      }
    });
  }

 private:
  /// The symbols of one mask. Those beyond the last symbol lead to the root.
  struct alignas(64) Group {
    using Lanes = std::array<std::uint32_t, kSymbolsPerMask>;

    std::array<Lanes, kLevelCount> births{};
    std::array<Lanes, kLevelCount> blocks{};
    SymbolMask distant_symbols = 0;
  };

  /// Calls `visit(group, first_symbol, count)`.
  template <typename Visit>
  HWY_INLINE void visit_groups(Visit visit) {
    if constexpr (kIsNarrow) return visit(groups_[0], 0, narrow_cast(symbol_count_));
    for (std::size_t first = 0; first < symbol_count_; first += kSymbolsPerMask)
      visit(groups_[first / kSymbolsPerMask], first,
            narrow_cast(std::min<std::size_t>(kSymbolsPerMask, symbol_count_ - first)));
  }

  HWY_INLINE void set_target(Group& group, std::size_t lane, const AncestorNode& target) const {
    const AncestorNode* node = &target;
    for (std::size_t level = 0; level < kLevelCount; ++level) {
      group.births[level][lane] = node->birth;
      group.blocks[level][lane] = narrow_cast(node->block);
      node = &nodes_[node->parent_index];
    }
  }

  HWY_INLINE void set_target_on_symbols(Group& group, std::size_t count, SymbolMask symbols,
                                        const AncestorNode& target) const {
    std::array<AncestorNode, kLevelCount> chain{target};
    for (std::size_t level = 1; level < kLevelCount; ++level)
      chain[level] = nodes_[chain[level - 1].parent_index];
    for (std::size_t lane = 0; lane < count; lane += simd::Lanes(kWordTag)) {
      const auto bits = std::bit_cast<std::array<std::uint8_t, sizeof symbols>>(symbols >> lane);
      const auto mask = simd::LoadMaskBits(kWordTag, bits.data());
      const auto blend_value = [&](std::uint32_t* vector, std::uint32_t value) HWY_ATTR {
        simd::Store(simd::IfThenElse(mask, simd::Set(kWordTag, value), simd::Load(kWordTag, vector)),
                    kWordTag, vector);
      };
      for (std::size_t level = 0; level < kLevelCount; ++level) {
        blend_value(&group.births[level][lane], chain[level].birth);
        blend_value(&group.blocks[level][lane], narrow_cast(chain[level].block));
      }
    }
  }

  /// Adds each target's nearest ancestor with a birth below `birth`, and that with one of at most `birth`.
  /// Omits and returns the symbols that need a more distant ancestor.
  static HWY_INLINE SymbolMask add_group(const Group& group, std::size_t count,
                                         const CoefficientGroup& coefficients, Birth birth,
                                         HashLanes& lanes) {
    const auto limit = simd::Set(kWordTag, birth);
    SymbolMask distant = 0;
    for (std::size_t lane = 0; lane < count; lane += simd::Lanes(kWordTag)) {
      auto older = simd::Load(kWordTag, &group.blocks.back()[lane]);
      auto newer = older;
      for (std::size_t level = kLevelCount - 1; level-- > 0;) {
        const auto births = simd::Load(kWordTag, &group.births[level][lane]);
        const auto blocks = simd::Load(kWordTag, &group.blocks[level][lane]);
        older = simd::IfThenElse(simd::Lt(births, limit), blocks, older);
        newer = simd::IfThenElse(simd::Gt(births, limit), newer, blocks);
      }
      const auto is_near = simd::Lt(simd::Load(kWordTag, &group.births.back()[lane]), limit);
      lanes.add_blocks(simd::IfThenElseZero(is_near, older), simd::IfThenElseZero(is_near, newer),
                       coefficients, lane);
      distant |= convert_to_bits(simd::Not(is_near)) << lane;
    }
    return distant;
  }

  const AncestorNode* nodes_;
  std::size_t symbol_count_;
  const std::uint32_t* node_indexes_ = nullptr;
  std::vector<Group> groups_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
