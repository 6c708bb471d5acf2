#include "rows/packed_rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/unpack_rows.cpp"
#include <hwy/foreach_target.h>

#include "rows/unpack_row-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

constexpr std::size_t kPrefetchDistance = 8;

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
    const std::size_t later_reference = references[std::min(row + kPrefetchDistance, references.size() - 1)];
    prefetch_targets(targets + later_reference * stride, packed.symbol_count);
    unpacker.unpack_row(row, targets + references[row] * stride, targets + row * stride);
    if (has_labels) table[row * stride] = labels[row];
  }
}

/// Expands the rows in preorder. So a reference is in the current batch, or on a stack of the rows that a
/// later batch refers to.
HWY_FLATTEN void visit_batches(const PackedRows& packed, std::span<const StateId> states,
                               BatchVisitor visit) {
  constexpr std::size_t kBatchTargetCount = 4096;
  const RowUnpacker unpacker(packed, packed.patch_targets.data());
  const std::size_t stride = 1 + packed.symbol_count;
  const std::size_t batch_size = kBatchTargetCount / stride + 1;
  const std::size_t first_stack_row =
      batch_size + kRowPadding / stride + 1;  // unpack_row overwrites the gap.
  const std::span<const std::uint16_t> references = packed.references;
  const Buffer<std::uint16_t> order = list_rows_in_preorder(references);
  Buffer<std::uint16_t> last_uses(order.size());  // By row: the position of the last row that needs it.
  for (std::size_t position = 0; position < order.size(); ++position)
    last_uses[order[position]] = last_uses[references[order[position]]] = position;
  Buffer<StateId> table(batch_size * stride + kRowPadding);  // The batch, and then the stack.
  Buffer<std::uint16_t> table_rows(order.size());            // By row.
  Buffer<std::uint16_t> stacked_rows;
  Buffer<StateId> batch_states(batch_size);
  for (std::size_t first = 0; first < order.size(); first += batch_size) {
    const auto batch = std::span(order).subspan(first, std::min(batch_size, order.size() - first));
    for (std::size_t index = 0; index < batch.size(); ++index) {
      unpacker.prefetch_patches(order[std::min(first + index + kPrefetchDistance, order.size() - 1)]);
      const std::size_t row = batch[index];
      table_rows[row] = index;
      batch_states[index] = states[row];
      table[index * stride] = packed.labels[row];
      unpacker.unpack_row(row, &table[table_rows[references[row]] * stride + 1], &table[index * stride + 1]);
    }
    visit(std::span(batch_states).first(batch.size()), std::span(table).first(batch.size() * stride));
    const std::size_t end = first + batch.size();
    while (!stacked_rows.empty() && last_uses[stacked_rows.back()] < end)
      stacked_rows.resize(stacked_rows.size() - 1);
    for (const std::uint16_t row : batch) {
      if (last_uses[row] < end) continue;
      const std::size_t table_row = first_stack_row + stacked_rows.size();
      table.resize((table_row + 1) * stride + kRowPadding);
      copy_values(&table[table_rows[row] * stride], stride, &table[table_row * stride]);
      table_rows[row] = table_row;
      stacked_rows.push_back(row);
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(apply_patches);
HWY_EXPORT(visit_batches);

void unpack_rows(const PackedRows& packed, std::span<const StateId> patch_values, DenseRows& rows) {
  rows.resize_rows(0, packed.symbol_count);
  append_unpacked_rows(packed, patch_values, rows);
}

void append_unpacked_rows(const PackedRows& packed, std::span<const StateId> patch_values, DenseRows& rows) {
  assert(patch_values.size() >= packed.patch_symbols.size());
  const std::size_t first_target = rows.targets.size();
  rows.targets.resize(first_target + packed.get_row_count() * packed.symbol_count + kRowPadding);
  HWY_DYNAMIC_DISPATCH(apply_patches)
  (packed, patch_values.data(), /*has_labels=*/false, &rows.targets[first_target]);
  rows.labels.append(packed.labels);
  rows.resize_rows(rows.labels.size(), packed.symbol_count);
}

void unpack_table(const PackedRows& packed, Buffer<StateId>& table) {
  const std::size_t size = packed.get_row_count() * (1 + packed.symbol_count);
  table.reserve(size + kRowPadding);
  table.resize(size);
  HWY_DYNAMIC_DISPATCH(apply_patches)(packed, packed.patch_targets.data(), /*has_labels=*/true, table.data());
}

void unpack_batches(const PackedRows& packed, std::span<const StateId> states, BatchVisitor visit) {
  HWY_DYNAMIC_DISPATCH(visit_batches)(packed, states, visit);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
