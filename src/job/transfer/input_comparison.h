// Compares what an upload brings with the input that a job has. A difference is recorded as the job's
// `refused_input`, and then thrown as a JobConflictError.
#pragma once

#include "job/node_context.h"
#include "job/records/part_table.h"

namespace dfamin {

/// Non-empty and disjoint, in ascending order.
using PartList = std::vector<const FinishedPart*>;

/// Implements JobService::check_parts for a job that exists.
PartCheckResult check_part_headers(const NodeContext& node, const Job& job, const PartCheck& check);

struct NewParts {
  PartList parts;
  std::size_t stored_count = 0;     ///< Of all parts of the job.
  std::vector<Compare> is_current;  ///< As in NeighboringParts, for at most kMaxCheckedPartCount parts.
};

/// Returns those of `parts` that are not stored. `digest` is digest_rows of all of them. A group of which
/// only some members are stored is a conflict that is not recorded, since the client resolves it.
NewParts select_new_parts(const NodeContext& node, const Job& job, const PartList& parts,
                          std::optional<std::uint64_t> digest);

/// Returns whether `job` has yet to get the names with `symbol_hash`, which is empty for none. Some parts of
/// an input may come without names, unlike a whole one, which `repeats_whole_input` says that the job has.
bool check_symbol_names(const NodeContext& node, const Job& job, const std::string& symbol_hash,
                        bool repeats_whole_input);

/// Whether `parts` have all states of their header.
bool is_whole_input(const PartList& parts);

}  // namespace dfamin
