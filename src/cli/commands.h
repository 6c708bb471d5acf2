// Each function adds subcommands whose callbacks throw on failure. main() turns exceptions into exit codes.
#pragma once

namespace CLI {
class App;
}

namespace dfamin {

void add_generate_command(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_info_command(CLI::App& app);
void add_estimate_command(CLI::App& app);
void add_convert_command(CLI::App& app);
void add_minimize_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_transfer_commands(CLI::App& app);
void add_wait_command(CLI::App& app);
void add_job_control_commands(CLI::App& app);
void add_node_command(CLI::App& app);

}  // namespace dfamin
