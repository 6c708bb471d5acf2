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

#include "automaton/row_hash.h"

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
/// a receipt with the same range and `hash`.
struct SegmentReceipt {
  StateId first_state = 0;
  StateId end_state = 0;
  std::uint64_t digest = 0;  ///< digest_rows of these rows.
  RowHash hash;
  std::string token;  ///< Opaque. Valid on every node, for one job and shape.
};

struct UploadSession {
  JobId job_id = 0;
  /// The part is already finished or the job is sealed. The client stores no segment: it computes the
  /// hash and calls finish_parts without receipts, which compares it.
  bool is_stored = false;
  std::vector<SegmentReceipt> receipts;  ///< Of earlier uploads of this part. May lack the last few seconds.
  RowHashKey hash_key{};                 ///< Of all hashes of this job.
};

/// Adjacent small parts travel and are recorded as one part. They remain its members, so that each can be
/// repeated and compared by itself.
struct PartMember {
  StateId row_count = 0;
  RowHash hash;
};

inline constexpr std::size_t kMaxMemberCount = 256;

struct FinishedPart {
  PartRange range;
  std::uint64_t checksum = 0;            ///< The transition checksum of the whole part.
  std::vector<SegmentReceipt> receipts;  ///< Cover `range` exactly, in any order.
  RowHash hash;                          ///< Of the whole part.
  std::vector<PartMember> members;       ///< Empty, or covering `range` in order.
};

/// Why an `upload` or `submit` command failed. The client reports it, because it refuses some inputs before a
/// node sees them, and resolves some conflicts that a node finds by repeating the upload.
struct Refusal {
  bool is_different_input = false;  ///< If so, the refusal stays until the job is deleted.
  std::string reason;
};

inline void to_json(nlohmann::json& json, const RowHash& hash) { json = hash.words; }
inline void from_json(const nlohmann::json& json, RowHash& hash) { json.get_to(hash.words); }

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Shape, state_count, symbol_count, start_state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartRange, shape, first_state, row_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentReceipt, first_state, end_state, digest, hash, token)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadSession, job_id, is_stored, receipts, hash_key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartMember, row_count, hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FinishedPart, range, checksum, receipts, hash, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Refusal, is_different_input, reason)

}  // namespace dfamin
