// A dataset stores one item per state: a row of an automaton, or a fixed-size record (a "column").
//
// The items are cut into pieces, each the encoding of a non-empty range of consecutive states. A segment
// holds a directory followed by pieces, which ascend but need not be adjacent. In a dataset that is indexed
// by input state, no piece crosses a chunk boundary; a chunk has several pieces if a part ends inside it.
#pragma once

#include <cstdint>
#include <future>
#include <span>
#include <vector>

#include "automaton/types.h"
#include "base/segment_store.h"

namespace dfamin {

struct DatasetSegment {
  SegmentRef segment;
  StateId first_state = 0;  ///< Of the first piece.
  StateId end_state = 0;    ///< One past the last state of the last piece.
  std::uint64_t piece_count = 0;
};

using Dataset = std::vector<DatasetSegment>;

struct PieceLocation {
  StateId first_state = 0;
  StateId row_count = 0;
  SegmentRange range;
};

/// An automaton in a SegmentStore. Its pieces are encoded by encode_rows.
struct StoredAutomaton {
  Shape shape;
  Dataset rows;
};

/// Reads the directories of `segments`, and returns their pieces in order of `first_state`.
std::vector<PieceLocation> read_piece_locations(SegmentStore& store,
                                                std::span<const DatasetSegment> segments);

/// Collects pieces into segments of a few MiB and stores those in the background. Not thread-safe.
class DatasetWriter {
 public:
  DatasetWriter(SegmentStore& store, Retention retention);
  ~DatasetWriter();

  /// Requires that `first_state` ascends between calls.
  void add_piece(StateId first_state, StateId row_count, ByteSpan encoded);

  /// Starts to store the buffered pieces.
  void flush_segment();

  /// Waits until all added pieces are durable, and returns the segments written since the last call.
  Dataset take_segments();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dfamin
