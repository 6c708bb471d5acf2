#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "api/input_check.h"
#include "automaton/digest.h"
#include "cli/job_table_options.h"
#include "cli/local_commands.h"
#include "interchange/input_files.h"
#include "rows/dispatch.h"
#include "shardfile/record_stream.h"

namespace dfamin {
namespace {

struct InfoOptions : InputOptions {
  TablePaths tables;
  bool reports_tables = false;
};

/// Whether the input is one file, and one of several shards.
bool is_partial_shard(std::span<const std::string> inputs) {
  std::error_code ignored;
  return inputs.size() == 1 && !std::filesystem::is_directory(inputs[0], ignored) &&
         detect_format(inputs[0]) == InputFormat::kShard &&
         open_shards(inputs)[0].header.shape.shard_count > 1;
}

nlohmann::ordered_json describe_partial_shard(const ShardFile& shard) {
  const std::uint64_t digest_share =
      scan_records({&shard, 1}, {.needs_digest = true}, [] { return [](const RecordBlock& /*block*/) {}; });
  const ShardHeader& header = shard.header;
  return {{"symbol_count", header.shape.symbol_count},  {"shard_index", header.shard_index},
          {"shard_count", header.shape.shard_count},    {"start_id", header.shape.start_id},
          {"match_count", header.match_count},          {"transition_count", header.transition_count},
          {"digest_share", format_digest(digest_share)}};
}

nlohmann::ordered_json describe_shards(const Input& input) {
  nlohmann::ordered_json report = describe_input(input);
  report.update({{"start_state", input.parts[0].shape.start_state},
                 {"start_id", input.shards->shape.start_id},
                 {"digest", format_digest(input.shards->digest)}});
  return report;
}

nlohmann::ordered_json describe_parts(const Input& input, const InfoOptions& options) {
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
  return report;
}

void run_info(const InfoOptions& options) {
  const bool is_partial = !options.reports_tables && is_partial_shard(options.inputs);
  const Input input = is_partial || options.reports_tables
                          ? open_input(options.inputs, options.text)
                          : open_local_input(options.inputs, options.text, options.thread_count);
  const std::string table_digest =
      format_digest(get_table_digest(hash_input_tables(input, options.text, options.tables)));
  if (options.reports_tables) return print_report({{"table_digest", table_digest}}, options.is_json);
  nlohmann::ordered_json report = is_partial     ? describe_partial_shard(input.shard_files[0])
                                  : input.shards ? describe_shards(input)
                                                 : describe_parts(input, options);
  report["table_digest"] = table_digest;
  if (report.contains("digest"))
    report["full_digest"] = report.at("digest").get<std::string>() + table_digest;
  print_report(report, options.is_json);
}

}  // namespace

void add_info_command(CLI::App& app) {
  const auto options = std::make_shared<InfoOptions>();
  CLI::App* command = app.add_subcommand(
      "info", "Validate an automaton or one part or shard, and report its size and digest");
  add_input_options(*command, *options);
  add_table_options(*command, options->tables, "to include in table_digest");
  command->add_flag("--tables", options->reports_tables,
                    "Report only table_digest, without reading the rows of parts or shard files");
  command->callback([options] { run_info(*options); });
}

}  // namespace dfamin
