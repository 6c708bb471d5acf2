// Prints the statistics by which docs/reference/generators.md compares generated automata with real ones.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "bench/input_statistics/statistics.h"
#include "bench/support/read_automaton.h"
#include "bench/support/run_tool.h"
#include "generate/generator.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kSampledChunkCount = 1000;
/// Ranks are sampled until they own about this many states.
constexpr std::uint64_t kSampledStateCount = 10'000'000;

RowSource open_files(const std::vector<std::string>& inputs) {
  const auto automaton = std::make_shared<Automaton>(read_automaton(inputs));
  return {automaton->shape, [automaton](StateId first_state, std::size_t row_count, DenseRows& rows) {
            const DenseRows& table = automaton->rows;
            rows = {table.symbol_count, Buffer<Label>(std::span(&table.labels[first_state], row_count)),
                    Buffer<StateId>(
                        std::span(table.get_row(first_state).data(), row_count * table.symbol_count))};
          }};
}

void print_statistics(const RowSource& source, bool counts_rounds) {
  const StateId state_count = source.shape.state_count;
  fmt::print("state_count: {}\n", state_count);
  fmt::print("compression_ratio: {:.1f}\n", measure_compression_ratio(source, kSampledChunkCount));
  for (const std::uint32_t rank_count : {32, 800}) {
    const std::uint64_t sample_count =
        std::clamp<std::uint64_t>(rank_count * kSampledStateCount / state_count, 1, rank_count);
    fmt::print("remote_targets_{}: {:.2f}\n", rank_count,
               measure_remote_targets(source, rank_count, sample_count));
  }
  if (!counts_rounds) return;
  DenseRows rows;
  source.read_rows(0, state_count, rows);
  fmt::print("round_count: {}\n", count_moore_rounds(rows));
}

int run_command(int argc, char** argv) {
  std::vector<std::string> inputs;
  GeneratorOptions options;
  bool counts_rounds = false;
  CLI::App app("Measures the compression ratio, remote targets and round count of an automaton.");
  app.add_option("INPUT", inputs, "Part files or, with --states, a generator family")->required();
  app.add_option("--states", options.state_count, "Number of states to generate");
  app.add_option("--seed", options.seed, "Seed of the generator");
  app.add_flag("--rounds", counts_rounds, "Count Moore rounds too, with the whole table in memory");
  CLI11_PARSE(app, argc, argv);
  options.family = inputs[0];
  print_statistics(options.state_count > 0 ? open_generator(options) : open_files(inputs), counts_rounds);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) { return dfamin::run_tool(dfamin::run_command, argc, argv); }
