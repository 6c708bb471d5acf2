#pragma once

#include "automaton/part.h"
#include "client/request_pipeline.h"

namespace dfamin {

/// Returns the headers of `parts` and of the other parts that the job already has, for validate_parts or
/// validate_coverage.
std::vector<Part> merge_with_uploaded_parts(ApiClient& client, const std::string& name,
                                            std::span<const Part> parts);

struct UploadSummary {
  JobId job_id = 0;  ///< 0 if all parts are empty.
  std::uint64_t sent_bytes = 0;
  std::uint64_t skipped_bytes = 0;  ///< Of the segments that an earlier upload stored.
};

/// Validates, compresses and stores `parts`, reading on `thread_count` threads while earlier segments are
/// sent. The parts count for the job only if all are valid. Throws InvalidInputError otherwise.
UploadSummary upload_parts(ApiClient& client, const std::string& name, std::span<const Part> parts,
                           unsigned thread_count, const TransferObserver& observe);

}  // namespace dfamin
