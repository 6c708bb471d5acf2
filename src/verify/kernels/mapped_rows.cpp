#include "verify/kernels/mapped_rows.h"

#include <numeric>

#include "verify/kernels/expanded_rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/mapped_rows.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/row_expander-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

/// Writes the rows `selected` to `table`. Takes the output row in place of a reference that is not
/// selected.
HWY_FLATTEN void expand_selected_rows(const MappedPiece& input, const OutputPiece& output,
                                      std::span<const std::uint32_t> selected, StateId* table) {
  const PackedRows& rows = input.rows;
  const RowExpander expander(rows, input.patch_targets.data());
  Buffer<const StateId*> expanded(rows.get_row_count(), nullptr);
  for (const std::uint32_t row : selected) {
    expanded[row] = table;
    const StateId* reference = expanded[rows.references[row]];
    if (reference == nullptr) reference = output.get_row(input.output_states[rows.references[row]]);
    table[0] = rows.labels[row];
    expander.expand_row(row, reference + 1, table + 1);
    table += 1 + rows.symbol_count;
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

HWY_EXPORT(expand_selected_rows);

/// Returns 0 if the sets are equal.
std::uint64_t compare_sets(SymbolSet left, SymbolSet right) {
  return (left.mask ^ right.mask) | (left.first_symbol ^ right.first_symbol);
}

/// Returns the end of the longest run of rows from `row` on that map to consecutive output rows, and agree
/// with those in label, reference and patch count.
std::size_t find_run_end(const MappedPiece& input, const OutputPiece& output, std::size_t row) {
  const PackedRows& left = input.rows;
  const PackedRows& right = *output.packed;
  std::size_t output_row = input.output_states[row] - output.range.first_state;
  while (row < left.get_row_count() && output_row < right.get_row_count() &&
         input.output_states[row] == output.range.first_state + output_row &&
         left.labels[row] == right.labels[output_row] &&
         input.output_states[left.references[row]] ==
             output.range.first_state + right.references[output_row] &&
         left.patch_offsets[row + 1] - left.patch_offsets[row] ==
             right.patch_offsets[output_row + 1] - right.patch_offsets[output_row]) {
    ++row;
    ++output_row;
  }
  return row;
}

}  // namespace

/// Requires that the rows are a run of find_run_end.
bool MappedRows::have_equal_patches(const MappedPiece& input, const OutputPiece& output,
                                    std::size_t first_row, std::size_t end_row) const {
  const std::size_t first_patch = input.rows.patch_offsets[first_row];
  const std::size_t count = input.rows.patch_offsets[end_row] - first_patch;
  const std::size_t first_output_patch =
      output.packed->patch_offsets[input.output_states[first_row] - output.range.first_state];
  const StateId* targets = input.patch_targets.data() + first_patch;
  if (!std::equal(targets, targets + count, output.packed->patch_targets.data() + first_output_patch))
    return false;
  // Literal rows have their patches in symbol order.
  if (count == (end_row - first_row) * input.rows.symbol_count) return true;

  const std::uint16_t* symbols = input.rows.patch_symbols.data() + first_patch;
  const std::uint16_t* output_symbols = output.packed->patch_symbols.data() + first_output_patch;
  // This loop is vectorized, and decides unless the pieces have different indexes for a symbol set.
  const std::uint16_t last_common_symbol = last_common_symbol_;
  std::uint16_t index_mismatch = 0;
  for (std::size_t index = 0; index < count; ++index)
    index_mismatch |=
        (symbols[index] ^ output_symbols[index]) | (symbols[index] > last_common_symbol ? 1 : 0);
  if (index_mismatch == 0) return true;

  std::uint64_t difference = 0;
  for (std::size_t index = 0; index < count; ++index)
    difference |= compare_sets(input_sets_[symbols[index]], output_sets_[output_symbols[index]]);
  return difference == 0;
}

void MappedRows::select_expanded_rows(const MappedPiece& input, const OutputPiece& output) {
  if (output.range.state_count == 0) {
    expanded_rows_.resize(input.rows.get_row_count());
    return std::iota(expanded_rows_.begin(), expanded_rows_.end(), 0);
  }
  decode_patch_symbols(input.rows, input_sets_);
  decode_patch_symbols(*output.packed, output_sets_);
  const auto are_equal = [](SymbolSet left, SymbolSet right) { return compare_sets(left, right) == 0; };
  last_common_symbol_ =
      std::ranges::mismatch(input_sets_, output_sets_, are_equal).in1 - input_sets_.begin() - 1;
  expanded_rows_.clear();
  for (std::size_t row = 0; row < input.rows.get_row_count();) {
    const std::size_t end_row = find_run_end(input, output, row);
    if (end_row > row && have_equal_patches(input, output, row, end_row)) {
      row = end_row;
      continue;
    }
    do {
      expanded_rows_.push_back(narrow_cast(row++));
    } while (row < end_row);
  }
}

std::span<const MemberRow> MappedRows::expand_rows(const MappedPiece& input, const OutputPiece& output) {
  select_expanded_rows(input, output);
  const std::size_t row_size = 1 + input.rows.symbol_count;
  table_.resize(expanded_rows_.size() * row_size + kRowPadding);
  HWY_DYNAMIC_DISPATCH(expand_selected_rows)(input, output, expanded_rows_, table_.data());
  members_.clear();
  for (std::size_t index = 0; index < expanded_rows_.size(); ++index) {
    const StateId output_state = input.output_states[expanded_rows_[index]];
    if (output_state != kNoState) members_.push_back({output_state, &table_[index * row_size]});
  }
  return members_;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
