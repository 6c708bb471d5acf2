#include "cli/refusal_report.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "base/periodic_task.h"

namespace dfamin {
namespace {

constexpr std::chrono::seconds kReportTimeout{5};

void report_refusal(ClientOptions options, RefusedCommand command, JobId job_id,
                    const std::exception& error) try {
  options.retry_timeout_seconds = 0;
  ApiClient client = create_client(options);
  const std::jthread timer([&](const std::stop_token& stop_token) {
    sleep_until(Clock::now() + kReportTimeout, stop_token);
    client.abort_requests();
  });
  if (job_id == 0) job_id = client.find_job_id(options.job_name);
  if (job_id == 0 && command != RefusedCommand::kSubmit) return;
  client.record_refusal(options.job_name, job_id,
                        {.reason = error.what(), .is_submission = command != RefusedCommand::kUpload});
} catch (const std::exception& report_error) {
  spdlog::debug("the job has no record of this refusal: {}", report_error.what());
}

}  // namespace

void run_and_report_refusal(const ClientOptions& options, RefusedCommand command, const JobId& job_id,
                            const std::function<void()>& step) try {
  step();
} catch (const JobConflictError&) {
  throw;  // The node has recorded it.
} catch (const JobNotFoundError&) {
  throw;  // The name is free, or belongs to a later job.
} catch (const InvalidInputError& error) {
  report_refusal(options, command, job_id, error);
  throw;
} catch (const JobRefusedError& error) {
  report_refusal(options, command, job_id, error);
  throw;
}

}  // namespace dfamin
