// Makes and checks the segments of automaton/input_segment.h.
#pragma once

#include <functional>
#include <optional>

#include "automaton/input_segment.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Validates `part`, and passes its segments to `consume` in state order, on the calling thread. Within one
/// release, their bytes depend only on the part's header and rows and on `options.sort_memory_bytes`.
/// Throws InvalidInputError, possibly after the last segment: a part is valid only if this function returns.
void read_input_segments(const Part& part, const ReadOptions& options,
                         const std::function<void(InputSegment)>& consume);

/// Validates and stores `parts`. Requires that they passed validate_parts.
StoredInput store_parts(SegmentStore& store, std::span<const Part> parts, const ReadOptions& options);

/// Decodes an untrusted segment. Throws CorruptDataError unless it is a valid input segment, targets
/// included, of an automaton of `shape`. Requires a valid `shape`.
ValidSegment validate_input_segment(ByteSpan content, const Shape& shape, const RowHashKey& key,
                                    DigestFormula formula = DigestFormula::kCurrent);

/// Returns a state of the valid segment `content` whose label is not 0, and fails `is_known`.
std::optional<LabeledState> find_unknown_label(ByteSpan content, const Shape& shape,
                                               const std::function<bool(Label)>& is_known);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
