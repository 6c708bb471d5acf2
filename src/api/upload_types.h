// The messages of the upload protocol, shared by clients and nodes.
//
//  1. begin_upload returns the job's ID and the segments that an interrupted upload already stored.
//  2. store_segment, any number of times, concurrently and on any nodes, returns a receipt per segment.
//  3. finish_parts, once all of the client's parts are validated, makes them count.
//
// Every request is idempotent. Nothing before step 3 constrains what a later upload may contain.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "automaton/types.h"

namespace dfamin {

/// Distinguishes a job from earlier and later jobs of the same name. Increases with the creation time.
using JobId = std::uint64_t;

/// The header of a part.
struct PartRange {
  Shape shape;
  StateId first_state = 0;
  StateId row_count = 0;

  StateId get_end_state() const { return first_state + row_count; }
  bool operator==(const PartRange&) const = default;
};

/// Proves that the rows [`first_state`, `end_state`) are durable. A resuming client skips a segment if it has
/// a receipt with the same range and `checksum`.
struct SegmentReceipt {
  StateId first_state = 0;
  StateId end_state = 0;
  std::uint64_t checksum = 0;  ///< The transition checksum of these rows.
  std::string token;           ///< Opaque. Valid on every node, for one job and shape.
};

struct UploadSession {
  JobId job_id = 0;
  /// The part is already finished or the job is sealed. The client stores no segment: it computes the
  /// checksum and calls finish_parts without receipts, which compares it.
  bool is_stored = false;
  std::vector<SegmentReceipt> receipts;  ///< Of earlier uploads of this part. May lack the last few seconds.
};

struct FinishedPart {
  PartRange range;
  std::uint64_t checksum = 0;            ///< The transition checksum of the whole part.
  std::vector<SegmentReceipt> receipts;  ///< Cover `range` exactly, in any order.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Shape, state_count, symbol_count, start_state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartRange, shape, first_state, row_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentReceipt, first_state, end_state, checksum, token)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadSession, job_id, is_stored, receipts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FinishedPart, range, checksum, receipts)

}  // namespace dfamin
