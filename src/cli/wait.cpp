#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "api/progress_text.h"
#include "api/status_fields.h"
#include "base/clock.h"
#include "base/periodic_task.h"
#include "base/units.h"
#include "cli/client_commands.h"

namespace dfamin {
namespace {

using nlohmann::json;
using std::chrono::milliseconds;

constexpr milliseconds kPollTimeout{2000};
constexpr milliseconds kMinPollDuration{400};
constexpr milliseconds kShortPollInterval{1000};
/// A request may finish this long after the deadline, so that even `--timeout 0` gets one answer.
constexpr milliseconds kLastRequestTimeout{3000};

/// Progress is published twice a second, but a large cluster counts its exchanges only every 3 s.
constexpr double kMinReportedIdleSeconds = 5;

std::string describe_progress(const json& status) {
  std::vector<std::string> items;
  if (const double seconds = get_idle_seconds(status); seconds >= kMinReportedIdleSeconds)
    items.push_back("no progress for " + format_duration(seconds));
  items.push_back(status.at("state") == "complete"
                      ? fmt::format("round {}, {} result states", format_field(status, "round"),
                                    format_field(status, "minimal_state_count"))
                      : describe_position(status));
  if (!status.at("reason").is_null()) items.push_back(status.at("reason"));
  items.push_back(format_elapsed_time(status) + " elapsed");
  if (status.at("state") == "running") items.push_back("time left " + describe_time_left(status));
  std::erase(items, "");
  return fmt::to_string(fmt::join(items, "; "));
}

/// Shows the recoveries and the node warnings that are new in `status`. `previous` is null at first.
void show_events(ProgressDisplay& display, const json& previous, const json& status) {
  for (const json& recovery : status.at("recoveries")) {
    if (previous.is_null() || std::ranges::count(previous.at("recoveries"), recovery) == 0)
      display.show_event("recovery", describe_recovery(recovery));
  }
  for (const auto& warning : list_node_warnings(status)) {
    if (previous.is_null() || std::ranges::count(list_node_warnings(previous), warning) == 0)
      display.show_event(warning.first, warning.second);
  }
}

/// Whether the job has ended, or needs an operator before it can.
bool is_wait_over(const json& status) {
  return has_job_ended(status) || status.value("exceeds_cluster_memory", false) ||
         format_field(status, "data_status") == "lost";
}

/// Whether the job is sealed, and has kept its tables.
bool has_final_tables(const json& status) {
  return !status.at("submitted_at").is_null() &&
         (status.at("state") == "complete" || !has_job_ended(status)) &&
         format_field(status, "data_status") != "lost";
}

/// Updates `status` until the job ends or `deadline` passes.
void poll_status(const ClientOptions& options, Clock::time_point deadline, json& status) {
  ProgressDisplay display;
  ApiClient client = create_client({.config_path = options.config_path}, &display);
  const std::jthread deadline_timer([&](const std::stop_token& stop_token) {
    sleep_until(deadline + kLastRequestTimeout, stop_token);
    client.abort_requests();
  });
  json next_status = client.get_status(options.job_name);
  const JobId job_id = next_status.at("job_id");
  bool needs_table_check = options.expected.table_digest.has_value();
  while (next_status.at("job_id") == job_id) {
    require_expected_input(next_status, options.expected);
    if (has_final_tables(next_status) && std::exchange(needs_table_check, false))
      require_table_digest(client.get_symbols(options.job_name, job_id).hash, options.expected);
    show_events(display, std::exchange(status, next_status), next_status);
    display.show_progress(format_field(status, status.at("state") == "running" ? "phase" : "state"),
                          estimate_fraction(status), describe_progress(status));
    const auto remaining = std::chrono::ceil<milliseconds>(deadline - Clock::now());
    if (is_wait_over(status) || remaining.count() <= 0) return;
    const auto poll_time = Clock::now();
    try {
      next_status =
          client.wait_for_status(options.job_name, status.at("revision"), std::min(remaining, kPollTimeout));
    } catch (const JobNotFoundError&) {
      break;
    }
    // A node with too many long polls answers at once.
    if (Clock::now() < poll_time + kMinPollDuration && next_status.at("state") == status.at("state") &&
        !is_wait_over(next_status))
      std::this_thread::sleep_for(std::min(remaining, kShortPollInterval));
  }
  throw std::runtime_error(fmt::format("job {} was deleted", options.job_name));
}

struct WaitOptions : ClientOptions {
  double timeout_seconds = kMaxTimeoutSeconds;
};

}  // namespace

void wait_for_job(const ClientOptions& options, double timeout_seconds) {
  json status;
  std::string outage;
  try {
    poll_status(options, Clock::now() + convert_seconds(timeout_seconds), status);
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
  if (status.value("has_invalid_input", false)) throw InvalidInputError(message);
  throw std::runtime_error(
      is_wait_over(status) ? message : fmt::format("timeout after {} s: {}", timeout_seconds, message));
}

void add_wait_command(CLI::App& app) {
  const auto options = std::make_shared<WaitOptions>();
  CLI::App& command = add_job_command(app, "wait", "Show a job's progress until it ends", *options);
  command.add_option("--timeout", options->timeout_seconds, "Seconds after which to fail (default: never)")
      ->check(CLI::Range(0.0, kMaxTimeoutSeconds).description(""));
  add_job_id_option(command, *options);
  add_input_digest_option(command, *options);
  command.callback([options] { wait_for_job(*options, options->timeout_seconds); });
}

}  // namespace dfamin
