#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "cli/local_commands.h"
#include "interchange/input_files.h"
#include "rows/dispatch.h"
#include "shardfile/record_stream.h"

namespace dfamin {
namespace {

/// Returns the input if it is one file, and one of several shards.
std::optional<ShardFile> find_partial_shard(std::span<const std::string> inputs) {
  std::error_code ignored;
  if (inputs.size() > 1 || std::filesystem::is_directory(inputs[0], ignored) ||
      detect_format(inputs[0]) != InputFormat::kShard)
    return std::nullopt;
  const ShardFile shard = open_shards(inputs)[0];
  return shard.header.shape.shard_count > 1 ? std::optional(shard) : std::nullopt;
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

void run_info(const InputOptions& options) {
  if (const std::optional shard = find_partial_shard(options.inputs))
    return print_report(describe_partial_shard(*shard), options.is_json);
  const Input input = open_local_input(options.inputs, options.text, options.thread_count);
  if (input.shards) return print_report(describe_shards(input), options.is_json);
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
  CLI::App* command = app.add_subcommand(
      "info", "Validate an automaton or one part or shard, and report its size and digest");
  add_input_options(*command, *options);
  command->callback([options] { run_info(*options); });
}

}  // namespace dfamin
