#include <hwy/aligned_allocator.h>

#include <numeric>

#include "automaton/digest.h"
#include "automaton/packed_rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "automaton/unpack_rows.cpp"
#include <hwy/foreach_target.h>

#include "automaton/row_sums-inl.h"
#include "automaton/unpack_row-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

/// With `has_labels`, each row of `table` starts with its label.
HWY_FLATTEN void apply_patches(const PackedRows& packed, const StateId* patch_values, bool has_labels,
                               StateId* table) {
  const RowUnpacker unpacker(packed, patch_values);
  const std::size_t label_count = has_labels ? 1 : 0;
  const std::size_t stride = label_count + packed.symbol_count;
  const Label* labels = packed.labels.data();
  const std::span<const std::uint16_t> references = packed.references;
  StateId* targets = table + label_count;
  for (std::size_t row = 0; row < references.size(); ++row) {
    unpacker.unpack_row(row, targets + references[row] * stride, targets + row * stride);
    if (has_labels) table[row * stride] = labels[row];
  }
}

/// The weights and targets are aligned, and `count` is a multiple of kRowPadding.
HWY_INLINE std::uint64_t weigh_targets(const std::uint32_t* weights, const StateId* targets,
                                       std::size_t count) {
  auto sums = simd::Zero(kSumTag);
  for (std::size_t index = 0; index < count; index += simd::Lanes(kTag)) {
    const auto left = simd::Load(kTag, weights + index);
    const auto right = simd::Add(simd::Load(kTag, targets + index), simd::Set(kTag, 1));
    sums = simd::Add(sums, simd::MulEven(left, right));
#if HWY_TARGET != HWY_SCALAR
    sums = simd::Add(sums, simd::MulEven(shift_odd_lanes(left), shift_odd_lanes(right)));
#endif
  }
  return sum_lanes(sums);
}

/// Expands each row into a slot that is reused after its last reference, so the slots in use stay in the
/// cache.
HWY_FLATTEN std::uint64_t checksum_in_slots(StateId first_state, const PackedRows& packed) {
  const std::size_t row_count = packed.get_row_count();
  const std::size_t stride = hwy::RoundUpTo(packed.symbol_count, kRowPadding);
  const auto memory = hwy::AllocateAligned<std::uint32_t>((1 + row_count) * stride);
  if (!memory) throw std::bad_alloc();
  std::uint32_t* weights = memory.get();
  StateId* slots = weights + stride;
  std::fill(std::copy_n(&kChecksumWeights[1], packed.symbol_count, weights), slots, 0);

  const std::span<const std::uint16_t> references = packed.references;
  Buffer<std::uint16_t> last_uses(row_count);
  for (std::size_t row = 0; row < row_count; ++row) last_uses[row] = last_uses[references[row]] = row;
  Buffer<std::uint16_t> row_slots(row_count);
  Buffer<std::uint16_t> free_slots(1 + row_count);  // A stack that grows downward.
  std::iota(free_slots.begin() + 1, free_slots.end(), 0);
  std::uint16_t* top = free_slots.begin() + 1;
  const auto free_slot_if = [&](std::uint16_t slot, bool condition) {
    top[-1] = slot;
    top -= static_cast<int>(condition);
  };

  const RowUnpacker unpacker(packed, packed.patch_targets.data());
  std::uint64_t checksum = 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::uint16_t slot = row_slots[row] = *top++;
    const std::uint16_t reference_slot = row_slots[references[row]];
    unpacker.unpack_row(row, slots + reference_slot * stride, slots + slot * stride);
    const std::uint64_t label_term = std::uint64_t{kChecksumWeights[0]} * (packed.labels[row] + 1);
    checksum += get_checksum_factor(first_state + row) *
                (label_term + weigh_targets(weights, slots + slot * stride, stride));
    // A row that refers to itself frees its slot only once.
    free_slot_if(slot, last_uses[row] == row);
    free_slot_if(reference_slot,
                 last_uses[references[row]] + static_cast<std::size_t>(slot == reference_slot) == row);
  }
  return checksum;
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(apply_patches);
HWY_EXPORT(checksum_in_slots);

void unpack_rows(const PackedRows& packed, std::span<const StateId> patch_values, DenseRows& rows) {
  assert(patch_values.size() >= packed.patch_symbols.size());
  rows.targets.reserve(packed.get_row_count() * packed.symbol_count + kRowPadding);
  rows.resize_rows(packed.get_row_count(), packed.symbol_count);
  std::copy(packed.labels.begin(), packed.labels.end(), rows.labels.begin());
  HWY_DYNAMIC_DISPATCH(apply_patches)(packed, patch_values.data(), /*has_labels=*/false, rows.targets.data());
}

void unpack_table(const PackedRows& packed, Buffer<std::uint32_t>& table) {
  const std::size_t size = packed.get_row_count() * (1 + packed.symbol_count);
  table.reserve(size + kRowPadding);
  table.resize(size);
  HWY_DYNAMIC_DISPATCH(apply_patches)(packed, packed.patch_targets.data(), /*has_labels=*/true, table.data());
}

std::uint64_t checksum_packed_rows(StateId first_state, const PackedRows& packed) {
  return HWY_DYNAMIC_DISPATCH(checksum_in_slots)(first_state, packed);
}

}  // namespace dfamin
#endif
