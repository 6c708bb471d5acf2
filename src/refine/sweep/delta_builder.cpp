// A row is expanded into a *frame*, which is reused once the last row that refers to it is done. So the
// frames stay in the cache, where all rows of a piece would not.
#include "refine/sweep/delta_builder.h"

#include <numeric>

#include "base/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "refine/sweep/delta_builder.cpp"
#include <hwy/foreach_target.h>

#include "rows/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {
namespace {

constexpr simd::CappedTag<Slot, 16> kSlotTag;
constexpr Slot kBaseTarget = UINT32_MAX;  ///< In a frame: a target of the base row, or padding.
constexpr unsigned kRemovalCacheBits = 15;
constexpr unsigned kSetCacheBits = 13;
/// A part ends with the row that reaches one of these. Another row cannot overflow a 16-bit index.
constexpr std::size_t kMaxPatchCount = 3 << 16;
constexpr std::size_t kMaxRemovalCount = (1 << 16) - kMaxSymbolCount;

HWY_INLINE SymbolMask find_slot(const Slot* targets, Slot slot) {
  SymbolMask mask = 0;
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kSymbolsPerMask; index += simd::Lanes(kSlotTag))
    mask |=
        get_mask_bits(kSlotTag, simd::Eq(simd::LoadU(kSlotTag, targets + index), simd::Set(kSlotTag, slot)))
        << index;
  return mask;
}

HWY_INLINE bool contains_slot(const Slot* targets, std::size_t count, Slot slot) {
  auto matches = simd::FirstN(kSlotTag, 0);
#pragma GCC unroll 16
  for (std::size_t index = 0; index < count; index += simd::Lanes(kSlotTag))
    matches = simd::Or(matches, simd::Eq(simd::LoadU(kSlotTag, targets + index), simd::Set(kSlotTag, slot)));
  return !simd::AllFalse(kSlotTag, matches);
}

/// Stores whole vectors, which unlike single elements are forwarded to later loads.
HWY_INLINE void fill_slots(Slot* targets, SymbolMask mask, Slot slot) {
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kSymbolsPerMask; index += simd::Lanes(kSlotTag)) {
    const auto bits = std::bit_cast<std::array<std::uint8_t, sizeof mask>>(mask >> index);
    simd::StoreU(simd::IfThenElse(simd::LoadMaskBits(kSlotTag, bits.data()), simd::Set(kSlotTag, slot),
                                  simd::LoadU(kSlotTag, targets + index)),
                 kSlotTag, targets + index);
  }
}

template <bool kHasOneMask>
class PieceConverter {
 public:
  PieceConverter(const PackedRows& rows, std::span<const Slot> slots, DeltaBuilder::Buffers& buffers)
      : rows_(rows), slots_(slots), buffers_(buffers) {}

  HWY_FLATTEN void convert_rows(std::uint32_t first_row, DeltaBuilder::PartVisitor visit) {
    assign_frames();
    const std::size_t row_count = rows_.get_row_count();
    for (std::size_t row = 0, part_start = 0; row < row_count; ++row) {
      const std::size_t reference = rows_.references[row];
      const std::size_t first_patch = patch_count_;
      convert_row(row, reference == row ? get_frame(0) : get_frame(buffers_.row_frames[reference]));
      buffers_.references[row - part_start] = reference == row ? 0 : 1 + first_row + reference;
      buffers_.patch_counts[row - part_start] = patch_count_ - first_patch;
      if (row + 1 == row_count || patch_count_ >= kMaxPatchCount || removal_count_ >= kMaxRemovalCount) {
        finish_part(narrow_cast(first_row + part_start), row + 1 - part_start, visit);
        part_start = row + 1;
      }
    }
  }

 private:
  std::size_t get_stride() const {
    return kHasOneMask ? kSymbolsPerMask : hwy::RoundUpTo(rows_.symbol_count, kSymbolsPerMask);
  }
  Slot* get_frame(std::size_t frame) const { return frames_ + frame * get_stride(); }

  /// Frame 0 has the base row.
  void assign_frames() {
    const std::size_t row_count = rows_.get_row_count();
    buffers_.last_users.resize(row_count);
    buffers_.row_frames.resize(row_count);
    buffers_.free_frames.resize(row_count + 1);
    std::iota(buffers_.free_frames.begin(), buffers_.free_frames.end(), 1);
    std::ranges::reverse(buffers_.free_frames);
    for (std::size_t row = 0; row < row_count; ++row)
      buffers_.last_users[row] = buffers_.last_users[rows_.references[row]] = row;
    std::size_t free_count = row_count + 1;
    std::size_t frame_count = 1;
    std::uint16_t* free_frames = buffers_.free_frames.data();
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::size_t reference = rows_.references[row];
      const std::uint16_t frame = buffers_.row_frames[row] = free_frames[--free_count];
      frame_count = std::max<std::size_t>(frame_count, frame + 1);
      free_frames[free_count] = buffers_.row_frames[reference];
      free_count += static_cast<unsigned>(reference != row) &
                    static_cast<unsigned>(buffers_.last_users[reference] == row);
      free_frames[free_count] = frame;
      free_count += buffers_.last_users[row] == row ? 1 : 0;
    }
    constexpr std::size_t kAlignment = 64;
    buffers_.frames.clear();
    buffers_.frames.resize(frame_count * get_stride() + kAlignment / sizeof(Slot));
    frames_ = buffers_.frames.data() +
              -reinterpret_cast<std::uintptr_t>(buffers_.frames.data()) % kAlignment / sizeof(Slot);
    std::fill_n(frames_, get_stride(), kBaseTarget);
  }

  HWY_INLINE void convert_row(std::size_t row, const Slot* old_targets) {
    Slot* targets = get_frame(buffers_.row_frames[row]);
    const std::size_t stride = get_stride();
#pragma GCC unroll 16
    for (std::size_t index = 0; index < stride; index += simd::Lanes(kSlotTag))
      simd::StoreU(simd::LoadU(kSlotTag, old_targets + index), kSlotTag, targets + index);
    for (std::size_t patch = rows_.patch_offsets[row], end = rows_.patch_offsets[row + 1]; patch < end;
         ++patch) {
      const Slot target = slots_[patch];
      const SymbolSet symbols = buffers_.packed_sets[rows_.patch_symbols[patch]];
      const std::size_t first = kHasOneMask ? 0 : symbols.first_symbol;
      for (SymbolMask remaining = symbols.mask; remaining != 0;) {
        const Slot removed = old_targets[first + std::countr_zero(remaining)];
        const SymbolMask occurrences = find_slot(targets + first, removed);
        const SymbolMask mask = occurrences & remaining;
        remaining ^= mask;
        const bool adds_target = !contains_slot(targets, stride, target);
        fill_slots(targets + first, mask, target);
        const bool is_gone = kHasOneMask ? occurrences == mask : !contains_slot(targets, stride, removed);
        if (removed == target) continue;
        buffers_.targets[patch_count_] = target;
        buffers_.flags[patch_count_] =
            (adds_target ? kAddsTarget : 0) | (is_gone && removed != kBaseTarget ? kDropsTarget : 0);
        buffers_.removals[patch_count_++] = add_removal({mask, first}, removed == kBaseTarget ? 0 : removed);
      }
    }
  }

  HWY_INLINE bool has_set(std::size_t index, SymbolSet symbols) const {
    return buffers_.sets[index].mask == symbols.mask &&
           (kHasOneMask || buffers_.sets[index].first_symbol == symbols.first_symbol);
  }

  HWY_INLINE std::uint16_t add_removal(SymbolSet symbols, Slot removed) {
    const std::uint64_t set_hash =
        (symbols.mask + (symbols.mask >> 32) + symbols.first_symbol) * 0xBF58476D1CE4E5B9;
    std::uint16_t& removal =
        buffers_.removal_cache[hash_to_slot((set_hash >> 32) + removed, kRemovalCacheBits)];
    if (removal < removal_count_ && buffers_.removed_targets[removal] == removed &&
        has_set(buffers_.removed_sets[removal], symbols))
      return removal;
    std::uint16_t& set = buffers_.set_cache[set_hash >> (64 - kSetCacheBits)];
    if (set >= set_count_ || !has_set(set, symbols)) {
      set = set_count_++;
      buffers_.sets[set] = symbols;
    }
    buffers_.removed_targets[removal_count_] = removed;
    buffers_.removed_sets[removal_count_] = set;
    return removal = removal_count_++;
  }

  void finish_part(std::uint32_t first_row, std::size_t row_count, DeltaBuilder::PartVisitor visit) {
    std::uint8_t* flags = buffers_.flags.data();
    std::fill_n(flags + patch_count_, DeltaRows::kFlagsPerByte, 0);
    const std::size_t flag_bytes = hwy::DivCeil(patch_count_, DeltaRows::kFlagsPerByte);
    for (std::size_t index = 0; index < flag_bytes; ++index) {
      unsigned byte = 0;
      for (unsigned field = 0; field < DeltaRows::kFlagsPerByte; ++field)
        byte |= flags[index * DeltaRows::kFlagsPerByte + field] << field * DeltaRows::kFlagBits;
      flags[index] = byte;
    }
    visit({.first_row = first_row,
           .references = {buffers_.references.data(), row_count},
           .patch_counts = {buffers_.patch_counts.data(), row_count},
           .targets = {buffers_.targets.data(), patch_count_},
           .removals = {buffers_.removals.data(), patch_count_},
           .flags = {flags, flag_bytes},
           .removed_targets = {buffers_.removed_targets.data(), removal_count_},
           .removed_sets = {buffers_.removed_sets.data(), removal_count_},
           .sets = {buffers_.sets.data(), set_count_}});
    patch_count_ = removal_count_ = set_count_ = 0;
  }

  const PackedRows& rows_;
  std::span<const Slot> slots_;
  DeltaBuilder::Buffers& buffers_;
  Slot* frames_ = nullptr;
  std::size_t patch_count_ = 0;
  std::size_t removal_count_ = 0;
  std::size_t set_count_ = 0;
};

}  // namespace

void convert_delta_rows(const PackedRows& rows, std::span<const Slot> slots, std::uint32_t first_row,
                        DeltaBuilder::Buffers& buffers, DeltaBuilder::PartVisitor visit) {
  const std::size_t transition_count = rows.get_row_count() * rows.symbol_count;
  const std::size_t max_patch_count = std::min(transition_count, kMaxPatchCount + rows.symbol_count);
  const std::size_t max_removal_count = std::min(transition_count, kMaxRemovalCount + rows.symbol_count);
  list_symbol_sets(rows, buffers.packed_sets);
  buffers.references.resize(rows.get_row_count());
  buffers.patch_counts.resize(rows.get_row_count());
  buffers.targets.resize(max_patch_count);
  buffers.removals.resize(max_patch_count);
  buffers.flags.resize(max_patch_count + DeltaRows::kFlagsPerByte);
  buffers.removed_targets.resize(max_removal_count);
  buffers.removed_sets.resize(max_removal_count);
  buffers.sets.resize(max_removal_count);
  if (buffers.removal_cache.empty()) {
    buffers.removal_cache.assign(1U << kRemovalCacheBits, 0);
    buffers.set_cache.assign(1U << kSetCacheBits, 0);
  }
  if (rows.symbol_count <= kSymbolsPerMask)
    return PieceConverter<true>(rows, slots, buffers).convert_rows(first_row, visit);
  PieceConverter<false>(rows, slots, buffers).convert_rows(first_row, visit);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

static_assert(kMaxChunkBits <= 15, "a reference plus 1 must fit 16 bits");

HWY_EXPORT(convert_delta_rows);

void DeltaBuilder::convert_piece(const PackedRows& rows, std::span<const Slot> slots, std::uint32_t first_row,
                                 PartVisitor visit) {
  HWY_DYNAMIC_DISPATCH(convert_delta_rows)(rows, slots, first_row, buffers_, visit);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
