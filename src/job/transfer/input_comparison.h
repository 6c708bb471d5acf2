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

/// Implements JobService::check_parts for a job that exists.
PartCheckResult check_part_headers(const UploadContext& context, Job job, const PartCheck& check);

struct NewParts {
  PartList parts;
  std::size_t stored_count = 0;  ///< Of all parts of the job.
};

/// Returns those of `parts` that are not stored. `digest` is digest_rows of all of them. A group of which
/// only some members are stored is a conflict that is not recorded, since the client resolves it. Updates the
/// `symbol_hash` of an uploading `job`.
NewParts select_new_parts(const UploadContext& context, Job& job, const PartList& parts,
                          std::optional<std::uint64_t> digest);

/// Returns whether `job` has yet to get the names with `symbol_hash`, which is empty for none. Some parts of
/// an input may come without names, unlike a whole one, which `repeats_whole_input` says that the job has.
bool check_symbol_names(const NodeContext& node, const Job& job, const std::string& symbol_hash,
                        bool repeats_whole_input);

/// Whether `parts` have all states of their header.
bool is_whole_input(const PartList& parts);

}  // namespace dfamin
