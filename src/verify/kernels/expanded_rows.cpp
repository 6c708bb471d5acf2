#include "verify/kernels/expanded_rows.h"

#include <hwy/aligned_allocator.h>

#include <numeric>

#include "automaton/digest.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/expanded_rows.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/row_expander-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::verify::HWY_NAMESPACE {

HWY_FLATTEN void expand_all_rows(const PackedRows& rows, const std::uint32_t* patch_values,
                                 std::uint32_t* table) {
  const RowExpander expander(rows, patch_values);
  const std::size_t row_size = 1 + rows.symbol_count;
  const std::span<const Label> labels = rows.labels;
  const std::uint16_t* references = rows.references.data();
  for (std::size_t row = 0; row < labels.size(); ++row) {
    table[row * row_size] = labels[row];
    expander.expand_row(row, table + references[row] * row_size + 1, table + row * row_size + 1);
  }
}

/// The coefficients and targets are aligned, and `count` is a multiple of kRowPadding.
HWY_INLINE std::uint64_t sum_target_products(const std::uint32_t* coefficients, const StateId* targets,
                                             std::size_t count) {
  auto sums = simd::Zero(kSumTag);
  for (std::size_t index = 0; index < count; index += simd::Lanes(kTag)) {
    const auto left = simd::Load(kTag, coefficients + index);
    const auto right = simd::Add(simd::Load(kTag, targets + index), simd::Set(kTag, 1));
    sums = simd::Add(sums, simd::MulEven(left, right));
#if HWY_TARGET != HWY_SCALAR
    sums = simd::Add(sums, simd::MulEven(row_sums::shift_odd_lanes(left), row_sums::shift_odd_lanes(right)));
#endif
  }
  return row_sums::sum_lanes(sums);
}

/// Expands each row into a slot that is reused after its last reference, so the slots in use stay in the
/// cache.
HWY_FLATTEN std::uint64_t checksum_in_slots(StateId first_state, const PackedRows& packed) {
  const std::size_t row_count = packed.get_row_count();
  const std::size_t stride = hwy::RoundUpTo(packed.symbol_count, kRowPadding);
  const auto memory = hwy::AllocateAligned<std::uint32_t>((1 + row_count) * stride);
  if (!memory) throw std::bad_alloc();
  std::uint32_t* coefficients = memory.get();
  StateId* slots = coefficients + stride;
  std::fill(std::copy_n(&kChecksumCoefficients[1], packed.symbol_count, coefficients), slots, 0);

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

  const RowExpander expander(packed, packed.patch_targets.data());
  std::uint64_t checksum = 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::uint16_t slot = row_slots[row] = *top++;
    const std::uint16_t reference_slot = row_slots[references[row]];
    expander.expand_row(row, slots + reference_slot * stride, slots + slot * stride);
    const std::uint64_t label_term = std::uint64_t{kChecksumCoefficients[0]} * (packed.labels[row] + 1);
    checksum += get_checksum_factor(first_state + row) *
                (label_term + sum_target_products(coefficients, slots + slot * stride, stride));
    // A row that refers to itself frees its slot only once.
    free_slot_if(slot, last_uses[row] == row);
    free_slot_if(reference_slot,
                 last_uses[references[row]] + static_cast<std::size_t>(slot == reference_slot) == row);
  }
  return checksum;
}

}  // namespace dfamin::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::verify {

HWY_EXPORT(expand_all_rows);
HWY_EXPORT(checksum_in_slots);

void decode_patch_symbols(const PackedRows& rows, Buffer<SymbolSet>& sets) {
  sets.clear();
  for (SymbolSet set{.mask = 1}; sets.size() < rows.symbol_count;) {
    sets.push_back(set);
    set.mask = std::rotl(set.mask, 1);
    if (set.mask == 1) set.first_symbol += kSymbolsPerMask;
  }
  sets.append(rows.symbol_sets);
}

void expand_table(const PackedRows& rows, std::span<const std::uint32_t> patch_values,
                  Buffer<std::uint32_t>& table) {
  const std::size_t word_count = rows.get_row_count() * (1 + rows.symbol_count);
  table.clear();
  table.reserve(word_count + kRowPadding);
  table.resize(word_count);
  HWY_DYNAMIC_DISPATCH(expand_all_rows)(rows, patch_values.data(), table.data());
}

void expand_patch_indexes(const PackedRows& rows, Buffer<std::uint32_t>& table) {
  Buffer<std::uint32_t> indexes(rows.patch_targets.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  expand_table(rows, indexes, table);
}

std::uint64_t checksum_packed_rows(StateId first_state, const PackedRows& packed) {
  return HWY_DYNAMIC_DISPATCH(checksum_in_slots)(first_state, packed);
}

}  // namespace dfamin::verify
#endif
