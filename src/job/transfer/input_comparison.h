// Compares what an upload brings with the input that a job has. A difference is recorded as the job's
// `refused_input`, and then thrown as a JobConflictError. An uploading job may be from the mirror: the
// coordinator has its parts and names, and the functions throw JobChangedError if its record is outdated.
#pragma once

#include "job/transfer/request_stores.h"
#include "job/transfer/upload_coordinator.h"

namespace dfamin {

struct UploadContext {
  NodeContext node;
  RequestStores& stores;
  const UploadCoordinator& coordinator;
};

/// Non-empty and disjoint, in ascending order.
using PartList = std::vector<const FinishedPart*>;

/// Implements JobService::check_parts for a job that exists. An unreadable part of an uploading job counts as
/// not stored, so that it is sent again.
PartCheckResult check_part_headers(const UploadContext& context, Job job, const PartCheck& check);

struct NewParts {
  PartList parts;
  PartList replacements;  ///< They have receipts, and the same rows as a stored part that is unreadable.
  std::size_t stored_count = 0;  ///< Of all parts of the job.
};

/// Returns those of `parts` that are not stored. A group of which only some members are stored is a conflict
/// that is not recorded, since the client resolves it. Updates the `symbol_hash` of an uploading `job`.
NewParts select_new_parts(const UploadContext& context, Job& job, const PartList& parts,
                          const FinishOptions& options);

/// Returns whether `job` has yet to get the names and tables of an upload of `parts`. An upload that passes
/// also passes when it is repeated.
bool check_symbol_names(const NodeContext& node, const Job& job, const PartList& parts, bool has_new_parts,
                        const FinishOptions& options);

/// Whether `parts` have all states of their header.
bool is_whole_input(const PartList& parts);

}  // namespace dfamin
