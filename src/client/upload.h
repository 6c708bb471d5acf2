#pragma once

#include "api/input_check.h"
#include "automaton/part.h"
#include "client/request_pipeline.h"

namespace dfamin {

/// Enough to hide the round trips and disk syncs of a segment behind the transfer of the others.
inline constexpr unsigned kUploadConnectionCount = 6;

/// Requires `parts` as from open_parts.
bool covers_all_states(std::span<const Part> parts);

/// Throws InvalidInputError if `parts` and those that the job already has leave a gap. A contradiction
/// between them is left to upload_parts, so that the job records it. Requires `parts` as from open_parts.
void validate_joint_coverage(ApiClient& client, const std::string& name, std::span<const Part> parts);

struct UploadSummary {
  JobId job_id = 0;  ///< 0 if all parts are empty, and have no names or tables.
  std::uint64_t sent_bytes = 0;
  std::uint64_t skipped_bytes = 0;  ///< Of the segments that an earlier upload stored.
  std::uint64_t digest_share = 0;   ///< Of the parts: see digest_shape.
  bool is_whole_input = false;
};

struct UploadOptions {
  unsigned thread_count = 1;  ///< For reading, while earlier segments are sent.
  /// With an ID, no job is created. If the parts are the whole input, they count only if they have the
  /// digest.
  ExpectedInput expected;
  JobSymbols symbols;
  std::optional<std::uint64_t> result_digest;  ///< See FinishOptions.
  /// Receives the ID of the job as soon as it is known.
  std::function<void(JobId)> observe_job_id = [](JobId /*job_id*/) {};
  /// Is called before any part is sent, also if the name is free.
  std::function<void(const PartCheckResult&)> check_job = [](const PartCheckResult& /*job*/) {};
  decltype(ReadOptions::check_labels) check_labels;
  decltype(ReadOptions::check_labels)
      check_new_labels;  ///< If set, replaces it for parts that the job lacks.
  /// If set, is called once all parts are read, and returns FinishOptions::submission.
  std::function<SubmittedInput(const UploadSummary&)> identify_submission;
};

/// The last step of every upload. `rows_digest` is FinishOptions::digest, and `job` comes from the last
/// check.
void commit_upload(ApiClient& client, const std::string& name, const PartCheckResult& job,
                   const UploadOptions& options, const UploadSummary& summary, std::uint64_t rows_digest,
                   const std::vector<FinishedPart>& parts, std::string_view digest_remedy = {});

/// Validates, compresses and stores `parts`. The parts count for the job only if all are valid. Throws
/// InvalidInputError otherwise.
UploadSummary upload_parts(ApiClient& client, const std::string& name, std::span<const Part> parts,
                           const UploadOptions& options, const TransferObserver& observe);

}  // namespace dfamin
