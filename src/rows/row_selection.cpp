#include "rows/row_selection.h"

#include "rows/symbol_set_table.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint16_t kNotSelected = UINT16_MAX;
/// A search costs as much as storing and sending one more patch for this many rows (journal/row-pipeline.md).
constexpr std::size_t kRowsPerExtraPatch = 2;

class RowComposer {
 public:
  RowComposer(const PackedRows& source, std::span<const RowOffset> selected, PackedRows& packed)
      : source_(source),
        selected_(selected),
        packed_(packed),
        new_rows_(source.get_row_count(), kNotSelected),
        sets_(packed) {
    list_symbol_sets(source, source_sets_);
    for (std::size_t row = 0; row < selected.size(); ++row) new_rows_[selected[row]] = row;
    packed.labels.resize(selected.size());
    packed.references.resize(selected.size());
    packed.patch_offsets.assign(selected.size() + 1, 0);
  }

  bool compose_all_rows() {
    // Each step to a reference that is not selected, and each of its patches, uses the budget.
    std::size_t budget = selected_.size() / kRowsPerExtraPatch;
    std::size_t max_patch_count = budget + source_.symbol_count;
    for (const RowOffset row : selected_) max_patch_count += get_patch_count(row);
    packed_.patch_targets.resize(max_patch_count);
    packed_.patch_symbols.resize(max_patch_count);
    for (std::size_t row = 0; row < selected_.size(); ++row) {
      const std::size_t source_row = selected_[row];
      std::size_t ancestor = source_row;
      while (source_.references[ancestor] != ancestor &&
             new_rows_[source_.references[ancestor]] == kNotSelected) {
        ancestor = source_.references[ancestor];
        const std::size_t cost = std::max<std::size_t>(get_patch_count(ancestor), 1);
        if (cost > budget) return false;
        budget -= cost;
      }
      packed_.labels[row] = source_.labels[source_row];
      packed_.references[row] =
          source_.references[ancestor] == ancestor ? row : new_rows_[source_.references[ancestor]];
      if (!(ancestor == source_row ? copy_patches(source_row) : merge_patches(source_row, ancestor)))
        return false;
      packed_.patch_offsets[row + 1] = patch_count_;
      if (ancestor != source_row && packed_.is_literal(row)) sort_literal_row(row);
    }
    packed_.patch_targets.resize(patch_count_);
    packed_.patch_symbols.resize(patch_count_);
    return true;
  }

 private:
  std::size_t get_patch_count(std::size_t row) const {
    return source_.patch_offsets[row + 1] - source_.patch_offsets[row];
  }

  /// The functions that add patches return false if there are too many symbol sets.
  bool add_patch(SymbolSet symbols, StateId target) {
    const bool is_single = std::has_single_bit(symbols.mask);
    if (!is_single && sets_.is_full()) return false;
    packed_.patch_symbols[patch_count_] =
        is_single ? symbols.first_symbol + std::countr_zero(symbols.mask) : sets_.add_set(symbols);
    packed_.patch_targets[patch_count_++] = target;
    return true;
  }

  bool copy_patches(std::size_t row) {
    if (source_.is_literal(row)) {
      const std::size_t first_patch = source_.patch_offsets[row];
      std::copy_n(&source_.patch_targets[first_patch], source_.symbol_count,
                  &packed_.patch_targets[patch_count_]);
      std::copy_n(&source_.patch_symbols[first_patch], source_.symbol_count,
                  &packed_.patch_symbols[patch_count_]);
      patch_count_ += source_.symbol_count;
      return true;
    }
    for (std::size_t patch = source_.patch_offsets[row]; patch < source_.patch_offsets[row + 1]; ++patch) {
      const std::uint16_t symbol = source_.patch_symbols[patch];
      if (symbol >= source_.symbol_count) [[unlikely]] {
        if (!add_patch(source_sets_[symbol], source_.patch_targets[patch])) return false;
        continue;
      }
      packed_.patch_symbols[patch_count_] = symbol;
      packed_.patch_targets[patch_count_++] = source_.patch_targets[patch];
    }
    return true;
  }

  /// Adds the patches of the rows from `row` up to `ancestor`, less the symbols that an earlier one has.
  bool merge_patches(std::size_t row, std::size_t ancestor) {
    std::fill_n(patched_.begin(), (source_.symbol_count + kSymbolsPerMask - 1) / kSymbolsPerMask, 0);
    for (;; row = source_.references[row]) {
      for (std::size_t patch = source_.patch_offsets[row]; patch < source_.patch_offsets[row + 1]; ++patch) {
        const auto [mask, first_symbol] = source_sets_[source_.patch_symbols[patch]];
        SymbolMask& patched = patched_[first_symbol / kSymbolsPerMask];
        if ((mask & ~patched) != 0 &&
            !add_patch({mask & ~patched, first_symbol}, source_.patch_targets[patch]))
          return false;
        patched |= mask;
      }
      if (row == ancestor) return true;
    }
  }

  /// Brings the patches of a literal `row` into symbol order.
  void sort_literal_row(std::size_t row) {
    StateId* targets = &packed_.patch_targets[packed_.patch_offsets[row]];
    std::uint16_t* symbols = &packed_.patch_symbols[packed_.patch_offsets[row]];
    for (std::size_t patch = 0; patch < source_.symbol_count; ++patch) {
      while (symbols[patch] != patch) {
        std::swap(targets[patch], targets[symbols[patch]]);
        std::swap(symbols[patch], symbols[symbols[patch]]);
      }
    }
    packed_.references[row] = row;
  }

  const PackedRows& source_;
  std::span<const RowOffset> selected_;
  PackedRows& packed_;
  Buffer<std::uint16_t> new_rows_;  ///< By source row.
  Buffer<SymbolSet> source_sets_;   ///< By patch symbol.
  std::uint32_t patch_count_ = 0;
  std::array<SymbolMask, kMaxSymbolCount / kSymbolsPerMask> patched_;
  SymbolSetTable sets_;
};

}  // namespace

bool compose_rows(const PackedRows& source, std::span<const RowOffset> selected, PackedRows& packed) {
  packed.symbol_count = source.symbol_count;
  if (selected.size() < source.get_row_count())
    return RowComposer(source, selected, packed).compose_all_rows();
  packed = source;
  return true;
}

void select_rows(const PackedRows& source, std::span<const RowOffset> selected, PackedRows& packed) {
  if (compose_rows(source, selected, packed)) return;
  DenseRows rows;
  unpack_rows(source, rows);
  pack_rows(rows, selected, packed);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
