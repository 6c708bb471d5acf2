// The reference of a row is found by a greedy search that starts at the previous row. Each step takes a
// target in which the row differs from the best candidate so far, and tries the last row that had a patch
// with that target. journal/row-coding.md compares this with locality-sensitive hashing and an exhaustive
// search. The search compares a one-byte hash of each target, its *fingerprint*. A collision costs
// compression only, because the patches come from the targets themselves.
#include "rows/packed_rows.h"

#include <hwy/aligned_allocator.h>

#include <numeric>

#include "base/hash.h"

// Highway includes this file once per target.
#ifndef HWY_TARGET_INCLUDE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

constexpr std::uint16_t kNoReference = UINT16_MAX;

struct PackingTask {
  const DenseRows& rows;  ///< May be empty if every row is copied.
  std::uint32_t max_patch_count = 0;
  /// If set, the packed form of `rows`. Row i is then its row `source_rows[i]`, and keeps its patches if it
  /// already has a reference.
  const PackedRows* source = nullptr;
  std::span<const RowOffset> source_rows;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/packed_rows.cpp"
#include <hwy/foreach_target.h>

#include "rows/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {
namespace {

constexpr unsigned kMaxProbeCount = 16;
constexpr unsigned kTargetSlotBits = 17;
constexpr unsigned kSetSlotBits = 13;
/// After this many consecutive literal rows, only one row in this many is examined.
constexpr std::uint32_t kLiteralRunLength = 16;

/// The symbol count, relative to kSymbolsPerMask. One mask removes the loops over masks, and a full one also
/// the branches on its length.
enum class RowWidth : std::uint8_t { kPartialMask, kFullMask, kSeveralMasks };

constexpr simd::CappedTag<std::uint8_t, kSymbolsPerMask> kByteTag;

/// Returns the mask of the 64 `fingerprints` that equal the vectors of `get_other(index)`.
template <typename GetOther>
HWY_INLINE SymbolMask match_fingerprints(const std::uint8_t* fingerprints, GetOther get_other) {
  SymbolMask mask = 0;
  for (std::size_t index = 0; index < kSymbolsPerMask; index += simd::Lanes(kByteTag)) {
    mask |= get_mask_bits(kByteTag, simd::Eq(simd::LoadU(kByteTag, fingerprints + index), get_other(index)))
            << index;
  }
  return mask;
}

HWY_INLINE SymbolMask find_different_fingerprints(const std::uint8_t* left, const std::uint8_t* right) {
  return ~match_fingerprints(
      left, [=](std::size_t index) HWY_ATTR { return simd::LoadU(kByteTag, right + index); });
}

HWY_INLINE SymbolMask find_fingerprint(const std::uint8_t* fingerprints, std::uint8_t value) {
  return match_fingerprints(fingerprints, [=](std::size_t) HWY_ATTR { return simd::Set(kByteTag, value); });
}

/// The compiler vectorizes it.
HWY_INLINE void compute_fingerprints(const StateId* HWY_RESTRICT targets, std::size_t count,
                                     std::uint8_t* HWY_RESTRICT fingerprints) {
  if (count < kSymbolsPerMask) std::fill_n(fingerprints, kSymbolsPerMask, 0);
  for (std::size_t index = 0; index < count; ++index)
    fingerprints[index] = get_low_bits(targets[index]) * 0x9E3779B1U >> 24;
}

template <RowWidth kWidth>
class RowPacker {
 public:
  RowPacker(const PackingTask& task, PackedRows& packed)
      : targets_(task.rows.targets.data()),
        source_rows_(task.source_rows),
        symbol_count_(packed.symbol_count),
        max_patch_count_(task.max_patch_count),
        packed_(packed),
        fingerprints_(hwy::AllocateAligned<std::uint8_t>((packed.get_row_count() + 1) * get_stride())) {
    if (!fingerprints_) throw std::bad_alloc();
    for (std::size_t row = 0; row < packed.get_row_count() && !task.rows.targets.empty(); ++row) {
      visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
        compute_fingerprints(get_row(row) + first, count, get_fingerprints(row) + first);
      });
    }
  }

  /// Requires that the arrays of `packed_` have room for one patch per transition.
  void pack_row(std::uint32_t row) {
    const std::uint32_t first_patch = narrow_cast(patch_count_);
    bool is_literal = literal_run_ >= kLiteralRunLength && row % kLiteralRunLength != 0;
    if (!is_literal) {
      add_patched_row(row, find_reference(row));
      // A literal row has one patch per symbol, and encode_rows omits its symbols.
      is_literal = patch_count_ - first_patch > max_patch_count_;
    }
    if (is_literal) {
      patch_count_ = first_patch;
      add_literal_row(row, get_row(row));
    }
    literal_run_ = is_literal ? literal_run_ + 1 : 0;
    packed_.patch_offsets[row + 1] = narrow_cast(patch_count_);
  }

  /// Gives `row` the patches of `source_row`. `symbols` maps each patch symbol of `source`, or has 0 for a
  /// set that is not copied yet.
  void copy_row(std::uint32_t row, const PackedRows& source, std::uint32_t source_row,
                std::span<std::uint16_t> symbols) {
    const std::size_t first_patch = source.patch_offsets[source_row];
    const std::size_t end_patch = source.patch_offsets[source_row + 1];
    if (source.is_literal(source_row)) {
      add_literal_row(row, &source.patch_targets[first_patch]);
    } else {
      for (std::size_t patch = first_patch; patch < end_patch; ++patch) {
        const std::uint16_t symbol = source.patch_symbols[patch];
        if (symbols[symbol] < std::min<std::uint32_t>(symbol, symbol_count_)) {
          symbols[symbol] = add_symbol_set(source.symbol_sets[symbol - symbol_count_]);
        }
        record_target(source.patch_targets[patch], row);
        packed_.patch_targets[patch_count_] = source.patch_targets[patch];
        packed_.patch_symbols[patch_count_++] = symbols[symbol];
      }
    }
    packed_.patch_offsets[row + 1] = narrow_cast(patch_count_);
  }

  /// Keeps `count` patch symbols free for the sets of copy_row.
  void reserve_sets(std::size_t count) { reserved_set_count_ = count; }

 private:
  const StateId* get_row(std::size_t row) const {
    return targets_ + (source_rows_.empty() ? row : source_rows_[row]) * symbol_count_;
  }

  /// The fingerprints of a row are padded with zeros to whole masks.
  std::size_t get_stride() const {
    return kWidth == RowWidth::kSeveralMasks ? hwy::RoundUpTo(symbol_count_, kSymbolsPerMask)
                                             : kSymbolsPerMask;
  }
  std::uint8_t* get_fingerprints(std::size_t row) const { return &fingerprints_[row * get_stride()]; }

  /// Calls `visit(first_symbol, count)` for the symbols of each mask.
  template <typename Visit>
  HWY_INLINE void visit_masks(Visit visit) const {
    if constexpr (kWidth == RowWidth::kPartialMask) return visit(0, symbol_count_ % kSymbolsPerMask);
    if constexpr (kWidth == RowWidth::kFullMask) return visit(0, kSymbolsPerMask);
    for (std::uint32_t first = 0; first < symbol_count_; first += kSymbolsPerMask) {
      visit(first, std::min(kSymbolsPerMask, symbol_count_ - first));
    }
  }

  HWY_INLINE std::uint32_t estimate_distance(std::size_t left_row, std::size_t right_row) const {
    std::uint32_t total = 0;
    visit_masks([&](std::uint32_t first, std::uint32_t /*count*/) HWY_ATTR {
      total += std::popcount(find_different_fingerprints(get_fingerprints(left_row) + first,
                                                         get_fingerprints(right_row) + first));
    });
    return total;
  }

  std::uint16_t& get_last_row(StateId target) { return last_rows_[hash_to_slot(target, kTargetSlotBits)]; }

  void record_target(StateId target, std::uint32_t row) {
    get_last_row(target) = row;
    max_target_ = std::max(max_target_, target);
  }

  std::uint32_t find_reference(std::uint32_t row) {
    if (row == 0) return row;
    std::uint32_t best_row = row - 1;
    std::uint32_t best_distance = estimate_distance(row, best_row);
    unsigned probe_count = 0;
    visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
      const StateId* targets = get_row(row) + first;
      const std::uint8_t* fingerprints = get_fingerprints(row) + first;
      SymbolMask differences = find_different_fingerprints(fingerprints, get_fingerprints(best_row) + first);
      for (SymbolMask probed = find_greater_values(targets, count, max_target_);
           (differences & ~probed) != 0 && probe_count < kMaxProbeCount; ++probe_count) {
        // Alternating between both ends finds nearer rows than a scan in one direction.
        const SymbolMask unprobed = differences & ~probed;
        const unsigned symbol =
            probe_count % 2 == 0 ? std::countr_zero(unprobed) : get_bit_width(unprobed) - 1;
        probed |= find_fingerprint(fingerprints, fingerprints[symbol]);
        const std::uint32_t candidate = get_last_row(targets[symbol]);
        const std::uint32_t distance = estimate_distance(row, candidate);
        if (distance < best_distance) {
          best_row = candidate;
          best_distance = distance;
          differences = find_different_fingerprints(fingerprints, get_fingerprints(candidate) + first);
        }
      }
    });
    return best_row;
  }

  void add_literal_row(std::uint32_t row, const StateId* targets) {
    packed_.references[row] = row;
    std::copy_n(targets, symbol_count_, &packed_.patch_targets[patch_count_]);
    std::uint16_t* symbols = &packed_.patch_symbols[patch_count_];
    std::iota(symbols, symbols + symbol_count_, std::uint16_t{0});
    patch_count_ += symbol_count_;
  }

  /// Ignores a `reference` that has no transition in common with `row`.
  void add_patched_row(std::uint32_t row, std::uint32_t reference) {
    packed_.references[row] = row;
    visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
      const StateId* targets = get_row(row) + first;
      SymbolMask mask = reference == row ? get_full_mask(count)
                                         : find_differences(targets, get_row(reference) + first, count);
      if (mask != get_full_mask(count)) packed_.references[row] = reference;
      const std::uint8_t* fingerprints = get_fingerprints(row) + first;
      while (mask != 0) {
        const unsigned symbol = std::countr_zero(mask);
        const StateId target = targets[symbol];
        record_target(target, row);
        const SymbolMask lowest = mask & -mask;
        if ((mask & (mask - 1) & find_fingerprint(fingerprints, fingerprints[symbol])) == 0) {
          mask ^= add_patch({lowest, first}, lowest, target);
        } else {
          mask ^= add_patch({mask & find_value(targets, count, target), first}, lowest, target);
        }
      }
    });
  }

  /// Patches `symbols`, or only the lowest of them if no index is left for another set. Returns their mask.
  SymbolMask add_patch(SymbolSet symbols, SymbolMask lowest, StateId target) {
    packed_.patch_targets[patch_count_] = target;
    std::uint16_t& patch_symbol = packed_.patch_symbols[patch_count_++];
    if (symbols.mask == lowest ||
        symbol_count_ + packed_.symbol_sets.size() + reserved_set_count_ > UINT16_MAX) {
      patch_symbol = symbols.first_symbol + std::countr_zero(lowest);
      return lowest;
    }
    patch_symbol = add_symbol_set(symbols);
    return symbols.mask;
  }

  /// Returns the patch symbol of `symbols`.
  std::uint16_t add_symbol_set(SymbolSet symbols) {
    Buffer<SymbolSet>& sets = packed_.symbol_sets;
    std::uint16_t& index =
        set_indexes_[hash_to_slot(symbols.mask + (symbols.mask >> 32) + symbols.first_symbol, kSetSlotBits)];
    if (index >= sets.size() || sets[index].mask != symbols.mask ||
        sets[index].first_symbol != symbols.first_symbol) {
      index = sets.size();
      sets.push_back(symbols);
    }
    return symbol_count_ + index;
  }

  const StateId* targets_;
  std::span<const RowOffset> source_rows_;
  std::uint32_t symbol_count_;
  std::uint32_t max_patch_count_;  ///< A row that needs more becomes literal.
  PackedRows& packed_;
  decltype(hwy::AllocateAligned<std::uint8_t>(0)) fingerprints_;
  std::size_t reserved_set_count_ = 0;
  std::size_t patch_count_ = 0;
  std::uint32_t literal_run_ = 0;
  StateId max_target_ = 0;  ///< Of the recorded targets. A probe for a greater one is useless.
  // Both tables are direct-mapped caches: a collision costs compression only.
  std::array<std::uint16_t, 1 << kTargetSlotBits> last_rows_{};
  std::array<std::uint16_t, 1 << kSetSlotBits> set_indexes_{};
};

template <RowWidth kWidth>
HWY_FLATTEN void run_packer(const PackingTask& task, PackedRows& packed) {
  RowPacker<kWidth> packer(task, packed);
  Buffer<std::uint16_t> symbols;
  if (task.source != nullptr) {
    packer.reserve_sets(task.source->symbol_sets.size());
    symbols.assign(packed.symbol_count + task.source->symbol_sets.size(), 0);
    std::iota(symbols.begin(), symbols.begin() + packed.symbol_count, 0);
  }
  for (std::uint32_t row = 0; row < packed.get_row_count(); ++row) {
    if (task.source == nullptr || packed.references[row] == kNoReference) {
      packer.pack_row(row);
    } else {
      packer.copy_row(row, *task.source, task.source_rows[row], symbols);
    }
  }
}

}  // namespace

void find_patches(const PackingTask& task, PackedRows& packed) {
  if (packed.symbol_count < kSymbolsPerMask) return run_packer<RowWidth::kPartialMask>(task, packed);
  if (packed.symbol_count == kSymbolsPerMask) return run_packer<RowWidth::kFullMask>(task, packed);
  run_packer<RowWidth::kSeveralMasks>(task, packed);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(find_patches);

namespace {

/// Requires the symbol count, labels and size of `packed.references`.
void run_packing_task(const PackingTask& task, PackedRows& packed) {
  assert(packed.get_row_count() <= 1U << kMaxChunkBits);
  packed.patch_offsets.assign(packed.get_row_count() + 1, 0);
  packed.patch_targets.resize(packed.get_row_count() * packed.symbol_count);
  packed.patch_symbols.resize(packed.patch_targets.size());
  packed.symbol_sets.clear();
  HWY_DYNAMIC_DISPATCH(find_patches)(task, packed);
  packed.patch_targets.resize(packed.patch_offsets.back());
  packed.patch_symbols.resize(packed.patch_offsets.back());
}

/// The patch count at which a row and its symbol sets take about as many bytes as a literal row.
std::uint32_t get_max_patch_count(std::uint32_t symbol_count, bool compress) {
  return compress ? 7 * symbol_count / 8 : symbol_count / 2;
}

}  // namespace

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

void list_symbol_sets(const PackedRows& rows, Buffer<SymbolSet>& sets) {
  sets.resize(rows.symbol_count);
  for (std::size_t symbol = 0; symbol < sets.size(); ++symbol) {
    const std::size_t bit = symbol % kSymbolsPerMask;
    sets[symbol] = {SymbolMask{1} << bit, symbol - bit};
  }
  sets.append(rows.symbol_sets);
}

void pack_rows(const DenseRows& rows, PackedRows& packed, bool compress) {
  packed.symbol_count = rows.symbol_count;
  packed.labels.clear();
  packed.labels.append(rows.labels);
  packed.references.resize(rows.get_row_count());
  run_packing_task({rows, get_max_patch_count(rows.symbol_count, compress)}, packed);
}

void keep_rows(DenseRows& rows, std::span<const RowOffset> selected) {
  for (std::size_t row = 0; row < selected.size(); ++row) {
    if (selected[row] == row) continue;
    rows.labels[row] = rows.labels[selected[row]];
    std::copy_n(rows.get_row(selected[row]).data(), rows.symbol_count, rows.get_row(row).data());
  }
  rows.resize_rows(selected.size(), rows.symbol_count);
}

void select_rows(const PackedRows& source, std::span<const RowOffset> selected, PackedRows& packed,
                 const DenseRows* source_rows) {
  if (selected.size() == source.get_row_count()) {
    packed = source;
    return;
  }
  packed.symbol_count = source.symbol_count;
  packed.labels.resize(selected.size());
  packed.references.resize(selected.size());
  Buffer<std::uint16_t> new_rows(source.get_row_count(), kNoReference);
  for (std::size_t row = 0; row < selected.size(); ++row) {
    new_rows[selected[row]] = row;
    packed.labels[row] = source.labels[selected[row]];
    packed.references[row] = new_rows[source.references[selected[row]]];
  }
  DenseRows rows;
  if (source_rows == nullptr && std::ranges::count(packed.references, kNoReference) != 0)
    unpack_rows(source, rows);
  run_packing_task({source_rows == nullptr ? rows : *source_rows,
                    get_max_patch_count(source.symbol_count, /*compress=*/true), &source, selected},
                   packed);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
