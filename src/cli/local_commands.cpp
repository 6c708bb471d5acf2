#include "cli/local_commands.h"

#include <fmt/core.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

namespace dfamin {
namespace {

constexpr unsigned kMaxThreadCount = 1024;

unsigned count_available_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace

void add_local_options(CLI::App& command, LocalOptions& options, const std::string& input_option) {
  options.thread_count = count_available_cores();
  command.add_option(input_option, options.inputs, "Part files, or directories of them")->required();
  command.add_option("--threads", options.thread_count, "Number of threads (default: one per core)")
      ->check(CLI::Range(1U, kMaxThreadCount));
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
