#include "api/job_id.h"

#include <fmt/core.h>

#include <random>

#include "base/errors.h"

namespace dfamin {

JobId generate_job_id() {
  std::random_device device;
  return std::uniform_int_distribution<JobId>(1, kMaxJobId)(device);
}

void validate_job_id(JobId job_id) {
  if (job_id == 0 || job_id > kMaxJobId)
    throw InvalidInputError(fmt::format("invalid job ID {}: expected 1 to {}", job_id, kMaxJobId));
}

}  // namespace dfamin
