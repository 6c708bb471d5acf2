#include "verify/kernels/expanded_rows.h"

#include <hwy/aligned_allocator.h>

#include <numeric>

#include "rows/row_digest.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/expanded_rows.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/row_expander-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

template <typename Value>
HWY_INLINE void expand_all_rows(const PackedRows& rows, const Value* patch_values, Value* table) {
  const RowExpander expander(rows, patch_values);
  const std::size_t row_size = 1 + rows.symbol_count;
  const std::span<const Label> labels = rows.labels;
  const std::uint16_t* references = rows.references.data();
  for (std::size_t row = 0; row < labels.size(); ++row) {
    table[row * row_size] = labels[row];
    expander.expand_row(row, table + references[row] * row_size + 1, table + row * row_size + 1);
  }
}

HWY_FLATTEN void expand_ids(const PackedRows& rows, const StateId* patch_values, StateId* table) {
  expand_all_rows(rows, patch_values, table);
}

HWY_FLATTEN void expand_indexes(const PackedRows& rows, const std::uint32_t* patch_values,
                                std::uint32_t* table) {
  expand_all_rows(rows, patch_values, table);
}

/// The coefficients and targets are aligned, and `count` is a multiple of kRowPadding.
template <typename Id>
HWY_INLINE std::uint64_t sum_target_products(const Id* coefficients, const Id* targets, std::size_t count) {
  if constexpr (std::same_as<Id, std::uint64_t>) {
    std::uint64_t sum = 0;
    for (std::size_t index = 0; index < count; ++index) sum += coefficients[index] * (targets[index] + 1);
    return sum;
  } else {
    auto sums = simd::Zero(kSumTag);
    for (std::size_t index = 0; index < count; index += simd::Lanes(kWordTag)) {
      const auto left = simd::Load(kWordTag, coefficients + index);
      const auto right = simd::Add(simd::Load(kWordTag, targets + index), simd::Set(kWordTag, 1));
      sums = simd::Add(sums, simd::MulEven(left, right));
#if HWY_TARGET != HWY_SCALAR
      sums =
          simd::Add(sums, simd::MulEven(row_sums::shift_odd_lanes(left), row_sums::shift_odd_lanes(right)));
#endif
    }
    return row_sums::sum_lanes(sums);
  }
}

/// Expands each row into a slot that is reused after its last reference, so the slots in use stay in the
/// cache.
HWY_FLATTEN std::uint64_t checksum_in_slots(StateId first_state, const PackedRows& packed) {
  const std::size_t row_count = packed.get_row_count();
  const std::size_t stride = hwy::RoundUpTo(packed.symbol_count, kRowPadding);
  const auto memory = hwy::AllocateAligned<StateId>((1 + row_count) * stride);
  if (!memory) throw std::bad_alloc();
  StateId* coefficients = memory.get();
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(expand_ids);
HWY_EXPORT(expand_indexes);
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

namespace {

template <typename Value>
Value* allocate_table(const PackedRows& rows, Buffer<Value>& table) {
  const std::size_t word_count = rows.get_row_count() * (1 + rows.symbol_count);
  table.clear();
  table.reserve(word_count + kRowPadding);
  table.resize(word_count);
  return table.data();
}

}  // namespace

void expand_table(const PackedRows& rows, std::span<const StateId> patch_values, Buffer<StateId>& table) {
  HWY_DYNAMIC_DISPATCH(expand_ids)(rows, patch_values.data(), allocate_table(rows, table));
}

void expand_patch_indexes(const PackedRows& rows, Buffer<std::uint32_t>& table) {
  Buffer<std::uint32_t> indexes(rows.patch_targets.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  HWY_DYNAMIC_DISPATCH(expand_indexes)(rows, indexes.data(), allocate_table(rows, table));
}

std::uint64_t checksum_packed_rows(StateId first_state, const PackedRows& packed) {
  return HWY_DYNAMIC_DISPATCH(checksum_in_slots)(first_state, packed);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
