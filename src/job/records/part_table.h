// The finished parts of a job. They are read in pages, and a node reads only as many pages at once as fit a
// share of its memory limit. A read that waits too long for its turn throws HttpError 429.
#pragma once

#include <functional>

#include "automaton/part.h"
#include "job/records/job_record.h"

namespace dfamin {

struct PartRecord {
  PartRange range;
  std::uint64_t checksum = 0;
  std::uint64_t patch_count = 0;
  /// A Dataset of one segment is in `segments`. Any other is in the segment `manifest`.
  Dataset segments;
  SegmentRef manifest;
  bool is_hashed = false;    ///< Release 0.1.0 recorded neither `digest` nor `hash`: see hash_stored_parts.
  std::uint64_t digest = 0;  ///< digest_rows of the stored rows.
  RowHash hash;
  /// In etcd only before release 0.5.0. Otherwise read_members fills it from `member_list`.
  std::vector<PartMember> members;
  SegmentRange member_list;             ///< Of size 0 unless the part has several members.
  std::uint64_t run_count = 0;          ///< See estimate_run_count. 0 before release 0.4.0.
  std::uint64_t extra_patch_count = 0;  ///< See estimate_extra_patch_count. Likewise.
  /// Of a shard file. Its `patch_count` is that of its records, and its `run_count` that of its entries.
  IdSketch ids;
  std::string result_digest;          ///< FinishOptions::result_digest in hexadecimal, or empty.
  bool is_of_current_client = false;  ///< If not, it may be a .dfz part, although it has no `result_digest`.
  /// Bounds its labels. It is 0 if the client has checked them against the job's tables.
  Label max_unchecked_label = std::numeric_limits<Label>::max();
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DatasetSegment, segment, first_state, end_state, piece_count,
                                                permuted_piece_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentRange, segment, offset, size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartRecord, range, checksum, patch_count, segments, manifest,
                                                is_hashed, digest, hash, members, member_list, run_count,
                                                extra_patch_count, ids, result_digest, is_of_current_client,
                                                max_unchecked_label)

/// In ascending order, and without their `members`.
std::vector<PartRecord> read_part_records(EtcdClient& etcd, const std::string& name);

/// Implements JobService::list_parts. `store` is that of `job`.
std::vector<PartRange> read_part_ranges(EtcdClient& etcd, SegmentStore& store, const Job& job,
                                        StateNumber first_state, std::size_t limit);

/// `batch` is a record under JobKeys::receipt_prefix.
std::vector<SegmentReceipt> parse_saved_receipts(const nlohmann::json& batch);

/// Returns the saved receipts of the unfinished `part`.
std::vector<SegmentReceipt> read_saved_receipts(EtcdClient& etcd, const std::string& name,
                                                const PartRange& part);

/// `parts` are disjoint and ascend. Throws InvalidInputError if they leave a gap, or then JobNotFoundError if
/// `job` was deleted.
void require_covering_parts(EtcdClient& etcd, const Job& job, std::span<const PartRecord> parts);

/// As read_part_records, so they may be those of a later job of the same name. Applies
/// require_covering_parts.
std::vector<PartRecord> read_covering_parts(EtcdClient& etcd, const Job& job);

/// Moves the `members` of `parts` into segments that last as long as the job's result, and returns when those
/// are durable.
void write_members(SegmentStore& store, std::span<PartRecord* const> parts);
void read_members(SegmentStore& store, std::span<PartRecord> parts);

/// Returns the parts as the user wrote them: a record with members is replaced by their ranges and hashes.
std::vector<PartRecord> split_into_members(std::span<const PartRecord> records);

/// Returns the segments of `parts` in ascending order.
Dataset read_part_segments(SegmentStore& store, std::span<const PartRecord> parts);

struct UploadProgress {
  Shape shape;                           ///< Is zero until a segment has arrived.
  std::uint64_t row_count = 0;           ///< Of the finished parts, and of the saved receipts of the others.
  std::uint64_t finished_row_count = 0;  ///< Of the finished parts only.
  double activity_time = 0;
  bool has_shards = false;  ///< Then each row is a shard file, and `row_count` has no meaning.
};

UploadProgress read_upload_progress(EtcdClient& etcd, const std::string& name);

struct NeighboringParts {
  /// Returns the first of `records` that overlaps `range`, or null.
  PartRecord* find_overlap(const PartRange& range);

  std::vector<PartRecord> records;      ///< The first part that overlaps each range, in order, each once.
  std::optional<PartRange> first_part;  ///< Of the job. A new part must match its header.
  std::size_t total_count = 0;          ///< Of all finished parts.
};

/// Requires 1 to kMaxCheckedPartCount disjoint `ranges` in ascending order. Reads at most one part for each,
/// however many lie between them. Linearizable.
NeighboringParts read_neighboring_parts(EtcdClient& etcd, const std::string& name,
                                        std::span<const PartRange> ranges);

/// Throws InvalidInputError unless `part` is valid, and can be in one input with `other`, which may be null.
/// Messages name it as new, and `other` by `other_adjective`.
void validate_new_part(const PartRange& part, const PartRange* other, std::string_view other_adjective);

/// Returns the argument of validate_parts. Messages name the part by `adjective` and its range.
Part describe_part(const PartRange& range, std::string_view adjective);

}  // namespace dfamin
