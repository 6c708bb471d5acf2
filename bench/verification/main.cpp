// Times verification alone (docs/design/verification.md).
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/clock.h"
#include "base/memory_store.h"
#include "bench/support/run_tool.h"
#include "cli/allocator.h"
#include "collective/in_process.h"
#include "engine/local_engine.h"
#include "rows/input_segments.h"
#include "verify/verify.h"

namespace dfamin {
namespace {

/// Returns the mean of as many runs as start in the first 200 ms.
double measure_milliseconds(SegmentStore& store, const Checkpoint& result, Rank rank_count) {
  const Placement placement(result.input.shape, rank_count);
  const Clock::time_point start_time = Clock::now();
  int run_count = 0;
  do {
    run_in_process(rank_count, [&](Communicator& communicator) {
      verify_quotient(Shard(communicator, store, placement, {.shares_memory = !store.is_remote()}),
                      {result.input, result.input_checksum, result.quotient});
    });
    ++run_count;
  } while (Clock::now() - start_time < std::chrono::milliseconds(200));
  return std::chrono::duration<double, std::milli>(Clock::now() - start_time).count() / run_count;
}

void measure_file(const std::string& path, std::span<const Rank> thread_counts, bool is_remote) {
  const Rank max_thread_count = std::ranges::max(thread_counts);
  MemoryStore store(is_remote);
  const StoredInput input = store_parts(store, open_parts({&path, 1}), {max_thread_count});
  const Checkpoint result =
      minimize_in_process(store, input.automaton, input.checksum, max_thread_count, {}, {}).checkpoint;
  fmt::print("{}", std::filesystem::path(path).stem().string());
  for (const Rank thread_count : thread_counts)
    fmt::print(" {:.1f}", measure_milliseconds(store, result, thread_count));
  fmt::print("\n");
}

int run_command(int argc, char** argv) {
  std::vector<std::string> paths;
  std::vector<Rank> thread_counts{1};
  bool is_remote = false;
  CLI::App app("Minimizes each file, and prints the milliseconds of its verification for each thread count.");
  app.add_option("FILE", paths, "A whole automaton")->required();
  app.add_option("--threads", thread_counts, "Thread counts")->check(CLI::Range(Rank{1}, kMaxRankCount));
  app.add_flag("--remote", is_remote, "Use the encodings and the messages of a cluster");
  CLI11_PARSE(app, argc, argv);
  for (const std::string& path : paths) measure_file(path, thread_counts, is_remote);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) {
  dfamin::configure_allocator();
  return dfamin::run_tool(dfamin::run_command, argc, argv);
}
