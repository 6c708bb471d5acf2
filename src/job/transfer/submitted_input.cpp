#include "job/transfer/submitted_input.h"

#include <fmt/core.h>

#include "api/input_check.h"
#include "api/job_service.h"
#include "automaton/digest.h"
#include "job/records/job_table.h"
#include "job/records/symbol_store.h"
#include "job/transfer/input_identity.h"
#include "job/transfer/upload_coordinator.h"

namespace dfamin {

std::optional<std::string> identify_input(const Job& job, const SubmittedInput& input,
                                          const std::optional<std::string>& legacy_hash) {
  const bool is_told_apart =
      !job.is_digest_ambiguous || input.has_job_id || (input.symbol_hash && !job.has_digest_collision);
  if (!job.refused_input.empty() && !(input.digest && is_told_apart))
    reject_ambiguous_job(job.name, job.refused_input, job.is_digest_ambiguous);
  // The refused tables may have come with this ID too.
  if (input.has_job_id && job.record.requires_job_id && !job.is_digest_ambiguous) return input.symbol_hash;
  if (legacy_hash) return legacy_hash;
  if (input.digest) return input.symbol_hash.value_or("");
  reject_unidentified_input(job.name, input.has_job_id
                                          ? "its ID identifies none, because `create` did not make it"
                                          : "the submission does not identify its own");
}

void require_job_symbols(EtcdClient& etcd, const Job& job, const std::optional<std::string>& expected_hash) {
  if (expected_hash) {
    require_symbol_hash(job.name, job.symbol_hash, job.record.records_symbol_names, *expected_hash);
  } else if (job.record.state == JobState::kUploading && job.record.may_have_refusals &&
             read_symbol_origin(etcd, job).may_be_refused) {
    throw InvalidInputError(
        fmt::format("job {} may have got its symbol names or tables from a refused submit of a client before "
                    "release 0.6.0; pass them to submit if they are right, or create the job again",
                    job.name));
  }
}

void require_single_result(const Job& job, std::span<const PartRecord> parts) {
  const auto compact_part =
      std::ranges::find_if(parts, [](const PartRecord& part) { return !part.result_digest.empty(); });
  const auto old_part = std::ranges::find(parts, false, &PartRecord::is_of_current_client);
  if (compact_part == parts.end() || old_part == parts.end()) return;
  // A footer with 0 names no result.
  const std::uint64_t result_digest = parse_digest(compact_part->result_digest);
  if (result_digest == 0 || result_digest == sum_input_digest(parts)) return;
  throw InvalidInputError(
      fmt::format("job {} may have .dfz parts of different results, because a client before release 0.6.0 "
                  "uploaded the part at state {}; confirm the input with --expect-input-digest",
                  job.name, old_part->range.first_state));
}

std::uint64_t compute_input_digest(const NodeContext& node, const Job& job, std::span<PartRecord> parts,
                                   std::optional<std::uint64_t> expected_digest) {
  hash_stored_parts(node, job, parts);
  const std::uint64_t digest = sum_input_digest(parts);
  if (expected_digest) {
    const std::string remedy =
        job.record.state == JobState::kUploading
            ? fmt::format("; if the expected digest is right, delete the job {} and upload the right parts",
                          job.name)
            : fmt::format(", or job {} is that of another input", job.name);
    require_input_digest(
        digest, *expected_digest,
        fmt::format("{}{}", remedy,
                    explain_digest_formula(job.record.digest_formula, parts[0].range.shape.symbol_count)));
  }
  return digest;
}

std::vector<PartRecord> check_submitted_parts(const NodeContext& node, Job job,
                                              std::vector<PartRecord> new_parts,
                                              const std::string& symbol_hash,
                                              const SubmittedInput& input) try {
  if (job.record.may_have_refusals) job = read_job(node.etcd, job.name, job.id);
  job.symbol_hash = symbol_hash;
  const std::optional<std::string> expected_hash = identify_input(job, input);
  std::vector<PartRecord> parts = std::move(new_parts);
  StateNumber row_count = 0;
  for (const PartRecord& part : parts) row_count += part.range.row_count;
  if (parts.empty() || row_count < parts[0].range.shape.state_count) {
    std::ranges::move(read_part_records(node.etcd, job.name), std::back_inserter(parts));
    std::ranges::sort(parts, {}, [](const PartRecord& part) { return part.range.first_state; });
    const auto is_conflict = [](const PartRecord& part, const PartRecord& next) {
      return part.range.get_end_state() > next.range.first_state || !part.range.has_shape_of(next.range);
    };
    if (std::ranges::adjacent_find(parts, is_conflict) != parts.end()) throw JobChangedError();
    require_covering_parts(node.etcd, job, parts);
  }
  if (input.digest) {
    compute_input_digest(node, job, parts, input.digest);
  } else {
    require_single_result(job, parts);
  }
  require_job_symbols(node.etcd, job, expected_hash);
  return parts;
} catch (const JobConflictError& error) {
  // The client takes a conflict for recorded, and reports any other refusal as the job's reason.
  throw InvalidInputError(error.what());
}

}  // namespace dfamin
