#pragma once

#include <absl/functional/function_ref.h>

#include "base/bits.h"
#include "shardfile/shard_piece.h"

namespace dfamin {

/// Groups records by source, and cuts them into pieces. It keeps its memory between calls.
class PieceBuilder {
 public:
  /// Passes the pieces of `records`, which are all matches or all transitions, to `consume`. Drops exact
  /// duplicates, and returns their record checksum.
  std::uint64_t build_pieces(std::span<const TransitionRecord> records,
                             absl::FunctionRef<void(const ShardPiece&)> consume);

 private:
  /// Sorts `group_`, and returns the checksum of the duplicates that it removes.
  std::uint64_t sort_group();
  /// Appends a prefix of `records`, which have one source, and returns its length.
  std::size_t append_run(std::span<const TransitionRecord> records);
  void clear_piece();

  Buffer<Uint128> runs_;  ///< The source, the offset and the length of each run of records with one source.
  Buffer<TransitionRecord> group_;
  ShardPiece piece_;
  Buffer<std::uint16_t> slots_;  ///< A hash table of the entries: the index plus 1, or 0.
};

}  // namespace dfamin
