// Whether an answer that a node has computed from etcd or its mirror may go to the client.
#pragma once

#include <optional>

#include "records/stored_records.h"

namespace dfamin {

/// As PublicationDemand::sufficient_head_revision: the job is read only if the members have one of that name.
inline constexpr Revision kAbsentHeadRevision = -1;

/// Of a completed publication.
struct PublicationResult {
  Revision read_revision = 0;
  Revision restoration_revision = 0;    ///< An earlier read of etcd may lack an adopted record.
  Revision latest_change_revision = 0;  ///< Of any job's head or tombstone.
  // These describe the published job with one name.
  JobId job_id = 0;  ///< 0 if there is none.
  RecordStage stage = RecordStage::kDeleted;
  Revision job_revision = 0;  ///< The higher of those of its head and its progress.
  /// The `latest_change_revision` of the latest publication that had completed when the demand arrived, if
  /// that is known, or else of this one. No client can have learned of a later change before the demand.
  Revision required_change_revision = 0;
  Generation generation;  ///< Of the etcd that was read. It says nothing about the writes to another one.
};

/// What an answer says about the job of its request.
struct Claim {
  JobId job_id = 0;  ///< 0 if there is no such job.
  RecordStage min_stage = RecordStage::kUploading;
  RecordStage max_stage = RecordStage::kDeleted;
  std::optional<Revision> status_revision;
  bool is_queued = false;  ///< Its position then depends on the other jobs.

  bool has_same_job(const PublicationResult& published) const {
    return job_id == published.job_id && min_stage <= published.stage && published.stage <= max_stage;
  }
  /// Returns the lowest `status_revision` that includes `published`.
  Revision get_required_revision(const PublicationResult& published) const {
    return std::max(published.job_revision, is_queued ? published.required_change_revision : 0);
  }
};

/// `first` is the first publication that began after the request, and `latest` one that began after the
/// answer was computed. An answer without a `claim` must come from a linearizable read or write that two etcd
/// members have confirmed, and that began when etcd had at least `known_revision`.
inline bool is_answer_published(const std::optional<Claim>& claim, Revision known_revision,
                                const PublicationResult& first, const PublicationResult& latest) {
  if (latest.restoration_revision > known_revision) return false;
  return !claim ||
         (claim->has_same_job(latest) &&
          (!claim->status_revision || *claim->status_revision >= claim->get_required_revision(first)));
}

}  // namespace dfamin
