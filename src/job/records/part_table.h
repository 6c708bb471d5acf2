// The finished parts of a job.
#pragma once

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
  std::vector<PartMember> members;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DatasetSegment, segment, first_state, end_state, piece_count,
                                                permuted_piece_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PartRecord, range, checksum, patch_count, segments, manifest,
                                                is_hashed, digest, hash, members)

/// In ascending order.
std::vector<PartRecord> read_part_records(EtcdClient& etcd, const std::string& name, Consistency consistency);

/// Returns all parts of `job`. Throws InvalidInputError if they leave a gap, or JobNotFoundError.
std::vector<PartRecord> read_covering_parts(EtcdClient& etcd, const Job& job);

/// Returns the parts as the user wrote them: a record with members is replaced by their ranges and hashes.
std::vector<PartRecord> split_into_members(std::span<const PartRecord> records);

/// Returns the segments of `parts` in ascending order.
Dataset read_part_segments(SegmentStore& store, std::span<const PartRecord> parts);

struct UploadProgress {
  Shape shape;                           ///< Is zero until a segment has arrived.
  std::uint64_t row_count = 0;           ///< Of the finished parts, and of the saved receipts of the others.
  std::uint64_t finished_row_count = 0;  ///< Of the finished parts only.
  double activity_time = 0;
};

UploadProgress read_upload_progress(EtcdClient& etcd, const std::string& name);

struct NeighboringParts {
  std::vector<PartRecord> records;  ///< In ascending order.
  std::size_t total_count = 0;      ///< Of all finished parts.
  Compare is_current;               ///< Holds until a part is added that `records` would have to include.
};

/// Returns every part that overlaps the states from `first_state` to `end_state`, and at least one part if
/// there are any, whose header a new part must match. Reading all parts would be quadratic in the uploaders.
/// Linearizable.
NeighboringParts read_neighboring_parts(EtcdClient& etcd, const std::string& name, StateId first_state,
                                        StateId end_state);

/// Returns the argument of validate_parts. Messages name the part by `adjective` and its range.
Part describe_part(const PartRange& range, std::string_view adjective);
std::vector<Part> describe_stored_parts(std::span<const PartRecord> records);

}  // namespace dfamin
