// Sweeps over stored rows, in bounded memory.
#pragma once

#include <absl/functional/function_ref.h>

#include "verify/context.h"
#include "verify/kernels/mapped_rows.h"

namespace dfamin::verify {

struct RowPiece {
  /// Returns this piece's elements of an array that has one per patch of the batch.
  template <typename Values>
  auto select_patches(Values& values) const {
    return std::span(values).subspan(first_patch, rows.patch_targets.size());
  }

  /// Returns this piece's elements of an array that is indexed by LocalIndex.
  template <typename Values>
  auto select_rows(Values& values) const {
    return std::span(values).subspan(range.first_index, range.state_count);
  }

  Chunk range;
  const PackedRows& rows;
  std::size_t first_patch = 0;  ///< The index of its first patch in the batch.
};

/// Decoded pieces whose targets are looked up together.
struct RowBatch {
  std::span<const RowPiece> pieces;
  std::span<const StateId> patch_targets;  ///< Of all `pieces`.
};

/// A sweep advances through ascending ranges of states, which are the same on all ranks.
struct RowSweep {
  std::uint32_t number;  ///< Selects the saved position at which it starts.
  std::vector<LocalPiece> pieces;
  Shape shape;
  /// Its only collective operations may be those of DistributedArray on any states. Where those communicate,
  /// a batch is all of a rank's pieces in one range. Otherwise it is one piece, which stays in the cache.
  std::function<void(const RowBatch&)> check_batch;
  /// Collective, with the end of each range. That of the last is kNoState.
  std::function<void(StateId)> finish_range;
  /// The memory that a piece needs during its batch, apart from that of its patches.
  std::function<std::size_t(const RowPiece&)> get_extra_bytes = [](const RowPiece&) { return 0; };
};

/// Collective: one exchange before each range.
void sweep_rows(const Context& context, RowSweep sweep);

/// Reads and expands the output rows of each chunk in turn, and computes their digests.
class OutputReader {
 public:
  explicit OutputReader(const Context& context);

  /// Reads the rows of the remaining chunks that start below `end_state`, and calls `visit` with each piece.
  /// Returns the rows of the last such chunk.
  const OutputPiece& read_until(StateId end_state, absl::FunctionRef<void(const OutputPiece&)> visit);

  /// Reads the remaining rows, and returns the digests of all pieces.
  Buffer<VerifiedPiece> take_verified_pieces();

 private:
  const Context& context_;
  PieceReader reader_;
  std::size_t next_chunk_ = 0;
  OutputPiece piece_;
  Buffer<VerifiedPiece> verified_pieces_;
};

}  // namespace dfamin::verify
