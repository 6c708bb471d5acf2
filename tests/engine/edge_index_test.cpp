#include "refine/index/edge_index.h"

#include <gtest/gtest.h>

#include "base/memory_store.h"
#include "base/sort.h"
#include "collective/in_process.h"
#include "engine/resources.h"
#include "engine/run_count.h"
#include "generate/generator.h"
#include "refine/bitmap.h"
#include "rows/stored_automaton.h"
#include "tests/engine/faulty_communicator.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

Automaton generate_input(const std::string& family) {
  return make_generator({.family = family, .state_count = 20000})->generate_automaton();
}

/// Calls `check_index(shard, edges, communicator)` on each rank.
void index_on_ranks(const Automaton& input, Rank rank_count, const RankMemory& memory, auto check_index) {
  MemoryStore store;
  const Dataset dataset = store_automaton(store, input).rows;
  const Placement placement(input.shape, rank_count);
  run_in_process(rank_count, [&](Communicator& inner) {
    FaultyCommunicator communicator(inner, {});
    Shard shard(communicator, store, placement);
    shard.memory = memory;
    InputRows rows;
    rows.load_chunks(shard, shard.rank == 0 ? dataset : Dataset());
    std::vector<EdgeIndex> indexes;
    update_edge_indexes(shard, rows, indexes);
    build_edge_entries(shard, rows, indexes);
    check_index(shard, indexes.at(0), communicator);
  });
}

/// Expects that looking up all states finds each transition of `shard` once.
void expect_all_transitions(const Automaton& input, const Shard& shard, const EdgeIndex& edges) {
  Buffer<Change> targets;
  for (StateId state = 0; state < input.shape.state_count; ++state) targets.push_back({.state = state});
  DenseRows rows = input.rows;
  std::size_t wrong_count = 0;
  edges.for_each_run<Change>(targets, [&](Change target, EdgeIndex::Run run) {
    const SymbolSet symbols = edges.get_symbol_sets()[run.symbol_set];
    for (std::uint32_t position = run.first; position < run.end; ++position) {
      for_each_bit(symbols.mask, symbols.first_symbol, [&](std::size_t symbol) {
        if (std::exchange(rows.get_row(edges.get_state(position))[symbol], kNoState) != target.state)
          ++wrong_count;
      });
    }
  });
  EXPECT_EQ(wrong_count, 0);
  EXPECT_EQ(std::ranges::count(rows.targets, kNoState), shard.local_state_count * input.shape.symbol_count);
}

class EdgeIndexTest : public testing::Test {
 public:
  /// Returns the bytes in memory per entry.
  double check_index(const Automaton& input, Rank rank_count, std::uint64_t budget_bytes) {
    std::atomic<std::uint64_t> byte_count = 0;
    std::atomic<std::uint64_t> entry_count = 0;
    index_on_ranks(input, rank_count, {budget_bytes, &space},
                   [&](const Shard& shard, const EdgeIndex& edges, auto&) {
                     expect_all_transitions(input, shard, edges);
                     byte_count += edges.get_memory_bytes();
                     entry_count += edges.get_entry_count();
                   });
    return static_cast<double>(byte_count) / static_cast<double>(entry_count);
  }

  TemporaryDirectory directory;
  ScratchSpace space{directory.get_path() / "scratch"};
};

TEST_F(EdgeIndexTest, FindsEachTransitionInMemoryAndOnDisk) {
  for (const char* family : {"ids", "sink", "random"}) {
    const Automaton input = generate_input(family);
    for (const Rank rank_count : {1, 5, 40}) {
      SCOPED_TRACE(testing::Message() << family << " on " << rank_count << " ranks");
      EXPECT_LT(check_index(input, rank_count, UINT64_MAX), 7);
      EXPECT_LT(check_index(input, rank_count, 1), 1.2);
    }
  }
}

/// One partition has almost all entries, in more symbol sets than a small budget numbers. A row has at most
/// three patches.
Automaton make_input_with_hot_targets() {
  Automaton input = generate_input("random");
  for (std::size_t index = 0; index < input.rows.targets.size(); ++index)
    input.rows.targets[index] = mix_bits(index) % (index % 64 == 0 ? 500 : 2);
  return input;
}

TEST_F(EdgeIndexTest, RunsOfHotTargetsFitTheDiskEstimate) {
  const Automaton input = make_input_with_hot_targets();
  std::uint64_t run_bytes = 0;
  index_on_ranks(input, 1, {1, &space}, [&](const Shard&, const EdgeIndex& edges, auto&) {
    run_bytes = edges.get_entry_count() * sizeof(PagedBuckets::Value);
  });
  InputStatistics statistics{input.shape, /*patch_count=*/3ULL * input.shape.state_count};
  MemoryStore store;
  for (const DatasetSegment& entry : store_automaton(store, input).rows) {
    const SharedBytes segment =
        store.read_ranges(std::array{SegmentRange{entry.segment, 0, entry.segment.size}})[0];
    statistics.run_count += estimate_run_count(segment.bytes, input.shape);
  }
  // The runs, their sorted copy and the index.
  const std::uint64_t scratch_bytes = estimate_resources(statistics).scratch_bytes;
  EXPECT_GE(scratch_bytes, run_bytes * 5 / 2);
  EXPECT_LE(scratch_bytes, run_bytes * 4);
}

TEST_F(EdgeIndexTest, SortsTheEntriesOfHotTargetsOnDisk) {
  const Automaton input = make_input_with_hot_targets();
  EXPECT_LT(check_index(input, 1, 1), 0.2);
  space.begin_epoch(std::filesystem::space(directory.get_path()).capacity);
  EXPECT_GE(check_index(input, 1, 1), 4);
}

TEST_F(EdgeIndexTest, SpillsWhenALaterEpochHasLessMemory) {
  const Automaton input = generate_input("ids");
  index_on_ranks(input, 2, {.scratch_space = &space}, [&](const Shard& shard, EdgeIndex& edges, auto&) {
    const std::uint64_t old_bytes = edges.get_memory_bytes();
    InputRows no_rows;
    edges.build_entries(shard, no_rows, {});
    EXPECT_LT(edges.get_memory_bytes(), old_bytes / 3);
    expect_all_transitions(input, shard, edges);
  });
}

TEST_F(EdgeIndexTest, StaysInMemoryIfTheDiskIsFull) {
  space.begin_epoch(std::filesystem::space(directory.get_path()).capacity);
  EXPECT_GE(check_index(generate_input("ids"), 2, 1), 4);
  EXPECT_TRUE(space.has_refused_write());
}

}  // namespace
}  // namespace dfamin
