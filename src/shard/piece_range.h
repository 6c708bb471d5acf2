#pragma once

#include <absl/functional/function_ref.h>

#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Divides the positions of a dataset into one range for each rank, in proportion to their shares.
class PositionRanges {
 public:
  PositionRanges(const Shard& shard, StateNumber position_count);

  /// The last rank gets a `position` beyond the last.
  Rank find_owner(StateNumber position) const;
  StateRange get_range(Rank rank) const { return {bounds_[rank], bounds_[rank + 1] - bounds_[rank]}; }

 private:
  std::vector<StateNumber> bounds_{0};
};

/// The ascending pieces of a dataset that PositionRanges assigns to this rank.
struct RangePieces {
  StateNumber position_count;
  std::span<const PieceLocation> pieces;
};

/// Collective. Throws CorruptDataError on some rank unless the pieces of each of `datasets` cover each of its
/// positions once.
void require_position_coverage(const Shard& shard, std::span<const RangePieces> datasets);

/// One rank's share of a stored automaton, whose pieces may be permuted (rows/row_set.h). Unlike the
/// chunks of a Shard, it is a single range of positions, whose rows have more targets in common.
class PieceRange {
 public:
  using PieceFilter = std::function<bool(const PieceLocation&)>;
  using BatchVisitor = absl::FunctionRef<void(std::span<const Piece>)>;

  /// Collective. A batch has about `batch_row_count` rows at most. Throws CorruptDataError on some rank
  /// unless the pieces cover each position once.
  PieceRange(const Shard& shard, const StoredAutomaton& automaton, std::size_t batch_row_count);

  const Shape& get_shape() const { return shape_; }
  /// Equal on all ranks.
  std::size_t get_batch_count() const { return batch_ends_.size(); }

  /// Calls `visit` once per batch, even for an empty one, and reads the next batch meanwhile. Reports the
  /// step `step_name`. If there is a `filter`, reads only the pieces that it accepts. Ranks start at
  /// different batches: those of sorted rows would otherwise all go to the same few ranks at once.
  void visit_batches(std::string_view step_name, BatchVisitor visit,
                     const PieceFilter& filter = nullptr) const;

 private:
  std::vector<Piece> read_batch(std::size_t batch, const PieceFilter& filter) const;

  const Shard& shard_;
  Shape shape_;
  std::vector<PieceLocation> locations_;  ///< Ascending.
  std::vector<std::size_t> batch_ends_;   ///< Offsets into `locations_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
