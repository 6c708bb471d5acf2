// What the commands that talk to a cluster have in common.
#pragma once

#include <string>

#include "api/input_check.h"
#include "cli/commands.h"
#include "cli/progress_display.h"
#include "client/api_client.h"

namespace dfamin {

/// Keeps deadlines within the range of the clock.
inline constexpr double kMaxTimeoutSeconds = 1e9;

struct ClientOptions {
  std::string config_path;
  std::string job_name;
  double retry_timeout_seconds = kMaxTimeoutSeconds;
  bool is_json = false;
  ExpectedInput expected;
};

/// Adds a subcommand with `--config` and `--json`. Subcommands must not share `options`: CLI11 applies
/// DFAMIN_CONFIG to the ones that are not run too, which would overwrite `--config`.
CLI::App& add_client_command(CLI::App& app, const std::string& name, const std::string& description,
                             ClientOptions& options);

/// As add_client_command, with the argument JOB.
CLI::App& add_job_command(CLI::App& app, const std::string& name, const std::string& description,
                          ClientOptions& options);

void add_retry_option(CLI::App& command, ClientOptions& options, std::chrono::seconds default_timeout);

void add_job_id_option(
    CLI::App& command, ClientOptions& options,
    const std::string& description = "Fail unless the job has this ID, which create prints");

void add_input_digest_option(CLI::App& command, ClientOptions& options);

std::chrono::milliseconds convert_seconds(double seconds);

/// The client shows outages on `display`, if there is one.
ApiClient create_client(const ClientOptions& options, ProgressDisplay* display = nullptr);

/// Prints to standard output.
void print_status(const nlohmann::json& status, bool is_json);

/// Shows the job's progress through any outage, and prints its last status. Throws unless that is complete
/// and passes require_expected_input.
void wait_for_job(const ClientOptions& options, double timeout_seconds);

}  // namespace dfamin
