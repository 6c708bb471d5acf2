// Similar rows have long common prefixes, which a comparison sort would scan again and again. This multikey
// quicksort compares each row of a group with a pivot once, and sorts the *offset-value codes* of their first
// differences (Conner, 1977). Rows with equal codes form a group with a longer common prefix. The pivot is
// the majority of several rows: a rare target in it would leave most of the group undivided.
#include "rows/row_order.h"

#include <fmt/core.h>

#include <numeric>

#include "base/sort.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/row_order.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

constexpr unsigned kStateBits = std::numeric_limits<StateId>::digits;
/// The rows of so small a group are mostly in the cache from the enclosing one.
constexpr std::size_t kMaxCachedRowCount = 4;
constexpr std::size_t kTargetsPerLine = 64 / sizeof(StateId);

/// Returns the least of the `positions` of the symbols on which the rows differ, or their count if there is
/// none. The compiler vectorizes it.
template <std::size_t kExtent>
HWY_INLINE std::uint32_t find_first_position(const StateId* left, const StateId* right,
                                             std::span<const std::uint32_t, kExtent> positions) {
  std::uint32_t first = narrow_cast(positions.size());
  for (std::size_t symbol = 0; symbol < positions.size(); ++symbol)
    first = std::min(first, positions[symbol] | -static_cast<std::uint32_t>(left[symbol] == right[symbol]));
  return first;
}

HWY_INLINE std::uint32_t find_first_difference(const RowOrder& order, const StateId* left,
                                               const StateId* right) {
  const std::span<const std::uint32_t> positions = order.get_positions();
  return positions.size() == kSymbolsPerMask
             ? find_first_position(left, right, positions.first<kSymbolsPerMask>())
             : find_first_position(left, right, positions);
}

HWY_INLINE bool is_row_less(const RowOrder& order, const RowSet& left, std::size_t left_row,
                            const RowSet& right, std::size_t right_row) {
  const StateId* left_targets = left.rows.get_row(left_row).data();
  const StateId* right_targets = right.rows.get_row(right_row).data();
  const std::uint32_t position = find_first_difference(order, left_targets, right_targets);
  if (position == order.get_symbols().size()) return left.states[left_row] < right.states[right_row];
  const std::uint32_t symbol = order.get_symbols()[position];
  return left_targets[symbol] < right_targets[symbol];
}

/// Gives each entry of `group` the code of its row. Its low `index_bits` are an offset into `indexes`.
HWY_FLATTEN void compute_codes(const RowOrder& order, const RowSet& set, const std::uint32_t* indexes,
                               const StateId* pivot, unsigned index_bits, std::span<DoubleId> group) {
  constexpr std::size_t kBatchSize = 32;
  const std::span<const std::uint32_t> symbols = order.get_symbols();
  const DoubleId index_mask = (DoubleId{1} << index_bits) - 1;
  const auto get_row = [=](DoubleId entry) { return indexes[static_cast<std::size_t>(entry & index_mask)]; };
  // The first loop overlaps the page walks of a batch, and the second its other cache misses.
  const auto prefetch_batch = [&](std::size_t first) __attribute__((always_inline)) {
    const std::size_t end = std::min(first + kBatchSize, group.size());
    for (std::size_t index = first; index < end; ++index)
      __builtin_prefetch(set.rows.get_row(get_row(group[index])).data(), /*rw=*/0, /*locality=*/1);
    for (std::size_t index = first; index < end; ++index) {
      const std::span<const StateId> targets = set.rows.get_row(get_row(group[index]));
      for (std::size_t symbol = kTargetsPerLine; symbol <= kSymbolsPerMask; symbol += kTargetsPerLine)
        __builtin_prefetch(&targets[std::min(symbol, targets.size() - 1)], /*rw=*/0, /*locality=*/1);
    }
  };
  if (group.size() > kMaxCachedRowCount) prefetch_batch(0);
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (index % kBatchSize == 0) prefetch_batch(index + kBatchSize);
    const std::uint32_t row = get_row(group[index]);
    const StateId* targets = set.rows.get_row(row).data();
    const std::uint32_t position = find_first_difference(order, targets, pivot);
    DoubleId code = DoubleId{position} << kStateBits;
    if (position == symbols.size()) {
      code |= set.states[row];
    } else {
      const std::uint32_t symbol = symbols[position];
      const std::size_t offset =
          select_value<std::size_t>(targets[symbol] < pivot[symbol], position, 2 * symbols.size() - position);
      code = DoubleId{offset} << kStateBits | targets[symbol];
    }
    group[index] = code << index_bits | (group[index] & index_mask);
  }
}

HWY_FLATTEN void search_buckets(const Splitters& splitters, const RowSet& set, std::uint32_t first_row,
                                std::vector<RowIndexes>& buckets) {
  const std::uint32_t bound_count = narrow_cast(splitters.bounds.get_row_count());
  for (std::uint32_t row = first_row, bucket = 0; row < set.get_row_count(); ++row) {
    const auto is_below = [&](std::uint32_t bound) HWY_ATTR {
      return is_row_less(splitters.order, set, row, splitters.bounds, bound);
    };
    // Sorted rows mostly share the bucket of their predecessor.
    std::uint32_t count = 0;  // Of the bounds from `bucket` on that may be below the row.
    if (bucket > 0 && is_below(bucket - 1)) {
      count = std::exchange(bucket, 0) - 1;
    } else if (bucket < bound_count && !is_below(bucket)) {
      count = bound_count - ++bucket;
    }
    for (; count > 0; count /= 2)
      bucket += select_value<std::uint32_t>(is_below(bucket + count / 2), 0, count - count / 2);
    buckets[bucket].push_back(row);
  }
}

/// Sets each target of `majority` to one that two of the `rows` share, or else to that of the last.
void find_majority(std::array<const StateId*, 3> rows, std::size_t symbol_count,
                   StateId* HWY_RESTRICT majority) {
  for (std::size_t symbol = 0; symbol < symbol_count; ++symbol) {
    const std::array targets{rows[0][symbol], rows[1][symbol], rows[2][symbol]};
    majority[symbol] = targets[0] == targets[1] ? targets[0] : targets[2];
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(is_row_less);
HWY_EXPORT(compute_codes);
HWY_EXPORT(search_buckets);
HWY_EXPORT(find_majority);

namespace {

constexpr unsigned kStateBits = HWY_NAMESPACE::kStateBits;

/// Builds a row in which each target is that of some row of a group, so that any group is divided by it.
class PivotBuilder {
 public:
  explicit PivotBuilder(std::size_t symbol_count)
      : symbol_count_(symbol_count), majorities_(kMaxSampleSize / 2 * symbol_count) {}

  /// `get_targets(index)` returns a row of the group. The result is valid until the next call.
  template <typename GetTargets>
  const StateId* build_pivot(std::size_t row_count, GetTargets get_targets) {
    std::size_t count = 1;
    while (count < kMaxSampleSize && 3 * count * count < row_count) count *= 3;
    std::array<const StateId*, kMaxSampleSize> rows;
    for (std::size_t index = 0, spacing = row_count / count; index < count; ++index)
      rows[index] = get_targets(index * spacing + spacing / 2);
    for (StateId* majority = majorities_.data(); count > 1; count /= 3) {
      for (std::size_t index = 0; index < count; index += 3) {
        HWY_DYNAMIC_DISPATCH(find_majority)
        ({rows[index], rows[index + 1], rows[index + 2]}, symbol_count_, majority);
        rows[index / 3] = std::exchange(majority, majority + symbol_count_);
      }
    }
    return rows[0];
  }

 private:
  static constexpr std::size_t kMaxSampleSize = 27;

  std::size_t symbol_count_;
  Buffer<StateId> majorities_;
};

}  // namespace

RowOrder::RowOrder(Buffer<std::uint32_t> symbols)
    : symbols_(std::move(symbols)), positions_(symbols_.size()) {
  for (std::uint32_t position = 0; position < symbols_.size(); ++position)
    positions_[symbols_[position]] = position;
}

Buffer<StateId> count_distinct_targets(const DenseRows& sample) {
  Buffer<StateId> target_counts;
  Buffer<std::uint64_t> targets(sample.get_row_count());
  for (std::uint32_t symbol = 0; symbol < sample.symbol_count; ++symbol) {
    for (std::size_t row = 0; row < targets.size(); ++row) targets[row] = sample.get_row(row)[symbol];
    sort_keys(targets);
    target_counts.push_back(std::unique(targets.begin(), targets.end()) - targets.begin());
  }
  return target_counts;
}

RowOrder RowOrder::fit_target_counts(std::span<const StateId> target_counts) {
  Buffer<std::uint32_t> symbols = list_indexes(target_counts.size());
  std::ranges::stable_sort(symbols, {}, [&](std::uint32_t symbol) { return target_counts[symbol]; });
  return RowOrder(std::move(symbols));
}

bool RowOrder::is_less(const RowSet& left, std::size_t left_row, const RowSet& right,
                       std::size_t right_row) const {
  return HWY_DYNAMIC_DISPATCH(is_row_less)(*this, left, left_row, right, right_row);
}

RowIndexes RowOrder::sort_rows(const RowSet& set, std::span<const std::uint32_t> indexes) const {
  // An entry is an offset of up to twice the symbol count, a value, and an offset into `indexes`.
  const unsigned index_bits = 8 * sizeof(DoubleId) - kStateBits - get_bit_width(2 * symbols_.size());
  const std::uint64_t index_mask = (std::uint64_t{1} << std::min(index_bits, 32U)) - 1;
  if (indexes.size() > index_mask) {
    throw std::length_error(
        fmt::format("cannot sort {} rows, expected at most {}", indexes.size(), index_mask));
  }
  const auto get_row = [&](DoubleId entry) { return indexes[static_cast<std::size_t>(entry & index_mask)]; };

  Buffer<DoubleId> entries(indexes.size());
  std::iota(entries.begin(), entries.end(), 0);
  std::vector<std::span<DoubleId>> groups;
  if (!entries.empty()) groups.emplace_back(entries);
  PivotBuilder pivot_builder(set.rows.symbol_count);
  while (!groups.empty()) {
    const std::span<DoubleId> group = groups.back();
    groups.pop_back();
    const StateId* pivot = pivot_builder.build_pivot(
        group.size(), [&](std::size_t index) { return set.rows.get_row(get_row(group[index])).data(); });
    HWY_DYNAMIC_DISPATCH(compute_codes)(*this, set, indexes.data(), pivot, index_bits, group);
    sort_keys(group);
    for (std::size_t first = 0, end = 0; first < group.size(); first = end) {
      const DoubleId code = group[first] >> index_bits;
      while (end < group.size() && group[end] >> index_bits == code) ++end;
      // Only a repeated state gives two copies of the pivot the same code.
      if (end - first > 1 && code >> kStateBits != symbols_.size())
        groups.push_back(group.subspan(first, end - first));
    }
  }
  RowIndexes sorted(indexes.size());
  std::ranges::transform(entries, sorted.begin(), get_row);
  return sorted;
}

Splitters Splitters::divide_sample(RowOrder order, const RowSet& sample, std::size_t bucket_count) {
  const RowIndexes sorted = order.sort_rows(sample);
  Splitters splitters{std::move(order), RowSet(sample.rows.symbol_count)};
  for (std::size_t bucket = 1; bucket < bucket_count; ++bucket)
    splitters.bounds.append_row(sample, sorted[bucket * sorted.size() / bucket_count]);
  return splitters;
}

std::vector<RowIndexes> Splitters::assign_buckets(const RowSet& set, std::uint32_t first_row) const {
  std::vector<RowIndexes> buckets(get_bucket_count());
  HWY_DYNAMIC_DISPATCH(search_buckets)(*this, set, first_row, buckets);
  return buckets;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
