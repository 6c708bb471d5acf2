// Shows the failure of an upload or submit command in its job's status, where other people look for it.
#pragma once

#include "cli/client_commands.h"

namespace dfamin {

enum class RefusedCommand : std::uint8_t {
  kUpload,
  kSubmit,  ///< If the name is free, it gets a job without parts for the report.
};

/// Runs `step`, and reports an invalid input or a refusal before it rethrows it. `step` sets `job_id` if it
/// learns it. The report delays the error by a few seconds at most.
void run_and_report_refusal(const ClientOptions& options, RefusedCommand command, const JobId& job_id,
                            const std::function<void()>& step);

}  // namespace dfamin
