// The messages of the upload protocol, shared by clients and nodes.
//
//  1. check_parts, if the job exists, compares the headers with the finished parts.
//  2. begin_upload returns the job's ID and the segments that an interrupted upload already stored.
//  3. store_segment, any number of times, concurrently and on any nodes, returns a receipt per segment.
//  4. finish_parts, once all of the client's parts are validated, makes them and their symbol names count.
//
// Every request is idempotent. Nothing before step 4 constrains what a later upload may contain. A job that
// create_job made refuses each of them without its ID.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api/job_id.h"
#include "automaton/digest_formula.h"
#include "automaton/piece_form.h"
#include "automaton/row_hash.h"
#include "shardfile/id_sketch.h"

namespace dfamin {

/// The header of a part. A shard file travels as a part too: see make_shard_range.
struct PartRange {
  Shape shape;
  StateNumber first_state = 0;
  StateNumber row_count = 0;
  ShardShape shard_shape;  ///< Zero unless the part is a shard file.

  StateNumber get_end_state() const { return first_state + row_count; }
  bool is_shard() const { return shard_shape != ShardShape(); }
  /// Whether both can belong to one input.
  bool has_shape_of(const PartRange& other) const {
    return shape == other.shape && shard_shape == other.shard_shape;
  }
  bool operator==(const PartRange&) const = default;
};

/// A shard file is the row `shard_index` of an input with `shard_count` rows.
inline PartRange make_shard_range(const ShardShape& shape, std::uint32_t shard_index) {
  return {{shape.shard_count, shape.symbol_count}, shard_index, 1, shape};
}

/// Proves that the rows [`first_state`, `end_state`) are durable, or those pieces of a shard file. A resuming
/// client skips a segment if it has a receipt with the same range and `hash`.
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

struct PartCheck {
  std::vector<PartRange> parts;  ///< In ascending order, and at most kMaxCheckedPartCount.
};

/// What a node checks of an input, besides its rows. A client checks the rest, or refuses the command.
enum class ProtocolVersion : std::uint8_t {
  kRelease040,  ///< A submission need not identify its input, and its symbol hash is ignored.
  kRelease050,  ///< The seal adopts no tables, and FinishOptions has only the `symbol_hash`.
  kCurrent,
};

struct PartCheckResult {
  JobId job_id = 0;  ///< 0 if the name is free.
  bool is_sealed = false;
  std::uint64_t part_count = 0;  ///< Of the job. See kMaxPartCount.
  std::string symbol_hash;       ///< Of the job's JobSymbols.
  std::vector<bool> is_stored;   ///< As in UploadSession, for each part before the first contradicting one.
  std::string conflict;          ///< Why that part is refused, or empty.
  bool has_unknown_symbols = false;  ///< It has none, but a release before 0.4.0 uploaded its input.
  PieceVersion piece_version = PieceVersion::kCurrent;  ///< The latest that the node reads.
  ProtocolVersion protocol_version = ProtocolVersion::kCurrent;
  bool has_unreadable_symbols = false;  ///< Of an uploading job. store_symbols replaces them.
  /// Those finished parts or groups that overlap a checked part. Only one of the same range replaces each.
  std::vector<PartRange> unreadable_parts;
};

/// The names of a job's symbols, and its tables (job_tables.h). Both fields are
/// empty if the job has neither.
struct JobSymbols {
  std::string hash;  ///< Equal for equal names.
  std::string content;

  /// Whether `content` has more than names.
  bool has_tables() const;
};

/// Starts the decoded content of JobSymbols that have tables. Names alone start with the magic of zstd.
inline constexpr std::string_view kJobTablesMagic = "TABLES01";

/// How a submission identifies its input.
struct SubmittedInput {
  bool has_job_id = false;  ///< The user has named the job's ID, or the command has compared all rows.
  std::optional<std::uint64_t> digest;
  std::optional<std::string> symbol_hash;  ///< Of the JobSymbols that the command names.
};

/// Of names without tables. Releases before 0.5.0 store it in one etcd transaction.
inline constexpr std::size_t kMaxSymbolContentSize = 1 << 20;

struct FinishOptions {
  JobId job_id = 0;
  std::optional<std::uint64_t> digest;  ///< digest_rows of all the parts.
  std::string symbol_hash;              ///< Of the JobSymbols of the parts.
  bool is_legacy_client = false;        ///< Of release 0.4.0. See legacy_submission.h.
  /// From the footer of .dfz parts. All parts of a job that have one must have the same.
  std::optional<std::uint64_t> result_digest;
  /// If set, nothing is added unless the job then has all states, and is this input.
  std::optional<SubmittedInput> submission;
  /// The client sets the previous two whenever they apply. One of a release before 0.6.0 never does.
  bool is_current_client = false;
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
  // Of a shard file, whose `checksum` is the record checksum, and whose `hash` is that of its bytes.
  std::uint64_t digest_share = 0;
  IdSketch ids;
};

/// Why an `upload` or `submit` command failed. A node records a different input when it refuses it. The
/// client reports the other failures, most of which no node sees.
struct Refusal {
  bool is_different_input = false;  ///< If so, the refusal stays until the job is deleted.
  std::string reason;
  bool is_submission = false;  ///< If so, a sealed job shows it too. A query parameter, not part of the body.
};

inline void to_json(nlohmann::json& json, const RowHash& hash) { json = hash.words; }
inline void from_json(const nlohmann::json& json, RowHash& hash) { json.get_to(hash.words); }

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Shape, state_count, symbol_count, start_state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardShape, symbol_count, shard_count, start_id,
                                   allows_missing_transitions)
// Only shard files have the fields that release 0.4.0 rejects.
void to_json(nlohmann::json& json, const PartRange& part);
void from_json(const nlohmann::json& json, PartRange& part);
void to_json(nlohmann::json& json, const FinishedPart& part);
void from_json(const nlohmann::json& json, FinishedPart& part);
/// Base64, or an empty string for an empty sketch.
void to_json(nlohmann::json& json, const IdSketch& sketch);
void from_json(const nlohmann::json& json, IdSketch& sketch);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentReceipt, first_state, end_state, digest, hash, token)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadSession, job_id, is_stored, receipts, hash_key, digest_formula)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartCheck, parts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartCheckResult, job_id, is_sealed, part_count, symbol_hash, is_stored,
                                   conflict, has_unknown_symbols, piece_version, protocol_version,
                                   has_unreadable_symbols, unreadable_parts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobSymbols, hash, content)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartMember, row_count, hash)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Refusal, is_different_input, reason)

}  // namespace dfamin
