#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "base/errors.h"
#include "base/machine.h"
#include "base/memory_budget.h"
#include "base/pinned_directory.h"
#include "base/program_version.h"
#include "base/units.h"
#include "cli/allocator.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/standard_streams.h"

namespace {

constexpr int kBadInputExitCode = 2;

int run_command(int argc, char** argv) {
  dfamin::prepare_standard_streams();
  dfamin::configure_allocator();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("dfamin"));

  CLI::App app("Minimizes deterministic automata, in one process or on a cluster.", "dfamin");
  app.set_version_flag("--version", "dfamin " + dfamin::get_program_version());
  app.require_subcommand(1);
  dfamin::add_minimize_command(app);
  dfamin::add_verify_command(app);
  dfamin::add_generate_command(app);
  dfamin::add_info_command(app);
  dfamin::add_estimate_command(app);
  dfamin::add_convert_command(app);
  dfamin::add_run_command(app);
  dfamin::add_diff_command(app);
  dfamin::add_transfer_commands(app);
  dfamin::add_wait_command(app);
  dfamin::add_job_control_commands(app);
  dfamin::add_cluster_commands(app);
  dfamin::add_node_command(app);
  try {
    dfamin::parse_arguments(app, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) != 0) return kBadInputExitCode;
  }
  dfamin::flush_standard_output();
  return EXIT_SUCCESS;
}

std::string describe_error(const std::exception& error, std::string_view command) {
  if (typeid(error) != typeid(std::bad_alloc)) return dfamin::restore_directory_names(error.what());
  if (const std::optional shortage = dfamin::get_process_budget().get_shortage())
    return fmt::format("{}: {}", command, dfamin::describe_shortage(*shortage));
  return fmt::format("{}: out of memory in a library, with {} in use", command,
                     dfamin::format_bytes(dfamin::get_resident_bytes()));
}

int choose_exit_code(const std::exception& error, std::string_view command) {
  constexpr int kNoVerdictExitCode = 3;  // For `verify` and `diff`, EXIT_FAILURE is a verdict.
  if (dynamic_cast<const dfamin::InvalidInputError*>(&error) != nullptr) return kBadInputExitCode;
  const bool is_verdict = dynamic_cast<const dfamin::VerificationError*>(&error) != nullptr ||
                          dynamic_cast<const dfamin::ChangedRulesError*>(&error) != nullptr;
  return (command == "verify" || command == "diff") && !is_verdict ? kNoVerdictExitCode : EXIT_FAILURE;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run_command(argc, argv);
  } catch (const std::exception& error) {
    const std::string_view command = argc > 1 ? argv[1] : "";
    fmt::print(stderr, "dfamin: {}\n", describe_error(error, command));
    return choose_exit_code(error, command);
  }
}
