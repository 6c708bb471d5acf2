#include "cli/shared_options.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "api/jump_mode.h"
#include "base/file.h"
#include "base/machine.h"
#include "interchange/symbol_table.h"

namespace dfamin {

void add_thread_option(CLI::App& command, unsigned& thread_count) {
  constexpr unsigned kMaxThreadCount = 1024;
  thread_count = get_available_core_count();
  command.add_option("--threads", thread_count, "Number of threads (default: one per core)")
      ->check(CLI::Range(1U, kMaxThreadCount));
}

void add_jumps_option(CLI::App& command, JumpMode& jump_mode) {
  command
      .add_option_function<std::string>(
          "--jumps", [&jump_mode](const std::string& name) { jump_mode = get_jump_modes().at(name); },
          "When to skip rounds (default: auto); off and forced are for measurements and tests")
      ->check(CLI::IsMember(get_jump_modes()));
}

void add_text_options(CLI::App& command, TextOptions& options) {
  static const std::map<std::string, AttDialect> kDialects = {
      {"openfst", AttDialect::kOpenFst},
      {"openfst-acceptor", AttDialect::kOpenFstAcceptor},
      {"foma", AttDialect::kFoma},
      {"hfst", AttDialect::kFoma}};
  command
      .add_option_function<std::string>(
          "--att-dialect", [&options](const std::string& name) { options.dialect = kDialects.at(name); },
          "Conventions of AT&T text (default: only those that the tools share)")
      ->check(CLI::IsMember(kDialects));
  command
      .add_option_function<std::string>(
          "--symbol-table",
          [&options](const std::string& path) { options.symbol_names = read_symbol_table(path); },
          "OpenFst symbol table with the names of the symbols")
      ->type_name("FILE");
}

void add_output_options(CLI::App& command, OutputPaths& paths) {
  command.add_option("-o,--output", paths.output, "Output file; its extension selects the format")
      ->required();
  command.add_option("--state-map", paths.state_map, "File for the output state of each input state");
}

void validate_output_paths(const OutputPaths& paths) {
  const AtomicFile output(paths.output);
  if (!paths.state_map.empty() && AtomicFile(paths.state_map).get_path() == output.get_path()) {
    throw InvalidInputError(fmt::format("{}: --output and --state-map name the same file", paths.output));
  }
}

void validate_state_map(const OutputPaths& paths, AttDialect dialect, StateId start_state) {
  const bool is_renumbered = find_text_format(paths.output) == TextFormat::kAtt &&
                             !starts_on_first_line(dialect) && start_state != 0;
  if (is_renumbered && !paths.state_map.empty()) {
    throw InvalidInputError(
        fmt::format("{}: AT&T text renumbers start_state {} as 0, so it would not match the state map; use "
                    "--att-dialect openfst or another format",
                    paths.output, start_state));
  }
}

}  // namespace dfamin
