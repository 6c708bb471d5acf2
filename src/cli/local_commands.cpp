#include "cli/local_commands.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "cli/shared_options.h"
#include "rows/stored_automaton.h"

namespace dfamin {

void add_local_options(CLI::App& command, LocalOptions& options, const std::string& input_option) {
  command
      .add_option(input_option, options.inputs,
                  "Parts, .dfz or shard files, or text (.att, .csv, .tsv), directories of them, or - for "
                  "standard input")
      ->required();
  add_thread_option(command, options.thread_count);
  command.add_flag("--json", options.is_json, "Print the report as JSON");
}

void add_input_options(CLI::App& command, InputOptions& options, const std::string& input_option) {
  add_local_options(command, options, input_option);
  add_text_options(command, options.text);
}

Input open_automaton(const std::vector<std::string>& inputs, const TextOptions& options,
                     unsigned thread_count) {
  Input input = open_local_input(inputs, options, thread_count);
  validate_coverage(input.parts);
  return input;
}

Automaton32 take_automaton(Input& input, unsigned thread_count) {
  const std::vector<Part> parts = std::exchange(input.parts, {});
  if (parts[0].rows) return {parts[0].shape, std::move(*parts[0].rows)};
  return load_parts(parts, {thread_count});
}

TextOptions make_output_options(const Input& input, TextOptions options) {
  options.symbol_names = input.symbol_names;
  options.protected_files = input.protected_files;
  options.has_att_input = input.is_att();
  return options;
}

nlohmann::ordered_json describe_input(const Input& input) {
  nlohmann::ordered_json report = {{"state_count", input.parts[0].shape.state_count}};
  if (input.file_state_count) report["file_state_count"] = *input.file_state_count;
  report["symbol_count"] = input.parts[0].shape.symbol_count;
  if (const auto& shards = input.shards) {
    report.update({{"shard_count", shards->shape.shard_count},
                   {"id_count", shards->state_ids.size()},
                   {"label_count", shards->label_table.get_labels().size()},
                   {"input_digest", format_digest(shards->digest)}});
  }
  return report;
}

void print_report(const nlohmann::ordered_json& report, bool is_json) {
  // A symbol name need not be valid UTF-8.
  const auto format_json = [](const nlohmann::ordered_json& value) {
    return value.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
  };
  std::FILE* stream = has_written_standard_output() ? stderr : stdout;
  if (is_json) {
    fmt::print(stream, "{}\n", format_json(report));
    return;
  }
  for (const auto& [name, value] : report.items()) {
    fmt::print(stream, "{}: {}\n", name, value.is_string() ? value.get<std::string>() : format_json(value));
  }
}

}  // namespace dfamin
