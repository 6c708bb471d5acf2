// A dataset stores one item per state: a row of an automaton, or a fixed-size record (a "column").
//
// The items are cut into pieces, each the encoding of a non-empty range of consecutive states. A segment
// holds a directory followed by pieces, which ascend but need not be adjacent. In a dataset that is indexed
// by input state, no piece crosses a chunk boundary; a chunk has several pieces if a part ends inside it.
#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <span>
#include <vector>

#include "automaton/types.h"
#include "base/segment_store.h"
#include "base/serialization.h"

namespace dfamin {

struct DatasetSegment {
  SegmentRef segment;
  StateNumber first_state = 0;  ///< Of the first piece.
  StateNumber end_state = 0;    ///< One past the last state of the last piece.
  std::uint32_t piece_count = 0;
  std::uint32_t permuted_piece_count = 0;  ///< Of an uploaded input. See row_set.h.
};

using Dataset = std::vector<DatasetSegment>;

struct PieceLocation {
  StateNumber first_state = 0;
  StateNumber row_count = 0;
  SegmentRange range;
};

/// A piece of a result.
struct VerifiedPiece {
  PieceLocation location;
  std::uint64_t digest = 0;  ///< digest_rows or digest_state_map of what the verifier read.
};

/// An automaton in a SegmentStore. Its pieces are encoded by encode_rows. Those of the user's input and of
/// the final output may be permuted instead (row_set.h).
struct StoredAutomaton {
  Shape shape;
  Dataset rows;
};

/// Reads the directories of `segments`, and returns their pieces in order of `first_state`.
std::vector<PieceLocation> read_piece_locations(SegmentStore& store,
                                                std::span<const DatasetSegment> segments);

struct Piece {
  StateNumber first_state = 0;
  StateNumber row_count = 0;
  SharedBytes encoded;
};

/// Passes the pieces of `segments` to `visit` in order of `first_state`, reading a few MiB at a time.
void visit_pieces(SegmentStore& store, std::span<const DatasetSegment> segments,
                  const std::function<void(const Piece&)>& visit);

/// Returns views of the pieces of a whole segment. Throws CorruptDataError unless the directory is valid.
std::vector<Piece> parse_segment(const SharedBytes& segment);

/// Builds the bytes of one segment at a time.
class SegmentBuilder {
 public:
  /// Requires that `first_state` ascends between calls.
  void add_piece(StateNumber first_state, StateNumber row_count, ByteSpan encoded);

  /// Describes the added pieces. `segment` is not set.
  const DatasetSegment& get_extent() const { return extent_; }

  /// Whether the pieces have 4 MiB, or another of `next_piece_bytes` would exceed kMaxSegmentBytes.
  bool is_full(std::size_t next_piece_bytes = 0) const;

  /// Returns the segment and starts an empty one.
  Bytes take_segment();

 private:
  DatasetSegment extent_;
  std::vector<PieceLocation> pieces_;
  Bytes payload_;
};

/// Appends the bytes of a piece to its argument.
using PieceWriter = std::function<void(ByteWriter&)>;

/// Returns a segment with one piece, without the copies of SegmentBuilder.
Bytes encode_piece_segment(StateRange range, const PieceWriter& write_piece);

inline constexpr std::size_t kMaxSegmentBytes = 16 << 20;

/// Collects pieces into segments of a few MiB and stores those in the background. Not thread-safe.
class DatasetWriter {
 public:
  DatasetWriter(SegmentStore& store, Retention retention) : store_(store), retention_(retention) {}

  /// A piece below the previous one starts a new segment.
  void add_piece(StateNumber first_state, StateNumber row_count, ByteSpan encoded);

  /// In a store that is not remote, the piece becomes a segment without a copy.
  void add_piece(StateRange range, const PieceWriter& write_piece);

  /// Starts to store the buffered pieces.
  void flush_segment();

  /// Waits until all added pieces are durable, and returns the segments written since the last call.
  Dataset take_segments();

 private:
  SegmentStore& store_;
  Retention retention_;
  SegmentBuilder builder_;
  Dataset segments_;
  std::vector<std::future<SegmentRef>> writes_;  ///< One per element of `segments_`.
};

}  // namespace dfamin
