#pragma once

#include <cstdint>

namespace dfamin {

/// Distinguishes a job from all others, also from earlier and later jobs of the same name. IDs are random and
/// have no order. 0 stands for no ID.
using JobId = std::uint64_t;

/// A JSON number represents every ID exactly, also as a double.
inline constexpr JobId kMaxJobId = (JobId{1} << 53) - 1;

JobId generate_job_id();

/// Throws InvalidInputError unless `job_id` is from 1 to kMaxJobId.
void validate_job_id(JobId job_id);

}  // namespace dfamin
