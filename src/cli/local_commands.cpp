#include "cli/local_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/shared_options.h"

namespace dfamin {

void add_local_options(CLI::App& command, LocalOptions& options, const std::string& input_option) {
  command.add_option(input_option, options.inputs, "Part files, or directories of them")->required();
  add_thread_option(command, options.thread_count);
  command.add_flag("--json", options.is_json, "Print the report as JSON");
}

std::vector<Part> open_automaton(const std::vector<std::string>& inputs) {
  std::vector<Part> parts = open_parts(inputs);
  validate_coverage(parts);
  return parts;
}

void print_report(const nlohmann::ordered_json& report, bool is_json) {
  if (is_json) {
    fmt::print("{}\n", report.dump());
    return;
  }
  for (const auto& [name, value] : report.items()) {
    fmt::print("{}: {}\n", name, value.is_string() ? value.get<std::string>() : value.dump());
  }
}

}  // namespace dfamin
