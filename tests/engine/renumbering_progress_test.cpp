#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "engine/engine.h"
#include "generate/generator.h"
#include "rows/row_digest.h"
#include "rows/stored_automaton.h"

namespace dfamin {
namespace {

/// Has a timer that is always due, and counts the batches of each step that rank 0 runs between two commits.
struct BatchCountSink final : ProgressSink {
  struct BatchCounts {
    std::size_t total = 0;
    std::size_t uncommitted = 0;
    std::size_t max_uncommitted = 0;
  };

  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return true; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {
    for (auto& [name, counts] : counts_by_step) counts.uncommitted = 0;
  }
  void count_batch(const Step& step) {
    BatchCounts& counts = counts_by_step[std::string(step.name)];
    ++counts.total;
    counts.max_uncommitted = std::max(counts.max_uncommitted, ++counts.uncommitted);
  }

  std::map<std::string, BatchCounts> counts_by_step;
};

// An expected failure: these steps commit only at their end, so a fault repeats all their batches.
TEST(RenumberingTest, CommitsWithinEachLongStep) {
  const Automaton input =
      make_generator(
          {.family = "ids", .state_count = 20'000, .symbol_count = 8, .numbering = StateNumbering::kHashed})
          ->generate_automaton();
  MemoryStore store;
  const Checkpoint checkpoint{store_automaton(store, input), checksum_rows(0, input.rows)};
  constexpr Rank kRankCount = 2;
  const Placement placement(input.shape, kRankCount);
  BatchCountSink sink;
  run_in_process(kRankCount, [&](Communicator& communicator) {
    RankEnvironment environment{communicator, store, placement, {.is_resumable = true}};
    if (communicator.get_rank() == 0)
      environment.report_step = std::bind_front(&BatchCountSink::count_batch, &sink);
    get_engine_operations(placement.get_shape())
        .create_engine()
        ->run_epoch(environment, checkpoint,
                    {.renumbering_mode = RenumberingMode::kAlways, .batch_record_count = 250}, sink);
  });
  for (const char* step :
       {"shuffling rows", "sorting rows", "renumbering rows", "restoring rows", "checking rows"}) {
    SCOPED_TRACE(step);
    const BatchCountSink::BatchCounts counts = sink.counts_by_step[step];
    ASSERT_GE(counts.total, 4);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(counts.max_uncommitted, counts.total / 2), "max_uncommitted");
  }
}

}  // namespace
}  // namespace dfamin
