#include "engine/local_engine.h"

#include <gtest/gtest.h>

#include "base/memory_store.h"
#include "rows/row_digest.h"
#include "rows/stored_automaton.h"
#include "tests/engine/test_automata.h"
#include "tests/support/moore.h"

namespace dfamin {
namespace {

TEST(LocalEngine, ReportsTheMinimalAutomatonOnceWithSharedMemory) {
  for (const unsigned seed : {1, 2}) {
    RandomEngine random(seed);
    const Automaton input = make_dense_automaton(random, 40'000);
    MemoryStore store;
    std::atomic<unsigned> rank_count = 0;
    std::vector<Automaton> outputs;
    const LocalObserver observer{.report_quotient =
                                     [&](const Checkpoint& checkpoint) {
                                       outputs.push_back(load_automaton(store, checkpoint.quotient.output));
                                     },
                                 .prepare_thread = [&](unsigned /*rank*/) { ++rank_count; }};
    minimize_in_process(store, store_automaton(store, input), checksum_rows(0, input.rows), 3, {}, observer);
    EXPECT_EQ(rank_count, 3);
    ASSERT_EQ(outputs.size(), 1);
    EXPECT_TRUE(outputs[0] == minimize_with_moore(input).output) << "seed " << seed;
  }
}

}  // namespace
}  // namespace dfamin
