// An order in which similar rows are adjacent, whatever the numbering of the states.
#pragma once

#include <vector>

#include "automaton/renumbering.h"
#include "rows/row_set.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Returns a count for each symbol.
Buffer<StateId> count_distinct_targets(const DenseRows& sample);

/// Orders rows lexicographically by their targets on a list of symbols, and then by their states.
class RowOrder {
 public:
  /// `symbols` is a permutation of all symbols, or empty to order by state alone.
  explicit RowOrder(Buffer<std::uint32_t> symbols = {});

  /// Symbols with fewer distinct targets in `sample` come first. Their targets depend on little more than the
  /// long-lived context of a state, such as its flags, so they group the rows that share most targets.
  /// The result does not depend on the order of the rows.
  static RowOrder fit_sample(const DenseRows& sample) {
    return fit_target_counts(count_distinct_targets(sample));
  }

  /// Like fit_sample, from the result of count_distinct_targets.
  static RowOrder fit_target_counts(std::span<const StateId> target_counts);

  const Buffer<std::uint32_t>& get_symbols() const { return symbols_; }
  /// The position of each symbol in get_symbols().
  const Buffer<std::uint32_t>& get_positions() const { return positions_; }

  bool is_less(const RowSet& left, std::size_t left_row, const RowSet& right, std::size_t right_row) const;

  /// Returns `indexes` in the order of their rows. Requires fewer than 2^30 transitions in those rows.
  RowIndexes sort_rows(const RowSet& set, std::span<const std::uint32_t> indexes) const;
  RowIndexes sort_rows(const RowSet& set) const { return sort_rows(set, list_indexes(set.get_row_count())); }

 private:
  Buffer<std::uint32_t> symbols_;
  Buffer<std::uint32_t> positions_;
};

/// Divides an order into consecutive ranges, its *buckets*.
struct Splitters {
  /// Gives each of `bucket_count` buckets about the same share of the non-empty `sample`.
  static Splitters divide_sample(RowOrder order, const RowSet& sample, std::size_t bucket_count);

  std::size_t get_bucket_count() const { return bounds.get_row_count() + 1; }

  /// Returns the ascending indexes of the rows of each bucket, from `first_row` on.
  std::vector<RowIndexes> assign_buckets(const RowSet& set, std::uint32_t first_row = 0) const;

  RowOrder order;
  RowSet bounds;  ///< The least row of each bucket but the first.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
