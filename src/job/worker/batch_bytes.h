#pragma once

#include "job/records/job_record.h"

namespace dfamin {

/// A rank's memory for one batch in the steps around the engine.
inline std::uint64_t get_batch_bytes(const JobRecord& record) {
  constexpr std::uint64_t kDefaultBatchBytes = 64 << 20;
  return record.plan.batch_bytes == 0 ? kDefaultBatchBytes : record.plan.batch_bytes;
}

}  // namespace dfamin
