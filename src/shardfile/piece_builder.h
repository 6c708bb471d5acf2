#pragma once

#include <absl/functional/function_ref.h>

#include "base/bits.h"
#include "shardfile/duplicate_check.h"

namespace dfamin {

/// Groups records by source, and cuts them into pieces. It keeps its memory between calls.
class PieceBuilder {
 public:
  /// Passes the pieces of `records`, which are all matches or all transitions, to `consume`. Moves each exact
  /// duplicate to `duplicates`, in ascending order, before it passes the piece that has the original.
  void build_pieces(std::span<const TransitionRecord> records, DuplicateCheck& duplicates,
                    absl::FunctionRef<void(const ShardPiece&)> consume);

 private:
  void sort_group(DuplicateCheck& duplicates);
  /// Appends a prefix of `records`, which have one source, and returns its length.
  std::size_t append_run(std::span<const TransitionRecord> records);
  void clear_piece();

  Buffer<Uint128> runs_;  ///< The source, the offset and the length of each run of records with one source.
  Buffer<TransitionRecord> group_;
  ShardPiece piece_;
  Buffer<std::uint16_t> slots_;  ///< A hash table of the entries: the index plus 1, or 0.
};

}  // namespace dfamin
