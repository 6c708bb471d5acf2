#include "refine/index/edge_runs.h"

#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "refine/index/edge_runs.cpp"
#include <hwy/foreach_target.h>

#include "rows/row_ops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// Whether most of a sample of `symbols` are alone in their group. Then grouping costs more than it saves.
template <typename FindGroup>
HWY_INLINE bool has_mostly_single_symbols(SymbolMask symbols, FindGroup find_group) {
  constexpr int kMinSymbolCount = 40;
  constexpr int kSampleSize = 8;
  constexpr int kMinSingleCount = 4;
  if (std::popcount(symbols) < kMinSymbolCount) return false;
  int single_count = 0;
  for (int first = 0; first < kMinSymbolCount; first += kMinSymbolCount / kSampleSize) {
    const int group_size = std::popcount(symbols & find_group(first + std::countr_zero(symbols >> first)));
    if (group_size > int{kSymbolsPerMask} / 2) return false;
    single_count += static_cast<int>(group_size == 1);
  }
  return single_count >= kMinSingleCount;
}

/// Partitions `symbols`, and calls `visit(symbol, group)` with each group and its lowest symbol.
/// `find_group(symbol)` returns the symbols that may share a group with `symbol`. In a row that looks random,
/// each symbol is a group by itself.
template <typename FindGroup, typename Visit>
HWY_INLINE void for_each_group(SymbolMask symbols, FindGroup find_group, Visit visit) {
  if (has_mostly_single_symbols(symbols, find_group)) {
    for (; symbols != 0; symbols &= symbols - 1) visit(std::countr_zero(symbols), symbols & -symbols);
  }
  while (symbols != 0) {
    const int symbol = std::countr_zero(symbols);
    const SymbolMask group = symbols & find_group(symbol);
    visit(symbol, group);
    symbols ^= group;
  }
}

/// Appends the runs of the `width` symbols from `first_symbol`. Each symbol has one open run at a time.
HWY_INLINE void append_runs(const DenseRows& rows, std::span<const std::uint16_t> row_order,
                            std::uint16_t first_symbol, std::uint32_t width, RunVisitor visit) {
  constexpr std::size_t kRowPrefetchDistance = 4;
  const auto get_targets = [&](std::size_t position) {
    return &rows.get_row(row_order[std::min(position, row_order.size() - 1)])[first_symbol];
  };
  constexpr std::size_t kBatchSize = 192;
  std::array<EdgeRun, kBatchSize + kSymbolsPerMask> runs;
  EdgeRun* run = runs.data();
  alignas(64) std::array<StateId, kSymbolsPerMask> first_positions{};
  for (std::size_t end_position = 1; end_position <= row_order.size(); ++end_position) {
    const StateId* later_targets = get_targets(end_position + kRowPrefetchDistance);
    for (std::uint32_t symbol = 0; symbol < width; symbol += 16) __builtin_prefetch(later_targets + symbol);
    const StateId* targets = get_targets(end_position - 1);
    const SymbolMask closed = end_position == row_order.size()
                                  ? get_full_mask(width)
                                  : find_differences(targets, get_targets(end_position), width);
    const auto find_group = [&](int symbol) HWY_ATTR {
      const SymbolMask symbols = closed & find_value(targets, width, targets[symbol]);
      // If this branch is predicted, the next group does not wait for the comparisons of this one.
      if ((symbols & (symbols - 1)) == 0) return SymbolMask{1} << symbol;
      return symbols & find_value(first_positions.data(), kSymbolsPerMask, first_positions[symbol]);
    };
    for_each_group(closed, find_group, [&](int symbol, SymbolMask group) {
      *run++ = {group, targets[symbol], first_symbol, static_cast<std::uint16_t>(first_positions[symbol]),
                static_cast<std::uint16_t>(end_position)};
    });
    if (run >= runs.data() + kBatchSize) visit({runs.data(), std::exchange(run, runs.data())});
    fill_values(first_positions.data(), kSymbolsPerMask, closed, end_position);
  }
  visit({runs.data(), run});
}

HWY_FLATTEN void append_all_runs(const DenseRows& rows, std::span<const std::uint16_t> row_order,
                                 RunVisitor visit) {
  for (std::uint32_t first = 0; first < rows.symbol_count; first += kSymbolsPerMask) {
    if (rows.symbol_count - first >= kSymbolsPerMask) {  // A constant width unrolls the vector loops.
      append_runs(rows, row_order, first, kSymbolsPerMask, visit);
    } else {
      append_runs(rows, row_order, first, rows.symbol_count - first, visit);
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(append_all_runs);

void append_row_order(InputRows& input, const Chunk& chunk, Buffer<std::uint16_t>& row_order) {
  input.for_each_piece_head(chunk, [&](StateId first_state, const PackedRows& packed) {
    for (const std::uint16_t row : list_rows_in_preorder(packed.references))
      row_order.push_back(first_state - chunk.first_state + row);
  });
}

void find_edge_runs(const DenseRows& rows, std::span<const std::uint16_t> row_order, RunVisitor visit) {
  HWY_DYNAMIC_DISPATCH(append_all_runs)(rows, row_order.first(rows.get_row_count()), visit);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
