// The creation and the deletion of jobs. A deletion leaves a permanent tombstone under the job's ID, and only
// that or an ended record lets the nodes delete fragments. Every function may throw UnavailableError.
#pragma once

#include <set>

#include "job/records/job_table.h"

namespace dfamin {

inline constexpr const char* kTombstonePrefix = "job/tombstone/";

std::string get_tombstone_key(JobId job_id);
/// With `is_final`, it also deletes the job in any other history of the cluster.
Operation make_tombstone(JobId job_id, const std::string& name, bool keeps_fragments = false,
                         bool is_final = false);
JobId decode_tombstone_id(const std::string& key);
/// Returns the `keeps_fragments` of make_tombstone.
bool is_keeping_fragments(const KeyValue& tombstone);
/// Returns the `is_final` of make_tombstone.
bool is_final_tombstone(const KeyValue& tombstone);

/// Whether `record` may be what a diverged database of release 0.3.0 or earlier has of an accepted job: only
/// its creation, under an ID that another job has in the right database.
bool may_share_id(const JobRecord& record);

/// Returns the record of an uploading job, without the fields that its creation assigns.
JobRecord make_new_record();

/// Returns the job `name`. If the name is free, creates it from `initial` with a random ID.
Job find_or_create_job(EtcdClient& etcd, const std::string& name, const JobRecord& initial);

/// Returns the job `name` with `job_id`, in any state, or creates it from `initial`. That deletes a job of
/// the same name that was never sealed; if `replaced_job_id` is given, only the one with that ID, and for 0
/// none. Throws JobConflictError if another job keeps the name or has the ID, and JobNotFoundError if the ID
/// has a tombstone.
Job create_job(EtcdClient& etcd, const std::string& name, JobId job_id,
               const JobRecord& initial = make_new_record(),
               std::optional<JobId> replaced_job_id = std::nullopt);

/// Replaces all keys of `job` with its tombstone if it exists and `conditions` hold, and returns whether it
/// did. The tombstone keeps the fragments if another job may need them, or if another history may have
/// accepted this upload.
bool erase_job(EtcdClient& etcd, const Job& job, std::vector<Compare> conditions = {});

/// Returns those of `job_ids` that have neither a record nor a tombstone that deletes their fragments.
std::set<JobId> find_unrecorded_ids(EtcdClient& etcd, std::set<JobId> job_ids);

/// Writes a tombstone for `job_id`, so that the nodes delete its fragments. Throws JobConflictError if a job
/// has that ID.
void erase_unrecorded_id(EtcdClient& etcd, JobId job_id);

}  // namespace dfamin
