#include "rows/packed_rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/unpack_rows.cpp"
#include <hwy/foreach_target.h>

#include "rows/unpack_row-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(apply_patches);

void unpack_rows(const PackedRows& packed, std::span<const StateId> patch_values, DenseRows& rows) {
  assert(patch_values.size() >= packed.patch_symbols.size());
  rows.targets.reserve(packed.get_row_count() * packed.symbol_count + kRowPadding);
  rows.resize_rows(packed.get_row_count(), packed.symbol_count);
  std::copy(packed.labels.begin(), packed.labels.end(), rows.labels.begin());
  HWY_DYNAMIC_DISPATCH(apply_patches)(packed, patch_values.data(), /*has_labels=*/false, rows.targets.data());
}

void unpack_table(const PackedRows& packed, Buffer<StateId>& table) {
  const std::size_t size = packed.get_row_count() * (1 + packed.symbol_count);
  table.reserve(size + kRowPadding);
  table.resize(size);
  HWY_DYNAMIC_DISPATCH(apply_patches)(packed, packed.patch_targets.data(), /*has_labels=*/true, table.data());
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
