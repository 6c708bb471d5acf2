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

struct UploadOptions {
  unsigned thread_count = 1;  ///< For reading, while earlier segments are sent.
  /// With an ID, no job is created. If the parts are the whole input, they count only if they have the
  /// digest.
  ExpectedInput expected;
  JobSymbols symbols;
  /// Receives the ID of the job as soon as it is known.
  std::function<void(JobId)> observe_job_id = [](JobId /*job_id*/) {};
  /// Is called before any part is sent if the job may have symbol names that it has not stored.
  std::function<void()> check_unknown_symbols = [] {};
  decltype(ReadOptions::check_labels) check_labels;
};

struct UploadSummary {
  JobId job_id = 0;  ///< 0 if all parts are empty.
  std::uint64_t sent_bytes = 0;
  std::uint64_t skipped_bytes = 0;  ///< Of the segments that an earlier upload stored.
  std::uint64_t digest_share = 0;   ///< Of the parts: see digest_shape.
  std::string symbol_hash;          ///< Of their JobSymbols.
  bool is_whole_input = false;
};

/// Validates, compresses and stores `parts`. The parts count for the job only if all are valid. Throws
/// InvalidInputError otherwise.
UploadSummary upload_parts(ApiClient& client, const std::string& name, std::span<const Part> parts,
                           const UploadOptions& options, const TransferObserver& observe);

}  // namespace dfamin
