// The splitters of the shuffle.
#pragma once

#include "renumber/context.h"
#include "renumber/piece_queue.h"
#include "rows/row_order.h"
#include "shard/piece_range.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// One pseudo-random position from each stratum of consecutive ones. It affects only the balance of the
/// ranks.
class SplitterSample {
 public:
  SplitterSample(const Context& context, const PieceRange& input);

  /// Equal on all ranks.
  std::size_t get_rank_bucket_count() const { return rank_bucket_count_; }

  /// A rank either passes all pieces of `input` to add_piece, or calls read_pieces.
  void add_piece(const Piece& piece, const RowSet& set) { add_rows(piece, set, spacing_); }
  /// Unless `is_permuted`, it takes more rows from each of fewer pieces.
  void read_pieces(bool is_permuted);

  /// Collective.
  Splitters choose_splitters(const RowOrder& order) &&;

 private:
  void add_rows(const Piece& piece, const RowSet& set, std::uint64_t spacing);

  const Context& context_;
  const PieceRange& input_;
  std::size_t rank_bucket_count_;
  std::uint64_t thinning_factor_;
  std::uint64_t spacing_;
  QueueSpace space_;
  QueueBuilder rows_{space_};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
