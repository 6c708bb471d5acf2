// Segments of input rows: what a client makes of a part file, and what a server checks before storing it.
#pragma once

#include <functional>

#include "automaton/dataset.h"
#include "automaton/digest_formula.h"
#include "automaton/part_reader.h"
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

/// Validates `part`, and passes its segments to `consume` in state order, on the calling thread. Within one
/// release, their bytes depend only on the part's header and rows and on `options.sort_memory_bytes`.
/// Throws InvalidInputError, possibly after the last segment: a part is valid only if this function returns.
void read_input_segments(const Part& part, const ReadOptions& options,
                         const std::function<void(InputSegment)>& consume);

struct StoredInput {
  StoredAutomaton automaton;
  std::uint64_t checksum = 0;
};

/// Validates and stores `parts`. Requires that they passed validate_parts.
StoredInput store_parts(SegmentStore& store, std::span<const Part> parts, const ReadOptions& options);

struct ValidSegment {
  SegmentSummary summary;    ///< For comparison with that of the sender.
  std::uint64_t digest = 0;  ///< digest_rows.
  RowHash hash;
  /// Of the positions and the states of the rows. The states of permuted pieces may be outside of the range.
  StateId min_state = kNoState;
  StateId max_state = 0;
  /// Of the permuted pieces. A part has each of its states once if the two have equal sums over its segments.
  RowHash state_hash;
  RowHash position_hash;
};

/// Decodes an untrusted segment. Throws CorruptDataError unless it is a valid input segment, targets
/// included, of an automaton of `shape`. Requires a valid `shape`.
ValidSegment validate_input_segment(ByteSpan content, const Shape& shape, const RowHashKey& key,
                                    DigestFormula formula = DigestFormula::kCurrent);

}  // namespace dfamin
