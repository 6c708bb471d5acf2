#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/local_commands.h"
#include "cli/shared_options.h"
#include "engine/input_statistics.h"
#include "grouping/grouping_resources.h"
#include "job/scheduler/sizing.h"
#include "rows/dispatch.h"
#include "shardfile/shard_segments.h"

namespace dfamin {
namespace {

constexpr std::uint64_t kMaxMemoryMib = 1 << 26;

struct EstimateOptions : InputOptions {
  std::size_t node_count = 0;
  std::uint64_t memory_mib = 0;
  IdWidth min_id_width = IdWidth::k32;
};

/// The whole input, as far as a sample shows it.
struct InputSample {
  InputStatistics rows;
  std::uint64_t record_bytes = 0;  ///< Of shard files.
  nlohmann::ordered_json report;
};

InputSample sample_parts(const Input& input, unsigned thread_count) {
  const Shape shape = input.parts[0].shape;
  std::uint64_t row_count = 0;
  InputSample sample{.rows = {shape}, .report = describe_input(input)};
  for (const Part& part : input.parts) {
    get_row_operations(shape).read_input_segments(part, {thread_count}, [&](const InputSegment& segment) {
      row_count += segment.summary.range.row_count;
      add_input_segment(segment, sample.rows);
    });
  }
  if (row_count == 0) throw InvalidInputError("the parts have 0 rows, expected a sample of at least 1");
  sample.rows.scale_counts(shape.state_count / static_cast<double>(row_count));
  sample.report.update({{"sampled_state_count", row_count}, {"input_bytes", sample.rows.input_bytes}});
  return sample;
}

InputSample sample_shards(std::span<const ShardFile> shards, unsigned thread_count) {
  ShardStatistics statistics{shards[0].header.shape};
  const ShardShape& shape = statistics.shape;
  const double factor = shape.shard_count / static_cast<double>(shards.size());
  const auto scale_count = [&](std::uint64_t count) {
    return static_cast<std::uint64_t>(static_cast<double>(count) * factor);
  };
  IdSketch ids;
  double transition_count = 0;
  for (const ShardFile& shard : shards) {
    transition_count += factor * static_cast<double>(shard.header.transition_count);
    ids += read_shard_segments(shard, {}, thread_count, [&](const ShardSegment& segment) {
             const ValidShardSegment valid = validate_shard_segment(segment.content, shape.symbol_count);
             statistics.record_count += scale_count(valid.record_count);
             statistics.entry_count += scale_count(valid.entry_count);
             statistics.input_bytes += scale_count(segment.content.size());
           }).ids;
  }
  statistics.id_count = ids.estimate_count();
  if (factor > 1) {
    statistics.id_count = std::max(statistics.id_count, transition_count / shape.symbol_count);
    if (shape.allows_missing_transitions)
      spdlog::warn("transitions may be missing, so some of the files give only a lower bound of the states");
  }
  const InputStatistics rows = estimate_grouped_input(statistics);
  return {rows,
          statistics.input_bytes,
          {{"state_count", rows.shape.state_count},
           {"symbol_count", shape.symbol_count},
           {"shard_count", shape.shard_count},
           {"sampled_shard_count", shards.size()},
           {"input_bytes", statistics.input_bytes}}};
}

void run_estimate(const EstimateOptions& options) {
  allow_streamed_table();
  const Input input = open_input(options.inputs, options.text);
  auto [statistics, record_bytes, report] = input.parts.empty()
                                                ? sample_shards(input.shard_files, options.thread_count)
                                                : sample_parts(input, options.thread_count);
  statistics.min_id_width = options.min_id_width;
  const ClusterSizing sizing =
      size_cluster(statistics, options.node_count, options.memory_mib << 20, record_bytes);
  const auto encode_count = [](std::optional<std::size_t> count) {
    return count ? nlohmann::ordered_json(*count) : nlohmann::ordered_json();
  };
  report.update({{"memory_bytes_per_node", sizing.memory_bytes_per_node},
                 {"in_memory_bytes_per_node", sizing.in_memory_bytes_per_node},
                 {"disk_bytes_per_node", sizing.disk_bytes_per_node},
                 {"min_node_count", encode_count(sizing.min_node_count)},
                 {"in_memory_node_count", encode_count(sizing.in_memory_node_count)},
                 {"remaining_doubling_count", encode_count(sizing.remaining_doubling_count)}});
  print_report(report, options.is_json);
}

}  // namespace

void add_estimate_command(CLI::App& app) {
  const auto options = std::make_shared<EstimateOptions>();
  CLI::App* command = app.add_subcommand(
      "estimate", "From some parts or shard files of an automaton, estimate the cluster that it needs");
  add_input_options(*command, *options, "PART");
  command->add_option("--nodes", options->node_count, "Nodes of the cluster")
      ->required()
      ->check(CLI::Range(1, kMaxNodeCount));
  command->add_option("--memory-mib", options->memory_mib, "Memory limit of each node")
      ->required()
      ->check(CLI::Range(std::uint64_t{1}, kMaxMemoryMib));
  add_id_bits_option(*command, options->min_id_width);
  command->callback([options] { run_estimate(*options); });
}

}  // namespace dfamin
