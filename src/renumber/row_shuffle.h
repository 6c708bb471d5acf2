// The exchanges of a distributed sample sort of rows.
#pragma once

#include <map>

#include "renumber/row_sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// Moves rows into buckets. The rows stay encoded, and go to a scratch file beyond a quarter of the memory
/// budget.
class RowShuffle {
 public:
  /// `bucket_ranks` has the rank that holds each bucket.
  RowShuffle(const Shard& shard, Buffer<Rank> bucket_ranks);

  /// Queues the rows at `buckets[b]` for bucket b.
  void add_rows(const RowSet& set, std::span<const RowIndexes> buckets);

  /// Queues each row of `pieces` for its bucket.
  void add_pieces(std::span<const Piece> pieces, const Splitters& splitters);

  /// Collective. Delivers the queued rows. Returns whether any rank `has_more`.
  bool exchange_rows(bool has_more = false);

  /// Of all buckets of this rank.
  StateCount get_row_count() const { return row_count_; }

  /// Visits and frees this rank's non-empty buckets, in ascending order.
  void drain_buckets(absl::FunctionRef<void(const PieceQueue&)> visit);

 private:
  const Shard& shard_;
  Buffer<Rank> bucket_ranks_;
  std::vector<ByteWriter> messages_;  ///< By rank.
  QueueSpace space_{shard_, /*budget_divisor=*/4};
  std::map<std::uint32_t, PieceQueue> buckets_;
  StateCount row_count_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
