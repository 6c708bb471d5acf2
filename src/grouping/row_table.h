#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "grouping/state_numbering.h"

namespace dfamin::grouping {

/// The transitions of a range of this rank's rows. A cell has the index of its target in get_targets.
class RowTable {
 public:
  /// The cell of a missing transition. The target of that index is a placeholder.
  static constexpr std::uint32_t kMissing = 0;

  RowTable(const Context& context, const StateNumbering& numbering)
      : context_(context), numbering_(numbering) {}

  /// Replaces the content by the transitions of `rows` in `pieces`. Throws TransitionError for a conflict,
  /// or for a missing transition that the shape forbids.
  void fill_rows(StateRange rows, std::span<const StoredPiece> pieces);

  bool has_missing_transition() const { return distinct_count_ < cells_.size(); }
  std::span<const UserId> get_targets() const { return targets_; }
  std::span<const std::uint32_t> get_cells() const { return cells_; }
  /// For each cell, its records after the first. Empty if no record is repeated.
  std::span<const std::uint32_t> get_repetition_counts() const { return repetition_counts_; }

 private:
  struct Entry {
    std::uint32_t symbol;
    std::uint32_t cell;  ///< kMissing until a record of the rows has used the entry.
  };

  void add_piece(const ShardPiece& piece);
  std::uint32_t find_or_add_target(UserId id);
  void repeat_transition(std::size_t cell_index, std::uint32_t cell);
  UserId get_source(std::size_t cell_index) const;

  const Context& context_;
  const StateNumbering& numbering_;
  StateRange rows_;
  Buffer<std::uint32_t> cells_;
  Buffer<std::uint32_t> repetition_counts_;
  std::size_t distinct_count_ = 0;
  Buffer<UserId> targets_;
  boost::unordered_flat_map<UserId, std::uint32_t> target_indexes_;
  // Of the current piece.
  Buffer<std::uint32_t> source_rows_;
  Buffer<Entry> entries_;
};

}  // namespace dfamin::grouping
