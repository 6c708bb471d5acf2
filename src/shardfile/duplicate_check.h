#pragma once

#include "shardfile/shard_piece.h"

namespace dfamin {

/// The record checksum of a file excludes the duplicates that its pieces omit. This finds each of those in a
/// piece, so that the checksum cannot hide the loss of a record. It shares no code with PieceBuilder.
class DuplicateCheck {
 public:
  void add_duplicate(const TransitionRecord& record) { pending_.push_back(record); }

  /// Confirms the duplicates that `piece` has, up to the first that it lacks. Finds a record only in a run
  /// that ascends by symbol and target.
  void add_piece(const ShardPiece& piece);

  /// Returns the record checksum of the duplicates. Throws VerificationError unless all are confirmed.
  std::uint64_t get_checksum() const;

 private:
  Buffer<TransitionRecord> pending_;
  std::size_t confirmed_count_ = 0;  ///< Of `pending_`.
  std::uint64_t checksum_ = 0;
};

}  // namespace dfamin
