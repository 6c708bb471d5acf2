#pragma once

#include <future>

#include "automaton/packed_rows.h"
#include "shard/shard_io.h"

namespace dfamin::verify {

/// A piece of a dataset, on the rank that owns its states.
struct LocalPiece {
  Chunk get_range() const { return {location.first_state, location.row_count, first_index}; }

  PieceLocation location;
  LocalIndex first_index{};
  SharedBytes encoded;                        ///< Empty unless the bytes are in memory.
  std::shared_ptr<const PackedRows> decoded;  ///< If set, the checked result of decoding the piece.
  std::optional<ScratchRecord> spilled;       ///< If set, a local copy of the bytes.
};

struct DecodedPiece {
  Chunk range;
  std::shared_ptr<const PackedRows> rows;
};

/// Checks that `found`, of a dataset that is indexed by input state, cover this rank's chunks exactly.
std::vector<LocalPiece> match_input_pieces(const Shard& shard, std::span<const PieceLocation> found);

/// The same for pieces that are in memory already. Checks that they are intact.
std::vector<LocalPiece> adopt_input_pieces(const Shard& shard, std::vector<LoadedPiece> loaded);

/// Decodes pieces in order. Reads those that are not in memory several MiB ahead, on another thread if they
/// cross a network. Each read requires that a piece remains. The destructor waits for a read in progress.
class PieceReader {
 public:
  /// Leaves the first rows that it decodes in `pieces` for later readers, up to `retained_bytes`.
  PieceReader(const Shard& shard, std::span<LocalPiece> pieces, std::size_t retained_bytes = 0);

  /// Returns the first state of the piece that follows the next `byte_count` stored bytes, or kNoState.
  StateId get_next_state(std::size_t byte_count = 0) const;

  /// Checks the row count, and that all targets are below `shape.state_count`.
  DecodedPiece read_rows(const Shape& shape);

  /// Checks the record count.
  template <Serializable Record>
  Buffer<Record> read_records() {
    const PieceLocation& piece = pieces_.front().location;
    return decode_column_piece(piece, read_piece().bytes, sizeof(Record)).template reinterpret_as<Record>();
  }

 private:
  void start_read_ahead(std::span<LocalPiece> pieces);
  SharedBytes read_piece();

  const Shard& shard_;
  std::span<LocalPiece> pieces_;  ///< Those that remain.
  std::size_t retained_bytes_;
  std::size_t ready_count_ = 0;         ///< Of the leading `pieces_` that are in memory.
  std::future<std::size_t> next_read_;  ///< Of the pieces after those. Returns their count.
};

}  // namespace dfamin::verify
