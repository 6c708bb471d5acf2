#include "refine/sweep/target_lists.h"

#include <numeric>

#include "base/sort.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "refine/sweep/target_lists.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

/// The greatest number of elements that a store may write beyond the end of a list.
constexpr std::size_t kGroupSize = 8;
constexpr simd::CappedTag<Slot, kGroupSize> kListTag;
constexpr Slot kNoSlot = UINT32_MAX;

/// Sets at least `count` elements, and at least one group.
HWY_INLINE void fill_rows(std::uint16_t* rows, std::size_t count, std::uint16_t row) {
  constexpr simd::CappedTag<std::uint16_t, kGroupSize> kRowTag;
  std::size_t index = 0;
  do {
    simd::StoreU(simd::Set(kRowTag, row), kRowTag, rows + index);
  } while ((index += simd::Lanes(kRowTag)) < count);
}

/// Lists the targets that the patches [`first`, `end`) add and drop: all, or only the selected ones.
template <bool kSelects>
HWY_INLINE void list_changes(const DeltaRows& part, std::size_t first, std::size_t end,
                             TargetLister& lister) {
  lister.added_slots.resize(end - first + kGroupSize);
  lister.dropped_slots.resize(end - first + kGroupSize);
  lister.change_counts.resize(end - first + 1);
  Slot* HWY_RESTRICT added = lister.added_slots.data();
  Slot* HWY_RESTRICT dropped = lister.dropped_slots.data();
  std::uint64_t* HWY_RESTRICT counts = lister.change_counts.data();
  const bool* is_target_selected = lister.is_target_selected.data();
  const bool* is_removal_selected = lister.is_removal_selected.data();
  const DeltaRows rows = part;
  std::uint32_t added_count = 0;
  std::uint32_t dropped_count = 0;
  *counts = 0;
  for (std::size_t patch = first; patch < end; ++patch) {
    added[added_count] = rows.targets[patch];
    dropped[dropped_count] = rows.get_removed_target(patch);
    added_count += static_cast<unsigned>(rows.has_flag(patch, kAddsTarget)) &
                   static_cast<unsigned>(!kSelects || is_target_selected[patch]);
    dropped_count += static_cast<unsigned>(rows.has_flag(patch, kDropsTarget)) &
                     static_cast<unsigned>(!kSelects || is_removal_selected[rows.removals[patch]]);
    *++counts = pack_pair(added_count, dropped_count);
  }
  std::fill_n(dropped + dropped_count, 2, kNoSlot);
}

/// Copies the `inherited` slots that are not among the `dropped`. Returns the end of the copy. Reads two
/// elements of `dropped` in any case.
HWY_INLINE Slot* copy_inherited(const Slot* inherited, std::size_t count, const Slot* dropped,
                                std::size_t dropped_count, Slot* output) {
  const auto first_dropped = simd::Set(kListTag, select_value(dropped_count > 0, dropped[0], kNoSlot));
  const auto second_dropped = simd::Set(kListTag, select_value(dropped_count > 1, dropped[1], kNoSlot));
  std::size_t index = 0;
  do {
    const auto slots = simd::LoadU(kListTag, inherited + index);
    auto is_dropped = simd::Or(simd::Eq(slots, first_dropped), simd::Eq(slots, second_dropped));
    for (std::size_t other = 2; other < dropped_count; ++other)
      is_dropped = simd::Or(is_dropped, simd::Eq(slots, simd::Set(kListTag, dropped[other])));
    const auto is_kept = simd::AndNot(is_dropped, simd::FirstN(kListTag, count - index));
    simd::StoreU(simd::Compress(slots, is_kept), kListTag, output);
    output += simd::CountTrue(kListTag, is_kept);
  } while ((index += simd::Lanes(kListTag)) < count);
  return output;
}

/// Lists the selected targets of all rows, or all targets of some rows.
template <bool kListsAllRows>
HWY_INLINE void list_rows(const DeltaRows& part, std::uint32_t symbol_count,
                          std::span<const bool> is_row_listed, TargetLister& lister) {
  RowTargets& lists = lister.lists;
  if (part.first_row == 0) lists.offsets.assign(1, 0);
  std::uint32_t count = lists.offsets.back();
  const std::size_t row_count = part.references.size();
  lists.offsets.resize(1 + part.first_row + row_count);
  std::uint32_t* HWY_RESTRICT offsets = lists.offsets.data();
  const std::uint16_t* references = part.references.data();
  const std::uint16_t* patch_counts = part.patch_counts.data();
  const auto append_row = [&](std::size_t index, const std::uint64_t* change_counts) HWY_ATTR {
    const std::uint64_t earlier_changes = *change_counts;
    const std::uint64_t changes = change_counts[patch_counts[index]] - earlier_changes;
    const std::size_t reference = references[index];
    const std::uint32_t inherited = offsets[reference - (reference != 0 ? 1 : 0)];
    Slot* slots = lists.slots.data();
    std::uint16_t* rows = lists.rows.data();
    const Slot* added = lister.added_slots.data() + get_high(earlier_changes);
    Slot* output = copy_inherited(slots + inherited, offsets[reference] - inherited,
                                  lister.dropped_slots.data() + get_low(earlier_changes), get_low(changes),
                                  slots + count);
    std::size_t position = 0;
    do {
      simd::StoreU(simd::LoadU(kListTag, added + position), kListTag, output + position);
    } while ((position += simd::Lanes(kListTag)) < get_high(changes));
    const auto size = static_cast<std::uint32_t>(output - (slots + count)) + get_high(changes);
    fill_rows(rows + count, size, static_cast<std::uint16_t>(part.first_row + index));
    count += size;
  };
  constexpr std::size_t kRowsPerBatch = 64;
  for (std::size_t index = 0, patch = 0; index < row_count;) {
    lists.slots.resize(count + kRowsPerBatch * symbol_count + kGroupSize);
    lists.rows.resize(lists.slots.size());
    const std::size_t end = std::min(index + kRowsPerBatch, row_count);
    const std::size_t first_patch = patch;
    if (kListsAllRows)
      list_changes<true>(part, patch, std::accumulate(patch_counts + index, patch_counts + end, patch),
                         lister);
    for (; index < end; patch += patch_counts[index++]) {
      const std::size_t row = part.first_row + index;
      if (kListsAllRows) {
        append_row(index, &lister.change_counts[patch - first_patch]);
      } else if (is_row_listed[row]) {
        list_changes<false>(part, patch, patch + patch_counts[index], lister);
        append_row(index, lister.change_counts.data());
      }
      offsets[row + 1] = count;
    }
  }
  lists.slots.resize(count);
  lists.rows.resize(count);
}

}  // namespace

void list_part_targets(const DeltaRows& part, std::uint32_t symbol_count, std::span<const bool> is_row_listed,
                       TargetLister& lister) {
  if (is_row_listed.empty()) return list_rows<true>(part, symbol_count, is_row_listed, lister);
  list_rows<false>(part, symbol_count, is_row_listed, lister);
}

void list_part_rows(const DeltaRows& part, Buffer<std::uint16_t>& patch_rows) {
  patch_rows.resize(part.targets.size() + kGroupSize);
  std::uint16_t* rows = patch_rows.data();
  auto row = static_cast<std::uint16_t>(part.first_row);
  for (const std::uint16_t patch_count : part.patch_counts) {
    fill_rows(rows, patch_count, row++);
    rows += patch_count;
  }
  patch_rows.resize(part.targets.size());
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(list_part_targets);
HWY_EXPORT(list_part_rows);

void TargetLister::list_part(const DeltaRows& part, std::uint32_t symbol_count,
                             std::span<const bool> is_row_listed) {
  HWY_DYNAMIC_DISPATCH(list_part_targets)(part, symbol_count, is_row_listed, *this);
}

void list_patch_rows(const DeltaRows& part, Buffer<std::uint16_t>& patch_rows) {
  HWY_DYNAMIC_DISPATCH(list_part_rows)(part, patch_rows);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
