// Collective reads and writes of datasets. A Dataset argument or result is meaningful on rank 0 only.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "automaton/dataset.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A piece that stays on this rank after it was read.
struct LoadedPiece : Piece {
  explicit LoadedPiece(Piece piece);

  /// Whether the bytes in memory are still those that the store returned.
  bool is_intact() const;

  std::size_t get_size() const { return spilled ? spilled->get_size() : encoded.bytes.size(); }

  /// Moves the bytes from `encoded` to `spilled`, unless `writer` refuses them.
  void spill_bytes(ScratchWriter& writer);

  /// Throws ScratchError.
  SharedBytes read_bytes() const { return spilled ? share_bytes(spilled->read_bytes()) : encoded; }

  std::uint64_t hash;
  std::optional<ScratchRecord> spilled;
};

/// Some pieces of each of several datasets.
using PieceLists = std::vector<std::vector<PieceLocation>>;
/// Gets the index of a dataset and the first state of a piece.
using PieceRouter = std::function<Rank(std::size_t, StateNumber)>;

/// Collective: one exchange. Each directory of `datasets` is read by one rank, which gets its pieces.
PieceLists read_directories(const Shard& shard, std::span<const Dataset* const> datasets);

/// Collective: one exchange. Sends each piece of `lists` to the rank that `get_rank` returns. Returns this
/// rank's pieces of each dataset in ascending order.
PieceLists route_pieces(const Shard& shard, std::span<const std::vector<PieceLocation>> lists,
                        const PieceRouter& get_rank);

inline PieceLists distribute_pieces(const Shard& shard, std::span<const Dataset* const> datasets,
                                    const PieceRouter& get_rank) {
  return route_pieces(shard, read_directories(shard, datasets), get_rank);
}

/// Throws CorruptDataError unless the ascending `pieces` cover each of the ascending `ranges` exactly.
void require_range_coverage(std::span<const Chunk> ranges, std::span<const PieceLocation> pieces);

/// The same for this rank's chunks. Not collective.
inline void require_chunk_coverage(const Shard& shard, std::span<const PieceLocation> pieces) {
  require_range_coverage(shard.chunks, pieces);
}

/// Returns the rank for a piece of a dataset that is indexed by input state. The last owner gets a piece
/// beyond the last state, and rejects it after the collective operations.
inline Rank find_piece_owner(const Shard& shard, StateNumber first_state) {
  return shard.placement.locate_state(std::min<StateNumber>(first_state, shard.shape.state_count - 1)).rank;
}

/// Returns the pieces of this rank's chunks in a dataset that is indexed by input state. Throws
/// CorruptDataError unless they cover those chunks exactly.
std::vector<PieceLocation> locate_owned_pieces(const Shard& shard, const Dataset& dataset);

/// The same for several `datasets`, at the latency of one.
std::vector<std::vector<PieceLocation>> locate_owned_pieces(const Shard& shard,
                                                            std::span<const Dataset* const> datasets);

/// The same for a result of read_directories.
PieceLists route_to_owners(const Shard& shard, std::span<const std::vector<PieceLocation>> lists);

/// Returns the encoded bytes of `pieces`. Not collective.
std::vector<SharedBytes> read_pieces(SegmentStore& store, std::span<const PieceLocation> pieces);

/// Waits for every rank's `writer`, and appends the new segments to `dataset`.
void collect_segments(const Shard& shard, DatasetWriter& writer, Dataset& dataset);

/// The same for several `writers` and their `datasets`, in one collective operation.
void collect_segments(const Shard& shard, std::span<DatasetWriter* const> writers,
                      std::span<Dataset* const> datasets);

/// Starts to store one record per local state. collect_segments finishes that. Not collective.
void append_column(const Shard& shard, ByteSpan records, std::size_t record_size, DatasetWriter& writer);

/// Returns the records of a `piece` of a column. Throws CorruptDataError. Not collective.
Bytes decode_column_piece(const PieceLocation& piece, ByteSpan encoded, std::size_t record_size);

/// read_column for several `datasets`, at the latency of one.
std::vector<Bytes> read_columns(const Shard& shard, std::span<const Dataset* const> datasets,
                                std::size_t record_size);

/// Returns the records of each of `lists`, a result of locate_owned_pieces. Not collective.
std::vector<Bytes> read_located_columns(const Shard& shard, std::span<const std::vector<PieceLocation>> lists,
                                        std::size_t record_size);

Dataset write_column_bytes(const Shard& shard, ByteSpan records, std::size_t record_size,
                           Retention retention);

/// Returns the records of this rank's states, by LocalIndex. Throws CorruptDataError.
template <Serializable Record>
Buffer<Record> read_column(const Shard& shard, const Dataset& dataset) {
  return std::move(read_columns(shard, std::array{&dataset}, sizeof(Record))[0])
      .template reinterpret_as<Record>();
}

/// Durably stores one record per input state. `records` is indexed by LocalIndex.
template <Serializable Record>
Dataset write_column(const Shard& shard, std::span<const Record> records, Retention retention) {
  return write_column_bytes(shard, std::as_bytes(records), sizeof(Record), retention);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
