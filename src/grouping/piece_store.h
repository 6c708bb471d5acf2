#pragma once

#include "grouping/context.h"
#include "shardfile/shard_piece.h"

namespace dfamin::grouping {

/// A piece of records in the job's storage.
struct RemotePiece {
  ShardPieceHeader header;
  SegmentRange range;
};

/// An encoded piece of records, in memory or in a scratch file.
struct StoredPiece {
  /// Throws ScratchError.
  SharedBytes read_bytes() const { return spilled ? share_bytes(spilled->read_bytes()) : encoded; }

  ShardPieceHeader header;
  SharedBytes encoded;
  std::optional<ScratchRecord> spilled;
};

/// Keeps pieces in a share of the rank's memory, and the rest in a scratch file.
class PieceStore {
 public:
  explicit PieceStore(const RankMemory& memory)
      : free_bytes_(memory.budget_bytes / kBudgetDivisor), writer_(memory.scratch_space, "records") {}

  void add_piece(ByteSpan encoded) {
    StoredPiece piece{read_piece_header(encoded)};
    if (encoded.size() > free_bytes_) piece.spilled = writer_.append_record(encoded);
    if (!piece.spilled) {
      piece.encoded = share_bytes(Bytes(encoded));
      free_bytes_ -= std::min(free_bytes_, encoded.size());
    }
    pieces_.push_back(std::move(piece));
  }

  std::vector<StoredPiece> take_pieces() { return std::move(pieces_); }

 private:
  static constexpr std::uint64_t kBudgetDivisor = 4;

  std::uint64_t free_bytes_;
  ScratchWriter writer_;
  std::vector<StoredPiece> pieces_;
};

}  // namespace dfamin::grouping
