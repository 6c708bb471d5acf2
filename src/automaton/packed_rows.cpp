// The reference of a row is the candidate with the fewest differing targets. The candidates are the previous
// row and, for each band of symbols, the last row that had the same targets in that band: locality-sensitive
// hashing for the Hamming distance. journal/row-coding.md compares the alternatives.
#include "automaton/packed_rows.h"

#include <numeric>

#include "base/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "automaton/packed_rows.cpp"
#include <hwy/foreach_target.h>

#include "automaton/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {
namespace {

/// Band b has the symbols that are congruent to b modulo kBandCount.
constexpr std::uint32_t kBandCount = 16;
constexpr unsigned kBandSlotBits = 12;
constexpr unsigned kSetSlotBits = 13;
/// After this many consecutive rows with one patch per symbol, only one row in this many is examined.
constexpr std::uint32_t kIncompressibleRowCount = 16;

/// `kIsNarrow` means that one SymbolMask covers a row, which removes the loops over masks.
template <bool kIsNarrow>
class RowPacker {
 public:
  RowPacker(const DenseRows& rows, PackedRows& packed)
      : targets_(rows.targets.data()), symbol_count_(rows.symbol_count), packed_(packed) {}

  /// Requires that the arrays of `packed_` have room for one patch per transition.
  void pack_row(std::uint32_t row) {
    const std::uint32_t first_patch = patch_count_;
    if (incompressible_run_ >= kIncompressibleRowCount && row % kIncompressibleRowCount != 0) {
      add_literal_row(row);
    } else {
      add_patched_row(row, find_reference(row));
    }
    incompressible_run_ = patch_count_ - first_patch == symbol_count_ ? incompressible_run_ + 1 : 0;
    packed_.patch_offsets[row + 1] = patch_count_;
  }

 private:
  const StateId* get_row(std::size_t row) const { return targets_ + row * symbol_count_; }

  /// Calls `visit(first_symbol, count)` for the symbols of each mask.
  template <typename Visit>
  HWY_INLINE void visit_masks(Visit visit) const {
    if constexpr (kIsNarrow) return visit(0, symbol_count_);
    for (std::uint32_t first = 0; first < symbol_count_; first += kSymbolsPerMask) {
      visit(first, std::min(kSymbolsPerMask, symbol_count_ - first));
    }
  }

  HWY_INLINE std::uint32_t count_differences(const StateId* left, const StateId* right) const {
    std::uint32_t total = 0;
    visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
      total += std::popcount(find_differences(left + first, right + first, count));
    });
    return total;
  }

  /// Whether at most one patch turns the previous row into `row`, which a search would rarely improve on.
  bool is_near_previous_row(std::uint32_t row) const {
    const StateId* targets = get_row(row);
    if constexpr (!kIsNarrow) return count_differences(targets, get_row(row - 1)) <= 1;
    const SymbolMask mask = find_differences(targets, get_row(row - 1), symbol_count_);
    return mask == 0 || (mask & ~find_value(targets, symbol_count_, targets[std::countr_zero(mask)])) == 0;
  }

  /// Returns `row` if no candidate has a target in common with it.
  std::uint32_t find_reference(std::uint32_t row) {
    if (row == 0) return row;
    if (is_near_previous_row(row)) return row - 1;
    const StateId* targets = get_row(row);
    // Fewer differences come first, and then shorter distances.
    const auto rank_candidate = [&](std::uint32_t candidate) HWY_ATTR {
      return count_differences(targets, get_row(candidate)) << 16 | (row - candidate);
    };
    std::uint32_t best_rank = std::min(symbol_count_ << 16, rank_candidate(row - 1));
    std::array<std::uint32_t, kBandCount> hashes{};
    for (std::uint32_t first = 0; first + kBandCount <= symbol_count_; first += kBandCount) {
      for (std::size_t band = 0; band < kBandCount; ++band)
        hashes[band] = hashes[band] * 33 + targets[first + band];
    }
    for (std::uint32_t band = 0; band < kBandCount; ++band) {
      std::uint16_t& last_row = last_rows_[band][hash_to_slot(hashes[band], kBandSlotBits)];
      best_rank = std::min(best_rank, rank_candidate(last_row));
      last_row = row;
    }
    return row - (best_rank & 0xFFFF);
  }

  void add_literal_row(std::uint32_t row) {
    packed_.references[row] = row;
    std::copy_n(get_row(row), symbol_count_, &packed_.patch_targets[patch_count_]);
    std::uint16_t* symbols = &packed_.patch_symbols[patch_count_];
    std::iota(symbols, symbols + symbol_count_, std::uint16_t{0});
    patch_count_ += symbol_count_;
  }

  void add_patched_row(std::uint32_t row, std::uint32_t reference) {
    packed_.references[row] = reference;
    visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
      const StateId* targets = get_row(row) + first;
      SymbolMask mask = reference == row ? get_full_mask(count)
                                         : find_differences(targets, get_row(reference) + first, count);
      while (mask != 0) {
        const StateId target = targets[std::countr_zero(mask)];
        mask ^= add_patch({mask & find_value(targets, count, target), first}, mask & -mask, target);
      }
    });
  }

  /// Patches `symbols`, or only the lowest of them if no index is left for another set. Returns their mask.
  SymbolMask add_patch(SymbolSet symbols, SymbolMask lowest, StateId target) {
    packed_.patch_targets[patch_count_] = target;
    std::uint16_t& patch_symbol = packed_.patch_symbols[patch_count_++];
    Buffer<SymbolSet>& sets = packed_.symbol_sets;
    if (symbols.mask == lowest || symbol_count_ + sets.size() > UINT16_MAX) {
      patch_symbol = symbols.first_symbol + std::countr_zero(lowest);
      return lowest;
    }
    std::uint16_t& index =
        set_indexes_[hash_to_slot(symbols.mask + (symbols.mask >> 32) + symbols.first_symbol, kSetSlotBits)];
    if (index >= sets.size() || sets[index].mask != symbols.mask ||
        sets[index].first_symbol != symbols.first_symbol) {
      index = sets.size();
      sets.push_back(symbols);
    }
    patch_symbol = symbol_count_ + index;
    return symbols.mask;
  }

  const StateId* targets_;
  std::uint32_t symbol_count_;
  PackedRows& packed_;
  std::size_t patch_count_ = 0;
  std::uint32_t incompressible_run_ = 0;
  // Both tables are direct-mapped caches: a collision costs compression only.
  std::array<std::array<std::uint16_t, 1 << kBandSlotBits>, kBandCount> last_rows_{};
  std::array<std::uint16_t, 1 << kSetSlotBits> set_indexes_{};
};

template <bool kIsNarrow>
HWY_FLATTEN void run_packer(const DenseRows& rows, PackedRows& packed) {
  RowPacker<kIsNarrow> packer(rows, packed);
  for (std::uint32_t row = 0; row < rows.get_row_count(); ++row) packer.pack_row(row);
}

}  // namespace

void find_patches(const DenseRows& rows, PackedRows& packed) {
  (rows.symbol_count <= kSymbolsPerMask ? run_packer<true> : run_packer<false>)(rows, packed);
}

void apply_patches(const PackedRows& packed, const StateId* patch_values, StateId* table) {
  const std::uint32_t symbol_count = packed.symbol_count;
  for (std::size_t row = 0; row < packed.get_row_count(); ++row) {
    StateId* targets = table + row * symbol_count;
    const std::size_t reference = packed.references[row];
    if (reference != row) std::copy_n(table + reference * symbol_count, symbol_count, targets);
    const std::size_t end_patch = packed.patch_offsets[row + 1];
    for (std::size_t patch = packed.patch_offsets[row]; patch < end_patch; ++patch) {
      const std::uint32_t symbol = packed.patch_symbols[patch];
      if (symbol < symbol_count) {
        targets[symbol] = patch_values[patch];
      } else {
        const SymbolSet& set = packed.symbol_sets[symbol - symbol_count];
        fill_values(targets + set.first_symbol,
                    std::min<std::uint32_t>(kSymbolsPerMask, symbol_count - set.first_symbol), set.mask,
                    patch_values[patch]);
      }
    }
  }
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(find_patches);
HWY_EXPORT(apply_patches);

void pack_rows(const DenseRows& rows, PackedRows& packed) {
  assert(rows.get_row_count() <= 1U << kMaxChunkBits);
  packed.symbol_count = rows.symbol_count;
  packed.labels.clear();
  packed.labels.append(rows.labels);
  packed.references.resize(rows.get_row_count());
  packed.patch_offsets.assign(rows.get_row_count() + 1, 0);
  packed.patch_targets.resize(rows.targets.size());
  packed.patch_symbols.resize(rows.targets.size());
  packed.symbol_sets.clear();
  HWY_DYNAMIC_DISPATCH(find_patches)(rows, packed);
  packed.patch_targets.resize(packed.patch_offsets.back());
  packed.patch_symbols.resize(packed.patch_offsets.back());
}

void unpack_rows(const PackedRows& packed, std::span<const StateId> patch_values, DenseRows& rows) {
  assert(patch_values.size() >= packed.patch_symbols.size());
  rows.symbol_count = packed.symbol_count;
  rows.labels.clear();
  rows.labels.append(packed.labels);
  rows.targets.resize(packed.get_row_count() * packed.symbol_count);
  HWY_DYNAMIC_DISPATCH(apply_patches)(packed, patch_values.data(), rows.targets.data());
}

}  // namespace dfamin
#endif
