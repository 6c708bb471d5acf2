// Encoded rows that wait for a later step, in memory or in a scratch file.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "rows/row_set.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// The memory and the scratch file that some queues share. Outlives them.
struct QueueSpace {
  /// Has the memory budget of `shard`, divided by `budget_divisor`.
  QueueSpace(const Shard& shard, std::uint64_t budget_divisor)
      : shape(shard.shape),
        max_memory_bytes(shard.memory.budget_bytes / budget_divisor),
        writer(shard.memory.scratch_space, "buckets") {}

  Shape shape;
  std::uint64_t max_memory_bytes;
  std::uint64_t memory_bytes = 0;
  ScratchWriter writer;
};

/// A sequence of pieces. Small ones share a block, so a piece has no memory of its own. Reading throws
/// ScratchError.
class PieceQueue {
 public:
  using RowVisitor = absl::FunctionRef<void(const RowSet&)>;

  explicit PieceQueue(QueueSpace& space) : space_(&space) {}

  std::size_t get_row_count() const { return row_count_; }

  void append_piece(std::size_t row_count, ByteSpan encoded);

  /// Removes the first piece. Requires that there is one.
  Piece take_piece();

  /// Calls `visit` with consecutive sets of all rows. Each has at most `max_row_count` rows, or one piece.
  void visit_rows(std::size_t max_row_count, RowVisitor visit) const;

 private:
  struct Block {
    Bytes bytes;  ///< Empty if `spilled`.
    std::optional<ScratchRecord> spilled;
  };

  QueueSpace* space_;
  // The pieces are in these three, in this order.
  Bytes first_block_;
  std::list<Block> full_blocks_;
  Bytes last_block_;
  std::size_t taken_bytes_ = 0;  ///< Of `first_block_`.
  std::size_t row_count_ = 0;
};

/// Collects single rows in a queue of small permuted pieces.
class QueueBuilder {
 public:
  explicit QueueBuilder(QueueSpace& space)
      : queue_(space), codec_(space.shape, /*compress=*/false), rows_(space.shape.symbol_count) {}

  void append_row(const RowSet& source, std::size_t row);

  PieceQueue take_queue() &&;

 private:
  void flush_rows();

  PieceQueue queue_;
  RowSetCodec codec_;
  RowSet rows_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
