#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/hash.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Numbers the symbol sets of an edge index. The ID of a single symbol is that symbol.
class SymbolSetIds {
 public:
  static constexpr std::uint32_t kNoId = std::numeric_limits<std::uint32_t>::max();

  SymbolSetIds(std::uint32_t symbol_count, std::uint32_t max_id) : max_id_(max_id) {
    list_symbol_sets({.symbol_count = symbol_count}, sets_);
  }

  /// Returns kNoId for a new set if there are too many.
  std::uint32_t intern_set(SymbolMask mask, std::uint16_t first_symbol) {
    if ((mask & (mask - 1)) == 0) return first_symbol + std::countr_zero(mask);
    CacheSlot& slot = cache_[hash_to_slot(mask + first_symbol, kCacheBits)];
    if (slot.mask != mask || slot.first_symbol != first_symbol)
      slot = {mask, first_symbol, find_or_add_set(mask, first_symbol)};
    return slot.id;
  }

  /// Returns the sets by ID. No other call may follow.
  Buffer<SymbolSet> take_sets() { return std::move(sets_); }

 private:
  static constexpr unsigned kCacheBits = 9;
  /// So many sets are probably random, and a small one then costs more than an entry for each symbol.
  static constexpr std::uint32_t kMaxSmallSetId = (1U << 15) - 1;
  static constexpr int kMinLargeSetSize = 10;
  struct CacheSlot {
    SymbolMask mask;
    std::uint16_t first_symbol;
    std::uint32_t id;
  };

  [[gnu::noinline]] std::uint32_t find_or_add_set(SymbolMask mask, std::uint16_t first_symbol) {
    if (const auto found = ids_.find({mask, first_symbol}); found != ids_.end()) return found->second;
    if (sets_.size() > (std::popcount(mask) < kMinLargeSetSize ? kMaxSmallSetId : max_id_)) return kNoId;
    sets_.push_back({mask, first_symbol});
    return ids_[{mask, first_symbol}] = narrow_cast(sets_.size() - 1);
  }

  Buffer<SymbolSet> sets_;
  std::uint32_t max_id_;
  boost::unordered_flat_map<std::pair<SymbolMask, std::uint16_t>, std::uint32_t> ids_;
  std::array<CacheSlot, 1U << kCacheBits> cache_{};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
