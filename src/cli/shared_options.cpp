#include "cli/shared_options.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "api/jump_mode.h"
#include "base/machine.h"
#include "interchange/symbol_table.h"

namespace dfamin {

void add_thread_option(CLI::App& command, unsigned& thread_count) {
  constexpr unsigned kMaxThreadCount = 1024;
  static const unsigned kCoreCount = get_available_core_count();  // Every command has this option.
  thread_count = kCoreCount;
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

void add_id_bits_option(CLI::App& command, IdWidth& min_id_width) {
  command
      .add_option_function<unsigned>(
          "--id-bits", [&min_id_width](unsigned bits) { min_id_width = static_cast<IdWidth>(bits); },
          "Bits of a state in the engine (default: 32); 64 gives the same result, and is for tests")
      ->check(CLI::IsMember({32U, 64U}));
}

void add_text_options(CLI::App& command, TextOptions& options) {
  static const std::map<std::string, AttDialect> kDialects = {
      {"openfst", AttDialect::kOpenFst},
      {"openfst-acceptor", AttDialect::kOpenFstAcceptor},
      {"foma", AttDialect::kFoma},
      {"hfst", AttDialect::kHfst}};
  command
      .add_option_function<std::string>(
          "--att-dialect", [&options](const std::string& name) { options.dialect = kDialects.at(name); },
          "Conventions of AT&T text (default: only those that the tools share)")
      ->check(CLI::IsMember(kDialects));
  // Callbacks run in the order of these definitions, so the dialect is known.
  command
      .add_option_function<std::string>(
          "--symbol-table",
          [&options](const std::string& path) { options = read_symbol_table(path, options.dialect); },
          "OpenFst symbol table with the names of the symbols")
      ->type_name("FILE");
}

void add_output_options(CLI::App& command, OutputPaths& paths) {
  command
      .add_option("-o,--output", paths.output,
                  "Output file, whose extension selects the format, or - for standard output")
      ->required();
  command.add_option("--state-map", paths.state_map, "File for the output state of each input state");
}

void validate_state_map(const OutputPaths& paths, const TextOptions& options, StateNumber start_state) {
  const bool is_renumbered = select_output_format(paths.output, options) == TextFormat::kAtt &&
                             !starts_on_first_line(options.dialect) && start_state != 0;
  if (is_renumbered && !paths.state_map.empty()) {
    throw InvalidInputError(
        fmt::format("{}: AT&T text renumbers start_state {} as 0, so it would not match the state map; use "
                    "another format, or --att-dialect openfst if only OpenFst will read it",
                    paths.output, start_state));
  }
}

}  // namespace dfamin
