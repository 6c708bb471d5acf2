#pragma once

#include <array>

#include "base/hash.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Builds PackedRows::symbol_sets, in order of their first use. Private to this module.
class SymbolSetTable {
 public:
  /// Requires the symbol count of `rows`, and removes its sets.
  explicit SymbolSetTable(PackedRows& rows) : symbol_count_(rows.symbol_count), sets_(rows.symbol_sets) {
    sets_.clear();
  }

  /// Whether no patch symbol is left for another set.
  bool is_full() const { return symbol_count_ + sets_.size() > UINT16_MAX; }

  /// Returns the patch symbol of `symbols`. Requires that the table is not full.
  std::uint16_t add_set(SymbolSet symbols) {
    std::uint16_t& index =
        indexes_[hash_to_slot(symbols.mask + (symbols.mask >> 32) + symbols.first_symbol, kSlotBits)];
    if (index >= sets_.size() || sets_[index].mask != symbols.mask ||
        sets_[index].first_symbol != symbols.first_symbol) {
      index = sets_.size();
      sets_.push_back(symbols);
    }
    return symbol_count_ + index;
  }

 private:
  static constexpr unsigned kSlotBits = 13;

  std::uint32_t symbol_count_;
  Buffer<SymbolSet>& sets_;
  std::array<std::uint16_t, 1 << kSlotBits>
      indexes_{};  ///< A direct-mapped cache: a collision repeats a set.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
