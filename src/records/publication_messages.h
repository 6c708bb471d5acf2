// The exchange between the coordinator and one member. A member that has an earlier state of the
// coordinator's records gets the changes since. Any other one compares inventories with the coordinator, and
// both merge the records that differ, until their digests are equal.
#pragma once

#include <cereal/types/variant.hpp>
#include <optional>

#include "net/rpc.h"
#include "records/stored_records.h"

namespace dfamin {

struct ChangeStep {
  std::uint64_t base_digest = 0;  ///< Of the RecordSet to which `changes` apply.
  RecordChanges changes;
};

/// Whole records for the receiver to merge.
struct RecordOffer {
  std::optional<PlacementRecord> placement;
  std::optional<ClusterRecord> cluster_record;
  std::vector<StoredJob> jobs;
};

struct RecordComparison {
  MemberList members;
  Revision etcd_revision = 0;  ///< Of the coordinator's latest read.
  RecordOffer offer;
  std::vector<JobId> requested_job_ids;  ///< The reply offers those that still differ from `offer`.
};

struct PublishRequest {
  Generation generation;
  std::uint64_t digest = 0;            ///< Of the coordinator's records.
  std::uint64_t published_digest = 0;  ///< Of its records at its latest completed publication, or 0.
  std::vector<ChangeStep> steps;       ///< Oldest first.
  std::optional<RecordComparison> comparison;
  std::uint64_t publication_count = 0;  ///< Of the completed ones of this coordinator.
  /// The process of the receiver that is admitted once it has the records with `digest`, or 0.
  std::uint64_t admitted_incarnation = 0;
  std::uint64_t node_id_count = 0;  ///< Of the MemberChanges in the coordinator's records.
};

struct RecordInventory {
  MemberList members;
  Revision latest_revision = 0;
  std::uint64_t placement_digest = 0;
  std::uint64_t cluster_digest = 0;
  std::map<JobId, std::uint64_t> job_digests;
};

enum class PublishStatus : std::uint8_t {
  kAccepted,          ///< The member has taken what applied. Only equal digests mean that it was everything.
  kHigherGeneration,  ///< It has promised or stored another generation.
  kOtherMembers,      ///< Its member list is newer than that of the comparison, or has diverged.
  kHigherRevision,    ///< It has a record above the `etcd_revision` of the comparison.
};

struct PublishReply {
  PublishStatus status = PublishStatus::kAccepted;
  Generation promise;
  std::uint64_t digest = 0;
  std::optional<RecordInventory> inventory;  ///< Unless `digest` is that of the request.
  RecordOffer offer;
  std::string disk_error;  ///< Empty if the records with `digest` are synced.
  /// The process of a store that may have forgotten a promise or a record, or 0 if it is admitted.
  std::uint64_t unadmitted_incarnation = 0;
};

}  // namespace dfamin
