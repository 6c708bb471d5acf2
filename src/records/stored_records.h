// What every member stores of etcd's content. See docs/design/records.md. All types are aggregates, and so
// can be part of a message.
#pragma once

#include <map>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "config/generation.h"
#include "config/member_changes.h"
#include "net/transport.h"

namespace dfamin {

using JobId = std::uint64_t;
using Revision = std::int64_t;

/// That of the records of a store which has missed a change of the members, and so may be from a fork. Any
/// other record of the same subject replaces them.
inline constexpr Generation kDemotedGeneration{.counter = -1};

enum class RecordStage : std::uint8_t { kUploading, kSealed, kEnded, kDeleted };

struct StoredValue {
  Revision revision = 0;  ///< The mod_revision of its etcd key.
  std::string value;

  bool operator==(const StoredValue&) const = default;
};

/// The keys do not contain the job's name. etcd deletes such a key only together with its job.
using StoredEntries = std::map<std::string, StoredValue>;

/// The entry that the JobHeader describes. Every job has it, unless it is deleted.
inline constexpr const char* kHeadKey = "record";
inline constexpr const char* kProgressKey = "progress";

/// Marks the tombstone of an accepted job whose ID no other history can have given to another job.
inline constexpr std::uint64_t kFinalDeletionId = 1;

struct JobHeader {
  JobId id = 0;
  Generation generation;
  RecordStage stage = RecordStage::kUploading;
  std::string name;       ///< Empty for a deleted job.
  Revision revision = 0;  ///< Of the head entry or the tombstone.
  /// Differs between two ends of a job, and survives a rewrite of the head. 0 or kFinalDeletionId if deleted.
  std::uint64_t end_id = 0;
  Revision end_revision = 0;  ///< The lowest `revision` at which the end was seen.
  bool has_result = false;
  /// The PlacementVersion::digest of the latest placement when the job last changed, or 0.
  std::uint64_t placement_digest = 0;
  /// The job has ended or is deleted, but another history may need its input, or have a job with its ID.
  bool keeps_fragments = false;

  bool operator==(const JobHeader&) const = default;
};

struct StoredJob {
  JobHeader header;
  StoredEntries entries;  ///< Empty for a deleted job.

  bool operator==(const StoredJob&) const = default;
};

/// A change takes two writes. The first sets `previous_members` and `changes.next_id`. The second, which
/// waits for the publication of the first, clears both and adds that ID to `changes`.
struct MemberList {
  Generation generation;
  std::set<NodeId> members;  ///< Empty until the records of an earlier release have been migrated.
  std::set<NodeId> previous_members;
  MemberChanges changes;

  bool is_changing() const { return !previous_members.empty(); }
  /// Whether `nodes` include a majority of `members`, and during a change also of `previous_members`.
  bool has_majority(const std::set<NodeId>& nodes) const;
  bool operator==(const MemberList&) const = default;
};

struct PlacementVersion {
  std::uint64_t digest = 0;  ///< Of the log up to this version.
  Revision revision = 0;     ///< The lowest at which the version was seen.

  bool operator==(const PlacementVersion&) const = default;
};

struct PlacementRecord {
  Generation generation;
  std::vector<PlacementVersion> versions;  ///< Empty if there is no log.
  std::string encoded_log;

  std::uint64_t get_latest_digest() const { return versions.empty() ? 0 : versions.back().digest; }
  /// Whether this log locates the segments that were written under the version with `digest`.
  bool has_version(std::uint64_t digest) const;
  bool operator==(const PlacementRecord&) const = default;
};

/// The other etcd keys that a rebuild needs, such as the registered nodes. They are never adopted.
struct ClusterRecord {
  Generation generation;
  Revision revision = 0;  ///< Of the read.
  std::map<std::string, std::string> entries;

  bool operator==(const ClusterRecord&) const = default;
};

/// Gives all jobs, the placement and the cluster record kDemotedGeneration.
struct Demotion {};

struct ClusterChange {
  ClusterRecord record;  ///< With only the written entries.
  std::vector<std::string> deleted_keys;
};

struct JobChange {
  StoredJob job;  ///< With only the written entries.
  bool erases_other_entries = false;
};

/// The unit of messages and of the file. It applies only to the RecordSet for which it was computed.
using RecordChange = std::variant<Demotion, MemberList, PlacementRecord, ClusterChange, JobChange>;
using RecordChanges = std::vector<RecordChange>;

}  // namespace dfamin
