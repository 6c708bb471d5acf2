// Whether a job has the input that a submission identifies. The functions change no job, and throw
// InvalidInputError for a refusal.
#pragma once

#include "job/node_context.h"
#include "job/records/part_table.h"

namespace dfamin {

/// Returns the hash of the names and tables that the job must have, or nothing for any. The digest is
/// compared later. `legacy_hash` identifies the input of a client of 0.4.0: see legacy_submission.h.
std::optional<std::string> identify_input(const Job& job, const SubmittedInput& input,
                                          const std::optional<std::string>& legacy_hash = {});

/// `expected_hash` comes from identify_input.
void require_job_symbols(EtcdClient& etcd, const Job& job, const std::optional<std::string>& expected_hash);

/// For a submission without a digest. A client before 0.6.0 does not say which result its .dfz parts are of.
/// So beside other .dfz parts, they pass only if all `parts`, which are hashed, add up to that result.
void require_single_result(const Job& job, std::span<const PartRecord> parts);

/// Requires that `parts` cover all states. Compares their digest with `expected_digest`.
std::uint64_t compute_input_digest(const NodeContext& node, const Job& job, std::span<PartRecord> parts,
                                   std::optional<std::uint64_t> expected_digest);

/// Applies the checks of the seal to `job` as it will be with `new_parts` and `symbol_hash`, so that a
/// refused submission adds neither. `job` may be from the mirror. Throws JobChangedError if it has one of the
/// parts.
/// Returns all parts.
std::vector<PartRecord> check_submitted_parts(const NodeContext& node, Job job,
                                              std::vector<PartRecord> new_parts,
                                              const std::string& symbol_hash, const SubmittedInput& input);

}  // namespace dfamin
