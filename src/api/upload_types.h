// The messages of the upload protocol, shared by clients and nodes.
//
//  1. check_parts, if the job exists, compares the headers with the finished parts.
//  2. begin_upload returns the job's ID and the segments that an interrupted upload already stored.
//  3. store_segment, any number of times, concurrently and on any nodes, returns a receipt per segment.
//  4. finish_parts, once all of the client's parts are validated, makes them and their symbol names count.
//
// Every request is idempotent. Nothing before step 4 constrains what a later upload may contain.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "automaton/digest_formula.h"
#include "automaton/row_hash.h"

namespace dfamin {

/// Distinguishes a job from earlier and later jobs of the same name. Increases with the creation time.
using JobId = std::uint64_t;

/// The header of a part.
struct PartRange {
  Shape shape;
  StateNumber first_state = 0;
  StateNumber row_count = 0;

  StateNumber get_end_state() const { return first_state + row_count; }
  bool operator==(const PartRange&) const = default;
};

/// Proves that the rows [`first_state`, `end_state`) are durable. A resuming client skips a segment if it has
/// a receipt with the same range and `hash`.
struct SegmentReceipt {
  StateNumber first_state = 0;
  StateNumber end_state = 0;
  std::uint64_t digest = 0;  ///< digest_rows of these rows.
  RowHash hash;
  std::string token;  ///< Opaque. Valid on every node, for one job and shape. Empty if the job is sealed.
};

/// Of one job. Small parts that were sent together count as one.
inline constexpr std::size_t kMaxPartCount = 65'536;
inline constexpr std::size_t kMaxCheckedPartCount = 128;

/// Identifies one command that repeats finished parts, and its states.
struct UploadScope {
  std::uint64_t upload_id = 0;  ///< Random.
  StateNumber first_state = 0;
  StateNumber end_state = 0;
  std::uint64_t range_hash = 0;   ///< Equal for equal sets of states. 0 while the command does not know them.
  std::uint64_t path_hash = 0;    ///< Of the command's inputs, which then identify it.
  bool has_symbol_names = false;  ///< Until the inputs are open, judging by the command's paths and options.
  bool may_be_att_text = false;   ///< The command has yet to read its standard input.

  bool operator==(const UploadScope&) const = default;
};

struct PartCheck {
  std::vector<PartRange> parts;  ///< In ascending order, and at most kMaxCheckedPartCount.
  UploadScope scope;  ///< Unless its `upload_id` is 0, the job records it as an unconfirmed upload.
  /// Of an earlier result. `scope` is not recorded if an upload was confirmed since, as this may be a delayed
  /// request.
  std::int64_t revision = 0;
};

struct PartCheckResult {
  JobId job_id = 0;  ///< 0 if the name is free.
  bool is_sealed = false;
  std::uint64_t part_count = 0;  ///< Of the job. See kMaxPartCount.
  std::string symbol_hash;       ///< Of the job's JobSymbols.
  std::vector<bool> is_stored;   ///< As in UploadSession, for each part before the first contradicting one.
  std::string conflict;          ///< Why that part is refused, or empty.
  std::int64_t revision = 0;
  bool is_outdated = false;          ///< The request's `revision` was too old to record its `scope`.
  bool has_unknown_symbols = false;  ///< It has none, but a release before 0.4.0 uploaded its input.
};

/// The names of a job's symbols. Both fields are opaque to the nodes, and empty if the job has no names.
struct JobSymbols {
  std::string hash;  ///< Equal for equal names.
  std::string content;
};

/// With its key, it fits one etcd transaction.
inline constexpr std::size_t kMaxSymbolContentSize = 1 << 20;

struct BeginOptions {
  JobId job_id = 0;         ///< If not 0, the job must have this ID, and is never created.
  bool is_checked = false;  ///< The client compares the header through check_parts.
};

struct FinishOptions {
  JobId job_id = 0;
  std::uint64_t upload_id = 0;          ///< Of the client's UploadScope, or 0.
  std::optional<std::uint64_t> digest;  ///< digest_rows of all the parts.
  std::string symbol_hash;              ///< Of the JobSymbols of the parts.
  std::uint64_t path_hash = 0;          ///< As in UploadScope.
};

struct UploadSession {
  JobId job_id = 0;
  /// The part is already finished or the job is sealed. The client stores no segment: it computes the
  /// hash and calls finish_parts without receipts, which compares it.
  bool is_stored = false;
  std::vector<SegmentReceipt> receipts;  ///< Of earlier uploads of this part. May lack the last few seconds.
  RowHashKey hash_key{};                 ///< Of all hashes of this job.
  DigestFormula digest_formula = DigestFormula::kCurrent;
};

/// Adjacent small parts travel and are recorded as one part. They remain its members, so that each can be
/// repeated and compared by itself.
struct PartMember {
  StateNumber row_count = 0;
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

/// Why an `upload` or `submit` command failed. A node records a different input when it refuses it. The
/// client reports the other failures, most of which no node sees.
struct Refusal {
  bool is_different_input = false;  ///< If so, the refusal stays until the job is deleted.
  std::string reason;
};

inline void to_json(nlohmann::json& json, const RowHash& hash) { json = hash.words; }
inline void from_json(const nlohmann::json& json, RowHash& hash) { json.get_to(hash.words); }

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Shape, state_count, symbol_count, start_state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartRange, shape, first_state, row_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentReceipt, first_state, end_state, digest, hash, token)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadSession, job_id, is_stored, receipts, hash_key, digest_formula)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadScope, upload_id, first_state, end_state, range_hash, path_hash,
                                   has_symbol_names, may_be_att_text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartCheck, parts, scope, revision)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartCheckResult, job_id, is_sealed, part_count, symbol_hash, is_stored,
                                   conflict, revision, is_outdated, has_unknown_symbols)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobSymbols, hash, content)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartMember, row_count, hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FinishedPart, range, checksum, receipts, hash, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Refusal, is_different_input, reason)

}  // namespace dfamin
