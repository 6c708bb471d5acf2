#include "cli/client_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "api/client_config.h"
#include "api/progress_text.h"
#include "api/status_fields.h"
#include "base/units.h"

namespace dfamin {

CLI::App& add_client_command(CLI::App& app, const std::string& name, const std::string& description,
                             ClientOptions& options) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.add_option("--config", options.config_path, "The cluster's client.toml")->envname("DFAMIN_CONFIG");
  command.add_flag("--json", options.is_json, "Print the result as JSON");
  return command;
}

CLI::App& add_job_command(CLI::App& app, const std::string& name, const std::string& description,
                          ClientOptions& options) {
  CLI::App& command = add_client_command(app, name, description, options);
  command.add_option("JOB", options.job_name, "Name of the job")->required();
  return command;
}

void add_retry_option(CLI::App& command, ClientOptions& options, std::chrono::seconds default_timeout) {
  options.retry_timeout_seconds = static_cast<double>(default_timeout.count());
  command
      .add_option("--retry-timeout", options.retry_timeout_seconds,
                  "Seconds to retry while no node can answer")
      ->check(CLI::Range(0.0, kMaxTimeoutSeconds).description(""))
      ->capture_default_str();
}

void add_job_id_option(CLI::App& command, ClientOptions& options, const std::string& description) {
  command.add_option("--job-id", options.expected.job_id, description)
      ->check(CLI::Range(JobId{1}, kMaxJobId).description(""));
}

void add_input_digest_option(CLI::App& command, ClientOptions& options) {
  command
      .add_option_function<std::string>(
          "--expect-input-digest",
          [&options](const std::string& text) { parse_expected_digest(text, options.expected); },
          "Fail unless the job's input has this digest, or with its tables this full_digest")
      ->type_name("HEX");
}

std::chrono::milliseconds convert_seconds(double seconds) {
  return std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
}

ApiClient create_client(const ClientOptions& options, ProgressDisplay* display) {
  if (options.config_path.empty()) {
    throw InvalidInputError("no cluster is selected: name its client.toml with --config or DFAMIN_CONFIG");
  }
  RetryPolicy policy{.timeout = convert_seconds(options.retry_timeout_seconds)};
  if (display != nullptr) {
    policy.report_outage = [display](const std::string& cause) { display->show_message("stalled", cause); };
  }
  return ApiClient(load_client_config(options.config_path), std::move(policy));
}

void print_status(const nlohmann::json& status, bool is_json) {
  if (is_json) {
    fmt::print("{}\n", status.dump());
    return;
  }
  const nlohmann::json fields = omit_unknown_counts(status);
  for (const char* name :
       {"name", "state", "reason", "refused_input", "queue_position", "phase", "round", "committed_round",
        "attempt", "recovery_count", "worker_count", "state_count", "input_digest", "reachable_state_count",
        "block_count", "minimal_state_count", "digest", "numbering_digest"}) {
    if (!fields.value(name, nlohmann::json()).is_null())
      fmt::print("{}: {}\n", name, format_field(fields, name));
  }
  for (const auto& [label, text] : summarize_progress(status)) fmt::print("{}: {}\n", label, text);
  for (const nlohmann::json& recovery : status.at("recoveries"))
    fmt::print("recovery: {}\n", describe_recovery(recovery));
  fmt::print("elapsed: {}\n", format_elapsed_time(status));
  for (const auto& [phase, seconds] : list_phase_times(status))
    fmt::print("  {}: {}\n", phase, format_duration(seconds));
}

}  // namespace dfamin
