// Implements pack_rows. A row has a one-byte hash of each target, its *fingerprint*, and 16 *bands*: band i
// has the symbols i, 16 + i, and so on. The candidates for its reference are the two previous rows, and for
// each band the last row that changed it to the same targets. The one with the most equal fingerprints wins.
// If it differs on most symbols, single targets supply further candidates.
// A collision costs compression only, because the patches come from the targets themselves.
//
// The lookups of a row do not depend on each other, so four stages that work on different rows hide their
// cache misses. journal/row-pipeline.md compares this with a greedy search.
#include <hwy/aligned_allocator.h>

#include <numeric>

#include "rows/symbol_set_table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/row_packer.cpp"
#include <hwy/foreach_target.h>

#include "rows/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {
namespace {

constexpr std::uint32_t kBandCount = 16;
constexpr unsigned kMaxBandSlotBits = 17;
constexpr unsigned kTargetSlotBits = 12;
constexpr std::uint32_t kTargetProbeCount = 4;
/// From the target of a run in one row to that in the next, if the rows are in the order of a search.
constexpr StateId kMaxRunTargetStep = 4;
/// The rows by which the later stages follow the first, and by which a prefetch precedes it.
constexpr std::uint32_t kLookupLag = 1;
constexpr std::uint32_t kChoiceLag = kLookupLag + 2;
constexpr std::uint32_t kPatchLag = kChoiceLag + 4;
constexpr std::uint32_t kPrefetchDistance = 8;
constexpr std::uint32_t kPrefetchGroupSize = 32;
/// After this many consecutive literal rows, only one row in this many is examined.
constexpr std::uint32_t kLiteralRunLength = 16;
constexpr std::array<std::uint32_t, kSymbolsPerMask / kBandCount> kMultipliers = {0x9E3779B1, 0x85EBCA6B,
                                                                                  0xC2B2AE35, 0x27D4EB2F};

/// The symbol count, relative to kSymbolsPerMask. One mask removes the loops over masks, and a full one also
/// the branches on its length. Only kPartialBands, which is under kBandCount, has loops over the bands.
enum class RowWidth : std::uint8_t { kPartialBands, kPartialMask, kFullMask, kSeveralMasks };

constexpr simd::CappedTag<std::uint32_t, kBandCount> kBandTag;
constexpr simd::CappedTag<std::uint8_t, kSymbolsPerMask> kByteTag;

/// The fingerprints of one mask of symbols. Each band has a word.
using Fingerprints = std::array<std::uint32_t, kBandCount>;

HWY_INLINE std::uint32_t count_differences(const Fingerprints& left, const Fingerprints& right) {
  const auto load_bytes = [](const Fingerprints& words, std::size_t index) HWY_ATTR {
    return simd::LoadU(kByteTag, reinterpret_cast<const std::uint8_t*>(words.data()) + index);
  };
  std::size_t count = 0;
  for (std::size_t index = 0; index < kSymbolsPerMask; index += simd::Lanes(kByteTag))
    count += simd::CountTrue(kByteTag, simd::Ne(load_bytes(left, index), load_bytes(right, index)));
  return get_low_bits(count);
}

HWY_INLINE SymbolMask find_different_bands(const Fingerprints& left, const Fingerprints& right) {
  SymbolMask mask = 0;
  for (std::size_t band = 0; band < kBandCount; band += simd::Lanes(kBandTag)) {
    mask |= get_mask_bits(kBandTag,
                          simd::Ne(simd::LoadU(kBandTag, &left[band]), simd::LoadU(kBandTag, &right[band])))
            << band;
  }
  return mask;
}

/// Sets the `fingerprints` of `count` `targets`, and mixes those into the `hashes` of the bands. Reads up to
/// kBandCount - 1 elements after the targets.
HWY_INLINE void hash_targets(const std::uint32_t* targets, std::uint32_t count, Fingerprints& fingerprints,
                             std::array<std::uint32_t, kBandCount>& hashes) {
  for (std::uint32_t band = 0; band < kBandCount; band += simd::Lanes(kBandTag)) {
    auto bytes = simd::Zero(kBandTag);
    auto sum = simd::LoadU(kBandTag, &hashes[band]);
#pragma GCC unroll 4
    for (std::uint32_t index = 0; index < kMultipliers.size(); ++index) {
      const std::uint32_t first = index * kBandCount + band;
      if (first >= count) break;
      auto hash = simd::Mul(simd::LoadU(kBandTag, targets + first), simd::Set(kBandTag, kMultipliers[index]));
      if (count - first < simd::Lanes(kBandTag))
        hash = simd::IfThenElseZero(simd::FirstN(kBandTag, count - first), hash);
      bytes = simd::Or(simd::ShiftLeft<8>(bytes), simd::ShiftRight<24>(hash));
      sum = simd::Add(sum, hash);
    }
    simd::StoreU(bytes, kBandTag, &fingerprints[band]);
    sum = simd::Xor(sum, simd::ShiftRight<15>(sum));
    simd::StoreU(simd::Mul(sum, simd::Set(kBandTag, kMultipliers[0])), kBandTag, &hashes[band]);
  }
}

template <RowWidth kWidth>
class RowPacker {
 public:
  RowPacker(const DenseRows& rows, const RowOffset* indexes, std::uint32_t max_patch_count,
            PackedRows& packed)
      : targets_(rows.targets),
        indexes_(indexes),
        symbol_count_(rows.symbol_count),
        max_patch_count_(max_patch_count),
        slot_bits_(std::min(get_bit_width(packed.get_row_count()) + 3, kMaxBandSlotBits)),
        packed_(packed),
        fingerprints_(hwy::AllocateAligned<Fingerprints>((packed.get_row_count() + 1) * get_mask_count())),
        band_rows_(std::size_t{1} << slot_bits_, 0),
        sets_(packed) {
    if (!fingerprints_) throw std::bad_alloc();
  }

  void pack_all_rows() {
    const std::uint32_t row_count = narrow_cast(packed_.get_row_count());
    for (std::uint32_t row = 0; row < row_count + kPatchLag; ++row) {
      if (indexes_ != nullptr && row % kPrefetchGroupSize == 0) prefetch_rows(row + kPrefetchGroupSize);
      if (row + kPrefetchDistance < row_count)
        prefetch_targets(get_row(row + kPrefetchDistance), get_symbol_count());
      if (row < row_count) hash_row(row);
      if (row - kLookupLag < row_count) list_candidates(row - kLookupLag);
      if (row - kChoiceLag < row_count) choose_reference(row - kChoiceLag);
      if (row >= kPatchLag) add_row(row - kPatchLag);
    }
  }

 private:
  /// What the first two stages leave for the others.
  struct Search {
    std::array<std::uint32_t, kBandCount> slots;  ///< In `band_rows_`.
    std::array<std::uint32_t, kBandCount> candidates;
    bool is_skipped;
  };

  std::uint32_t get_symbol_count() const {
    return kWidth == RowWidth::kFullMask ? kSymbolsPerMask : symbol_count_;
  }
  std::uint32_t get_mask_count() const {
    return kWidth == RowWidth::kSeveralMasks ? (symbol_count_ + kSymbolsPerMask - 1) / kSymbolsPerMask : 1;
  }
  std::uint32_t get_band_count() const {
    return kWidth == RowWidth::kPartialBands ? symbol_count_ % kBandCount : kBandCount;
  }
  const StateId* get_row(std::size_t row) const {
    return targets_.data() + (indexes_ == nullptr ? row : indexes_[row]) * get_symbol_count();
  }
  Fingerprints* get_fingerprints(std::size_t row) const { return &fingerprints_[row * get_mask_count()]; }
  Search& get_search(std::uint32_t row) { return searches_[row % searches_.size()]; }

  /// For scattered rows: their page walks overlap only if their first accesses follow each other closely.
  HWY_INLINE void prefetch_rows(std::uint32_t first_row) const {
    const std::size_t end = std::min<std::size_t>(first_row + kPrefetchGroupSize, packed_.get_row_count());
    for (std::size_t row = first_row; row < end; ++row)
      __builtin_prefetch(get_row(row), /*rw=*/0, /*locality=*/1);
  }

  /// Calls `visit(first_symbol, count)` for the symbols of each mask.
  template <typename Visit>
  HWY_INLINE void visit_masks(Visit visit) const {
    if constexpr (kWidth == RowWidth::kPartialBands) return visit(0, symbol_count_ % kBandCount);
    if constexpr (kWidth == RowWidth::kPartialMask) return visit(0, symbol_count_ % kSymbolsPerMask);
    if constexpr (kWidth == RowWidth::kFullMask) return visit(0, kSymbolsPerMask);
    for (std::uint32_t first = 0; first < symbol_count_; first += kSymbolsPerMask) {
      visit(first, std::min(kSymbolsPerMask, symbol_count_ - first));
    }
  }

  /// Returns the low words of `count` `targets` for hash_targets. They may be in `storage`.
  HWY_INLINE const std::uint32_t* pad_targets(const StateId* targets, std::uint32_t count,
                                              std::array<std::uint32_t, kSymbolsPerMask>& storage) const {
    const std::size_t remaining_count = targets_.data() + targets_.size() - targets;
    if (kWordsPerId == 1 && (count == kSymbolsPerMask || remaining_count >= kSymbolsPerMask))
      return reinterpret_cast<const std::uint32_t*>(targets);
    storage = {};
    std::transform(targets, targets + count, storage.begin(), get_low_bits);
    return storage.data();
  }

  HWY_INLINE void hash_row(std::uint32_t row) {
    std::array<std::uint32_t, kBandCount> hashes;
    for (std::uint32_t band = 0; band < kBandCount; ++band) hashes[band] = band * kMultipliers[1];
    visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
      std::array<std::uint32_t, kSymbolsPerMask> storage;
      hash_targets(pad_targets(get_row(row) + first, count, storage), count,
                   get_fingerprints(row)[first / kSymbolsPerMask], hashes);
    });
    Search& search = get_search(row);
    for (std::uint32_t band = 0; band < kBandCount; band += simd::Lanes(kBandTag)) {
      simd::StoreU(
          simd::ShiftRightSame(simd::LoadU(kBandTag, &hashes[band]), static_cast<int>(32 - slot_bits_)),
          kBandTag, &search.slots[band]);
    }
    asm volatile("" : "+m"(search.slots));  // Loads are faster than extracting the lanes.
    if (literal_run_ >= kLiteralRunLength) return;
    const std::uint16_t* band_rows = band_rows_.data();
    for (std::uint32_t band = 0; band < get_band_count(); ++band)
      __builtin_prefetch(&band_rows[search.slots[band]]);
  }

  HWY_INLINE void list_candidates(std::uint32_t row) {
    Search& search = get_search(row);
    search.is_skipped = literal_run_ >= kLiteralRunLength && row % kLiteralRunLength != 0;
    if (search.is_skipped) return;
    const std::uint16_t* band_rows = band_rows_.data();
    for (std::uint32_t band = 0; band < get_band_count(); ++band)
      __builtin_prefetch(get_fingerprints(search.candidates[band] = band_rows[search.slots[band]]));
  }

  /// A new target on most symbols changes every band. If `row` has runs of equal targets on most symbols,
  /// calls `visit(candidate)` with the last such rows that had some of its other targets.
  template <typename Visit>
  HWY_INLINE void visit_target_candidates(std::uint32_t row, Visit visit) {
    const StateId* targets = get_row(row);
    const std::uint32_t count = std::min(get_symbol_count(), kSymbolsPerMask);
    const SymbolMask run_ends = find_differences(targets, targets + 1, count - 1);
    SymbolMask isolated = run_ends & run_ends << 1;
    const std::uint32_t isolated_count = std::popcount(isolated);
    if (isolated_count < kTargetProbeCount || isolated_count > count / 2) return;
    // Scattered rows get no probes, because renumbering_costs.h is fitted to their patches without them.
    const unsigned run_symbol = std::countr_one(run_ends);
    if (targets[run_symbol] - get_row(row - std::min(row, 1U))[run_symbol] > kMaxRunTargetStep) return;
    for (std::uint32_t probe = 0; probe < kTargetProbeCount; ++probe, isolated &= isolated - 1) {
      const std::uint32_t target = get_low_bits(targets[std::countr_zero(isolated)]);
      const std::uint32_t candidate = std::exchange(band_rows_[hash_to_slot(target, slot_bits_)], row);
      if (candidate != row) visit(candidate);
    }
  }

  HWY_INLINE void choose_reference(std::uint32_t row) {
    const Search& search = get_search(row);
    if (search.is_skipped) return;
    const Fingerprints* fingerprints = get_fingerprints(row);
    // The nearest of equally similar rows has the least cost.
    const auto get_cost = [&](std::uint32_t candidate) HWY_ATTR {
      std::uint32_t count = 0;
      for (std::uint32_t mask = 0; mask < get_mask_count(); ++mask)
        count += count_differences(fingerprints[mask], get_fingerprints(candidate)[mask]);
      return (count << kMaxChunkBits) + row - candidate;
    };
    std::uint32_t cost = std::min(get_cost(row - std::min(row, 1U)), get_cost(row - std::min(row, 2U)));
    for (std::uint32_t band = 0; band < get_band_count(); ++band)
      cost = std::min(cost, get_cost(search.candidates[band]));
    if (kWidth != RowWidth::kPartialBands && cost >> kMaxChunkBits > get_symbol_count() / 2)
      visit_target_candidates(row,
                              [&](std::uint32_t other) HWY_ATTR { cost = std::min(cost, get_cost(other)); });
    const std::uint32_t reference = row - cost % (1U << kMaxChunkBits);
    packed_.references[row] = reference;
    prefetch_targets(get_row(reference), get_symbol_count());
    SymbolMask bands = 0;
    for (std::uint32_t mask = 0; mask < get_mask_count(); ++mask)
      bands |= find_different_bands(fingerprints[mask], get_fingerprints(reference)[mask]);
    for (; bands != 0; bands &= bands - 1) band_rows_[search.slots[std::countr_zero(bands)]] = row;
  }

  HWY_INLINE void add_row(std::uint32_t row) {
    const std::size_t first_patch = packed_.patch_offsets[row];
    packed_.patch_targets.resize(first_patch + get_symbol_count());
    packed_.patch_symbols.resize(first_patch + get_symbol_count());
    StateId* targets = &packed_.patch_targets[first_patch];
    std::uint16_t* symbols = &packed_.patch_symbols[first_patch];
    const std::size_t set_count = packed_.symbol_sets.size();
    std::uint32_t count =
        get_search(row).is_skipped ? get_symbol_count() : write_patches(row, targets, symbols);
    // A literal row has one patch per symbol, and encode_rows omits its symbols.
    const bool is_literal = count > max_patch_count_;
    if (is_literal) {
      count = get_symbol_count();
      packed_.references[row] = row;
      packed_.symbol_sets.resize(set_count);
      copy_values(get_row(row), count, targets);
      std::iota(symbols, symbols + count, std::uint16_t{0});
    }
    literal_run_ = is_literal ? literal_run_ + 1 : 0;
    packed_.patch_offsets[row + 1] = narrow_cast(first_patch + count);
  }

  /// Writes a patch for each symbol of `mask`, and so needs no search for equal targets. Returns false if two
  /// of them may be equal.
  HWY_INLINE bool write_single_patches(std::uint32_t row, const StateId* targets, std::uint32_t first_symbol,
                                       SymbolMask mask, StateId* patch_targets,
                                       std::uint16_t* patch_symbols) {
    for (; mask != 0; mask &= mask - 1) {
      const unsigned symbol = std::countr_zero(mask);
      const StateId target = *patch_targets++ = targets[symbol];
      *patch_symbols++ = first_symbol + symbol;
      if (std::exchange(target_rows_[hash_to_slot(get_low_bits(target), kTargetSlotBits)], row) == row)
        return false;
    }
    return true;
  }

  /// Returns their count. Drops a reference that has no transition in common with `row`.
  HWY_INLINE std::uint32_t write_patches(std::uint32_t row, StateId* patch_targets,
                                         std::uint16_t* patch_symbols) {
    const std::uint32_t reference = packed_.references[row];
    bool uses_reference = false;
    std::uint32_t patch_count = 0;
    visit_masks([&](std::uint32_t first, std::uint32_t count) HWY_ATTR {
      const StateId* targets = get_row(row) + first;
      SymbolMask mask = reference == row ? get_full_mask(count)
                                         : find_differences(targets, get_row(reference) + first, count);
      uses_reference |= mask != get_full_mask(count);
      if (!has_recent_set_ && write_single_patches(row, targets, first, mask, patch_targets + patch_count,
                                                   patch_symbols + patch_count)) {
        patch_count += std::popcount(mask);
        return;
      }
      has_recent_set_ = false;
      for (; mask != 0; ++patch_count) {
        const unsigned symbol = std::countr_zero(mask);
        const SymbolMask equal =
            mask & find_value(targets, count, patch_targets[patch_count] = targets[symbol]);
        if ((equal & (equal - 1)) == 0 || sets_.is_full()) [[likely]] {
          patch_symbols[patch_count] = first + symbol;
          mask &= mask - 1;
        } else {
          patch_symbols[patch_count] = sets_.add_set({equal, first});
          mask ^= equal;
          has_recent_set_ = true;
        }
      }
    });
    if (!uses_reference) packed_.references[row] = row;
    return patch_count;
  }

  std::span<const StateId> targets_;
  const RowOffset* indexes_;
  std::uint32_t symbol_count_;
  std::uint32_t max_patch_count_;  ///< A row that needs more becomes literal.
  unsigned slot_bits_;
  PackedRows& packed_;
  decltype(hwy::AllocateAligned<Fingerprints>(0)) fingerprints_;
  Buffer<std::uint16_t> band_rows_;  ///< A direct-mapped cache, by the hash of a band or a target.
  std::array<std::uint16_t, 1 << kTargetSlotBits> target_rows_{};  ///< By the hash of a patch target.
  bool has_recent_set_ =
      false;  ///< The last patches had a symbol set, so the next ones probably have one too.
  std::uint32_t literal_run_ = 0;
  std::array<Search, std::bit_ceil(kPatchLag + 1)> searches_;
  SymbolSetTable sets_;
};

template <RowWidth kWidth>
HWY_FLATTEN void run_packer(const DenseRows& rows, const RowOffset* indexes, std::uint32_t max_patch_count,
                            PackedRows& packed) {
  RowPacker<kWidth>(rows, indexes, max_patch_count, packed).pack_all_rows();
}

}  // namespace

void find_patches(const DenseRows& rows, const RowOffset* indexes, std::uint32_t max_patch_count,
                  PackedRows& packed) {
  if (rows.symbol_count < kBandCount)
    return run_packer<RowWidth::kPartialBands>(rows, indexes, max_patch_count, packed);
  if (rows.symbol_count < kSymbolsPerMask)
    return run_packer<RowWidth::kPartialMask>(rows, indexes, max_patch_count, packed);
  if (rows.symbol_count == kSymbolsPerMask)
    return run_packer<RowWidth::kFullMask>(rows, indexes, max_patch_count, packed);
  run_packer<RowWidth::kSeveralMasks>(rows, indexes, max_patch_count, packed);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(find_patches);

namespace {

/// Requires the labels of `packed`. If `indexes` is null, it has all `rows`.
void pack_targets(const DenseRows& rows, const RowOffset* indexes, PackedRows& packed, bool compress) {
  assert(packed.get_row_count() <= 1U << kMaxChunkBits);
  packed.symbol_count = rows.symbol_count;
  packed.references.resize(packed.get_row_count());
  packed.patch_offsets.assign(packed.get_row_count() + 1, 0);
  // With this many patches, a row and its symbol sets take about as many bytes as a literal row.
  const std::uint32_t max_patch_count = compress ? 7 * rows.symbol_count / 8 : rows.symbol_count / 2;
  HWY_DYNAMIC_DISPATCH(find_patches)(rows, indexes, max_patch_count, packed);
  packed.patch_targets.resize(packed.patch_offsets.back());
  packed.patch_symbols.resize(packed.patch_offsets.back());
}

}  // namespace

void pack_rows(const DenseRows& rows, PackedRows& packed, bool compress) {
  packed.labels.clear();
  packed.labels.append(rows.labels);
  pack_targets(rows, nullptr, packed, compress);
}

void pack_rows(const DenseRows& rows, std::span<const RowOffset> indexes, PackedRows& packed, bool compress) {
  packed.labels.resize(indexes.size());
  std::ranges::transform(indexes, packed.labels.begin(), [&](RowOffset row) { return rows.labels[row]; });
  pack_targets(rows, indexes.data(), packed, compress);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
