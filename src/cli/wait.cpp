#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "api/status_fields.h"
#include "base/clock.h"
#include "base/periodic_task.h"
#include "base/units.h"
#include "checkpoint/checkpoint.h"
#include "cli/client_commands.h"

namespace dfamin {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;

constexpr milliseconds kPollTimeout{2000};
/// A request may finish this long after the deadline, so that even `--timeout 0` gets one answer.
constexpr milliseconds kLastRequestTimeout{3000};

/// The phases have equal shares. That of the rounds fills as the block count nears its upper bound.
double estimate_fraction(const json& status) {
  if (status.at("state") == "complete") return 1;
  const int phase_index = find_phase_index(format_field(status, "phase"));
  double finished_phase_count = phase_index;
  if (phase_index == static_cast<int>(Phase::kRounds)) {
    finished_phase_count += status.at("block_count").get<double>() / status.at("state_count").get<double>();
  } else if (const json reached_count = status.value("reached_state_count", json());
             !reached_count.is_null()) {
    finished_phase_count += reached_count.get<double>() / status.at("state_count").get<double>();
  }
  return finished_phase_count / static_cast<int>(Phase::kDone);
}

std::string describe_progress(const json& status) {
  if (!status.at("reason").is_null()) return status.at("reason");
  if (status.at("state") == "queued")
    return fmt::format("position {}, {}", format_field(status, "queue_position"),
                       format_elapsed_time(status));
  if (status.at("phase").is_null()) return format_elapsed_time(status);
  if (!status.value("reached_state_count", json()).is_null()) {
    return fmt::format("{} of {} states reached, {}", format_field(status, "reached_state_count"),
                       format_field(status, "state_count"), format_elapsed_time(status));
  }
  std::string text = fmt::format("round {}, {} blocks, ", format_field(status, "round"),
                                 format_field(status, "block_count"));
  if (const double seconds = status.at("phase_seconds").value("rounds", 0.0); seconds > 0) {
    text += fmt::format("{} blocks/s, ", abbreviate_count(status.at("block_count").get<double>() / seconds));
  }
  return text + format_elapsed_time(status);
}

/// Updates `status` until the job ends or `deadline` passes.
void poll_status(const ClientOptions& options, JobId job_id, Clock::time_point deadline, json& status) {
  ProgressDisplay display;
  ApiClient client = create_client({.config_path = options.config_path}, &display);
  const std::jthread deadline_timer([&](const std::stop_token& stop_token) {
    sleep_until(deadline + kLastRequestTimeout, stop_token);
    client.abort_requests();
  });
  json next_status = client.get_status(options.job_name);
  if (job_id == 0) job_id = next_status.at("job_id");
  while (next_status.at("job_id") == job_id) {
    status = next_status;
    display.show_progress(format_field(status, status.at("state") == "running" ? "phase" : "state"),
                          estimate_fraction(status), describe_progress(status));
    const auto remaining = std::chrono::ceil<milliseconds>(deadline - Clock::now());
    if (has_job_ended(status) || remaining.count() <= 0) return;
    try {
      next_status =
          client.wait_for_status(options.job_name, status.at("revision"), std::min(remaining, kPollTimeout));
    } catch (const JobNotFoundError&) {
      break;
    }
  }
  throw std::runtime_error(fmt::format("job {} was deleted", options.job_name));
}

struct WaitOptions : ClientOptions {
  double timeout_seconds = kMaxTimeoutSeconds;
};

}  // namespace

void wait_for_job(const ClientOptions& options, JobId job_id, double timeout_seconds) {
  json status;
  std::string outage;
  try {
    poll_status(options, job_id, Clock::now() + convert_seconds(timeout_seconds), status);
  } catch (const AbortedError& error) {
    outage = error.what();
  }
  // After an outage, `status` is out of date.
  if (!outage.empty()) {
    throw UnavailableError(
        fmt::format("timeout after {} s: the cluster is unavailable: {}", timeout_seconds, outage));
  }
  print_status(status, options.is_json);
  if (status.at("state") == "complete" && format_field(status, "data_status") != "lost") return;
  std::string message =
      fmt::format("job {} has the state {}", options.job_name, format_field(status, "state"));
  if (!status.at("reason").is_null()) message += ": " + format_field(status, "reason");
  throw std::runtime_error(
      has_job_ended(status) ? message : fmt::format("timeout after {} s: {}", timeout_seconds, message));
}

void add_wait_command(CLI::App& app) {
  const auto options = std::make_shared<WaitOptions>();
  CLI::App& command = add_job_command(app, "wait", "Show a job's progress until it ends", *options);
  command.add_option("--timeout", options->timeout_seconds, "Seconds after which to fail (default: never)")
      ->check(CLI::Range(0.0, kMaxTimeoutSeconds).description(""));
  command.callback([options] { wait_for_job(*options, 0, options->timeout_seconds); });
}

}  // namespace dfamin
