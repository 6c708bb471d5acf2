#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/local_commands.h"
#include "cli/shared_options.h"
#include "engine/engine.h"
#include "job/scheduler/sizing.h"
#include "rows/dispatch.h"

namespace dfamin {
namespace {

constexpr std::uint64_t kMaxMemoryMib = 1 << 26;

struct EstimateOptions : InputOptions {
  std::size_t node_count = 0;
  std::uint64_t memory_mib = 0;
  IdWidth min_id_width = IdWidth::k32;
};

void run_estimate(const EstimateOptions& options) {
  allow_streamed_table();
  const Input input = open_input(options.inputs, options.text);
  const Shape shape = input.parts[0].shape;
  std::uint64_t row_count = 0;
  InputStatistics statistics{.shape = shape, .min_id_width = options.min_id_width};
  for (const Part& part : input.parts) {
    get_row_operations(shape).read_input_segments(
        part, {options.thread_count}, [&](const InputSegment& segment) {
          row_count += segment.summary.range.row_count;
          statistics.is_permuted |= segment.summary.permuted_piece_count > 0;
          statistics.patch_count += segment.summary.patch_count;
          statistics.run_count += get_engine_operations(shape).estimate_run_count(segment.content, shape);
          statistics.extra_patch_count +=
              get_engine_operations(shape).estimate_extra_patch_count(segment.content, shape);
          statistics.input_bytes += segment.content.size();
        });
  }
  if (row_count == 0) throw InvalidInputError("the parts have 0 rows, expected a sample of at least 1");
  statistics.scale_counts(shape.state_count / static_cast<double>(row_count));
  const ClusterSizing sizing = size_cluster(statistics, options.node_count, options.memory_mib << 20);
  const auto encode_count = [](std::optional<std::size_t> count) {
    return count ? nlohmann::ordered_json(*count) : nlohmann::ordered_json();
  };
  nlohmann::ordered_json report = describe_input(input);
  report.update({{"sampled_state_count", row_count},
                 {"input_bytes", statistics.input_bytes},
                 {"memory_bytes_per_node", sizing.memory_bytes_per_node},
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
  CLI::App* command =
      app.add_subcommand("estimate", "From some parts of an automaton, estimate the cluster that it needs");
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
