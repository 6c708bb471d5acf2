// The reference of a row is found by a greedy search that starts at the previous row. Each step takes a
// target in which the row differs from the best candidate so far, and tries the last row that had a patch
// with that target. journal/row-coding.md compares this with locality-sensitive hashing and an exhaustive
// search.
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

constexpr unsigned kMaxProbeCount = 16;
constexpr unsigned kTargetSlotBits = 15;
constexpr unsigned kSetSlotBits = 13;
/// After this many consecutive literal rows, only one row in this many is examined.
constexpr std::uint32_t kLiteralRunLength = 16;

/// `kIsNarrow` means that one SymbolMask covers a row, which removes the loops over masks.
template <bool kIsNarrow>
class RowPacker {
 public:
  RowPacker(const DenseRows& rows, PackedRows& packed)
      : targets_(rows.targets.data()), symbol_count_(rows.symbol_count), packed_(packed) {}

  /// Requires that the arrays of `packed_` have room for one patch per transition.
  void pack_row(std::uint32_t row) {
    const std::uint32_t first_patch = patch_count_;
    bool is_literal = literal_run_ >= kLiteralRunLength && row % kLiteralRunLength != 0;
    if (!is_literal) {
      add_patched_row(row, find_reference(row));
      // A literal row has one patch per symbol, and encode_rows omits its symbols.
      is_literal = 8 * (patch_count_ - first_patch) > 7 * std::size_t{symbol_count_};
    }
    if (is_literal) {
      patch_count_ = first_patch;
      add_literal_row(row);
    }
    literal_run_ = is_literal ? literal_run_ + 1 : 0;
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

  std::uint16_t& get_last_row(StateId target) { return last_rows_[hash_to_slot(target, kTargetSlotBits)]; }

  /// Returns `row` if no candidate has a transition in common with it.
  std::uint32_t find_reference(std::uint32_t row) {
    if (row == 0) return row;
    std::uint32_t best_row = row - 1;
    std::uint32_t best_distance = count_differences(get_row(row), get_row(best_row));
    unsigned probe_count = 0;
    visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
      const StateId* targets = get_row(row) + first;
      SymbolMask differences = find_differences(targets, get_row(best_row) + first, count);
      for (SymbolMask probed = 0; (differences & ~probed) != 0 && probe_count < kMaxProbeCount;
           ++probe_count) {
        const StateId target = targets[std::countr_zero(differences & ~probed)];
        probed |= find_value(targets, count, target);
        const std::uint32_t candidate = get_last_row(target);
        const std::uint32_t distance = count_differences(get_row(row), get_row(candidate));
        if (distance < best_distance) {
          best_row = candidate;
          best_distance = distance;
          differences = find_differences(targets, get_row(candidate) + first, count);
        }
      }
    });
    return best_distance < symbol_count_ ? best_row : row;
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
        get_last_row(target) = row;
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
  std::uint32_t literal_run_ = 0;
  // Both tables are direct-mapped caches: a collision costs compression only.
  std::array<std::uint16_t, 1 << kTargetSlotBits> last_rows_{};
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
