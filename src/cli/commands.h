// Each function adds subcommands whose callbacks throw on failure. main() turns exceptions into exit codes.
#pragma once

#include <stdexcept>

namespace CLI {
class App;
}

namespace dfamin {

/// The verdict of `diff` that some rules have changed.
class ChangedRulesError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

void add_generate_command(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_info_command(CLI::App& app);
void add_estimate_command(CLI::App& app);
void add_convert_command(CLI::App& app);
void add_minimize_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_run_command(CLI::App& app);
void add_diff_command(CLI::App& app);
void add_transfer_commands(CLI::App& app);
void add_wait_command(CLI::App& app);
void add_job_control_commands(CLI::App& app);
void add_node_command(CLI::App& app);

}  // namespace dfamin
