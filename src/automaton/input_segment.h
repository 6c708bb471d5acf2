// Segments of input rows: what a client makes of a part file, and what a server checks before storing it.
#pragma once

#include "automaton/dataset.h"
#include "automaton/digest_formula.h"
#include "automaton/part.h"
#include "automaton/row_hash.h"

namespace dfamin {

/// Describes a segment whose pieces cover `range` without gaps.
struct SegmentSummary {
  StateRange range;
  std::uint32_t piece_count = 0;
  std::uint32_t permuted_piece_count = 0;
  std::uint64_t patch_count = 0;
  std::uint64_t checksum = 0;  ///< The transition checksum.

  bool operator==(const SegmentSummary&) const = default;
};

struct InputSegment {
  SegmentSummary summary;  ///< Its checksum comes from the records of the file.
  Bytes content;           ///< At most kMaxSegmentBytes.
};

struct StoredInput {
  StoredAutomaton automaton;
  std::uint64_t checksum = 0;
};

struct ValidSegment {
  SegmentSummary summary;    ///< For comparison with that of the sender.
  std::uint64_t digest = 0;  ///< digest_rows.
  RowHash hash;
  /// Of the positions and the states of the rows. The states of permuted pieces may be outside of the range.
  StateNumber min_state = kStateNumberLimit;
  StateNumber max_state = 0;
  /// Of the permuted pieces. A part has each of its states once if the two have equal sums over its segments.
  RowHash state_hash;
  RowHash position_hash;
  Label max_label = 0;
};

struct LabeledState {
  StateNumber state = 0;
  Label label = 0;
};

}  // namespace dfamin
