#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "cli/local_commands.h"
#include "rows/dispatch.h"

namespace dfamin {
namespace {

void run_info(const InputOptions& options) {
  const Input input = open_input(options.inputs, options.text);
  const Shape shape = input.parts[0].shape;
  const StateRange range = input.parts[0].range;
  // A directory stands for a whole automaton, even if only one of its parts is left.
  const bool is_partial = input.parts.size() == 1 && range.row_count < shape.state_count &&
                          !std::filesystem::is_directory(options.inputs[0]);
  if (!is_partial) validate_coverage(input.parts);
  std::uint64_t digest =
      !is_partial || (range.first_state == 0 && range.row_count > 0) ? digest_shape(shape) : 0;
  for (const Part& part : input.parts)
    digest += get_row_operations(shape).digest_part(part, {options.thread_count});
  nlohmann::ordered_json report = describe_input(input);
  report.update({{"start_state", shape.start_state}, {"part_count", input.parts.size()}});
  if (is_partial) report.update({{"first_state", range.first_state}, {"row_count", range.row_count}});
  report[is_partial ? "digest_share" : "digest"] = format_digest(digest);
  print_report(report, options.is_json);
}

}  // namespace

void add_info_command(CLI::App& app) {
  const auto options = std::make_shared<InputOptions>();
  CLI::App* command =
      app.add_subcommand("info", "Validate an automaton or one part, and report its size and digest");
  add_input_options(*command, *options);
  command->callback([options] { run_info(*options); });
}

}  // namespace dfamin
