// The parts of a distributed sample sort of rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "automaton/row_order.h"
#include "shard/shard_io.h"

namespace dfamin::renumber {

/// Collective. Returns the splitters of the union of each rank's `sample`, which must not be empty. Without
/// an `order`, fits one to that union.
Splitters choose_splitters(const Shard& shard, const RowSet& sample, const std::optional<RowOrder>& order,
                           std::size_t bucket_count);

/// Moves rows into buckets, of which each rank holds a range. The rows stay encoded until their bucket is
/// sorted, and go to a scratch file beyond a quarter of the memory budget.
class RowShuffle {
 public:
  using BucketVisitor = absl::FunctionRef<void(const RowSet&, std::span<const std::uint32_t> sorted_indexes)>;

  explicit RowShuffle(const Shard& shard);

  /// Queues the rows at `buckets[b]` for bucket b. All calls pass the same number of buckets.
  void add_rows(const RowSet& set, std::span<const RowIndexes> buckets);
  /// Queues each row of `pieces` for its bucket.
  void add_pieces(std::span<const Piece> pieces, const Splitters& splitters);

  /// Collective. Delivers the queued rows.
  void exchange_rows();

  /// Of all buckets of this rank.
  StateId get_row_count() const { return row_count_; }

  /// Sorts, visits and frees this rank's non-empty buckets, in ascending order.
  void sort_buckets(const RowOrder& order, BucketVisitor visit);

 private:
  ByteWriter& get_message(std::uint64_t bucket, std::size_t bucket_count);

  const Shard& shard_;
  std::vector<ByteWriter> messages_;  ///< By rank.
  std::map<std::uint32_t, std::vector<LoadedPiece>> bucket_pieces_;
  std::uint64_t byte_count_ = 0;
  ScratchWriter scratch_writer_{shard_.memory.scratch_space, "buckets"};
  StateId row_count_ = 0;
};

}  // namespace dfamin::renumber
