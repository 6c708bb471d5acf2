// Times the construction and the operations of SweepGraph (docs/design/algorithm.md).
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "base/memory_store.h"
#include "base/posix_clock.h"
#include "bench/support/run_tool.h"
#include "cli/allocator.h"
#include "collective/in_process.h"
#include "refine/sweep/sweep_graph.h"
#include "rows/input_segments.h"

namespace dfamin {
namespace {

/// Collective. Prints the sum of the ranks' `amount` for each state, and the greatest over the mean.
void print_amount(const Shard& shard, std::string_view name, std::uint64_t amount) {
  const std::vector<Summary> amounts = exchange_summaries(shard.communicator, {amount});
  const auto total = static_cast<double>(sum_summaries(amounts, 0));
  if (shard.rank != 0) return;
  fmt::print("{:<28}{:8.2f}{:8.2f}\n", name, total / shard.shape.state_count,
             static_cast<double>(std::ranges::max(amounts)[0] * shard.rank_count) / std::max(total, 1.0));
}

/// Collective. Prints the processor time of `operation`.
void time_operation(const Shard& shard, std::string_view name, auto operation) {
  const std::chrono::nanoseconds start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  operation();
  print_amount(shard, fmt::format("{}, ns", name),
               (read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time).count());
}

void time_sweep(const Shard& shard, std::string_view name, auto visit_chunk) {
  if (!shard.chunks.empty()) visit_chunk(shard.chunks[0]);  // Allocates the buffers.
  time_operation(shard, name, [&] { std::ranges::for_each(shard.chunks, visit_chunk); });
}

void measure_push(const Shard& shard, const Ghosts& ghosts, std::span<std::uint32_t> values,
                  unsigned period) {
  for (Slot slot = 0; slot < shard.local_state_count; ++slot) {
    const std::uint64_t hash = mix_bits(ghosts.get_state(slot));
    values[slot] = hash % period == 0 ? 1 + std::countl_zero(hash) : 0;
  }
  std::uint64_t byte_count = 0;
  time_operation(shard, fmt::format("push 1 in {}", period), [&] {
    ghosts.push_values(values, [&](Outbox<std::byte>& messages) {
      for (const Bytes& message : messages) byte_count += message.size();
      messages = shard.communicator.exchange_bytes(std::move(messages), 0, {}).messages;
    });
  });
  print_amount(shard, fmt::format("push 1 in {}, bytes", period), byte_count);
}

void measure_rank(const Shard& shard, const Dataset& dataset) {
  InputRows input;
  input.load_chunks(shard, dataset);
  std::uint64_t patch_count = 0;
  time_sweep(shard, "decoding",
             [&](const Chunk& chunk) { input.for_each_piece(chunk, [](StateId, const PackedRows&) {}); });
  std::optional<SweepGraph> graph;
  time_operation(shard, "construction", [&] { graph.emplace(shard, input); });
  const Ghosts& ghosts = graph->get_ghosts();
  for (const Chunk& chunk : shard.chunks)
    graph->for_each_part(chunk, [&](const DeltaRows& rows) { patch_count += rows.targets.size(); });
  print_amount(shard, "patches", patch_count);
  print_amount(shard, "ghosts", ghosts.get_slot_count() - shard.local_state_count);
  print_amount(shard, "rows, bytes", graph->get_memory_bytes() - ghosts.get_memory_bytes());
  print_amount(shard, "ghosts, bytes", ghosts.get_memory_bytes());

  Buffer<std::uint32_t> values(ghosts.get_slot_count(), 0);
  for (const unsigned period : {100, 2}) measure_push(shard, ghosts, values, period);
  const Buffer<std::uint64_t> coefficients(shard.shape.symbol_count, mix_bits(0));
  time_sweep(shard, "sums",
             [&](const Chunk& chunk) { graph->sum_rows<std::uint32_t>(chunk, coefficients, values); });
  time_sweep(shard, "targets on a symbol", [&](const Chunk& chunk) { graph->find_targets(chunk, 0); });
  time_sweep(shard, "symbol masks", [&](const Chunk& chunk) {
    graph->mask_symbols(chunk, 0, [&](Slot slot) { return values[slot] != 0; });
  });
  time_operation(shard, "predecessor counts", [&] { values = graph->count_predecessors(); });
  time_operation(shard, "their reduction", [&] { ghosts.reduce_values<std::uint32_t>(values, std::plus()); });
  ghosts.push_values<std::uint32_t>(values);
  time_sweep(shard, "cold targets", [&](const Chunk& chunk) {
    graph->list_targets(chunk, [&](Slot slot) { return values[slot] <= 16; });
  });
}

int run_command(int argc, char** argv) {
  std::string path;
  Rank rank_count = 4;
  CLI::App app("Prints the costs of sweeps for each state, and those of the worst rank over the mean.");
  app.add_option("FILE", path, "A whole automaton")->required();
  app.add_option("--ranks", rank_count, "Threads")->check(CLI::Range(Rank{1}, kMaxRankCount));
  CLI11_PARSE(app, argc, argv);
  MemoryStore store(/*is_remote=*/true);
  const StoredAutomaton input =
      store_parts(store, open_parts({&path, 1}), {std::min<Rank>(rank_count, 4)}).automaton;
  const Placement placement(input.shape, rank_count);
  run_in_process(rank_count, [&](Communicator& communicator) {
    measure_rank(Shard(communicator, store, placement),
                 communicator.get_rank() == 0 ? input.rows : Dataset());
  });
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) {
  dfamin::configure_allocator();
  return dfamin::run_tool(dfamin::run_command, argc, argv);
}
