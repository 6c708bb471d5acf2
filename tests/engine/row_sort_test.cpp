#include "renumber/row_sort.h"

#include <gtest/gtest.h>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "generate/generator.h"
#include "renumber/splitter_choice.h"
#include "tests/support/temporary_directory.h"

namespace dfamin::renumber {
namespace {

constexpr Rank kRankCount = 3;

class RowSortTest : public testing::TestWithParam<std::tuple<std::size_t, std::uint64_t>> {
 public:
  RowSortTest() { rows.append_rows(list_indexes(input.shape.state_count), input.rows); }

  /// Calls `check(context, sample, space)` on each rank, with a result of gather_sample that has all `rows`.
  void run_on_ranks(auto check) {
    const auto [batch_row_count, budget_bytes] = GetParam();
    const TemporaryDirectory directory;
    ScratchSpace scratch_space(directory.get_path() / "scratch");
    MemoryStore store;
    const Placement placement(input.shape, kRankCount);
    run_in_process(kRankCount,
                   [&, row_count = batch_row_count, bytes = budget_bytes](Communicator& communicator) {
                     Shard shard(communicator, store, placement);
                     shard.memory = {bytes, &scratch_space};
                     const Context context{shard, row_count, /*batch_state_count=*/1000};
                     QueueSpace space(shard, /*budget_divisor=*/1);
                     QueueBuilder builder(space);
                     for (std::size_t row = shard.rank; row < rows.get_row_count(); row += kRankCount)
                       builder.append_row(rows, row);
                     check(context, gather_sample(context, std::move(builder).take_queue(), space), space);
                     EXPECT_LE(space.memory_bytes, bytes);
                   });
  }

  Automaton input =
      make_generator({.family = "ids", .state_count = 20'000, .numbering = StateNumbering::kHashed})
          ->generate_automaton();
  RowSet rows{input.shape.symbol_count};
  RowOrder order = RowOrder::fit_sample(input.rows);
};

TEST_P(RowSortTest, SortsLikeOneSetInTheMemoryOfABatch) {
  RowSet sorted(input.shape.symbol_count);
  run_on_ranks([&](const Context& context, const PieceQueue& sample, QueueSpace& /*space*/) {
    sort_queue(context, sample, order, [&](const RowSet& set, std::span<const std::uint32_t> indexes) {
      EXPECT_LE(set.get_row_count(), context.get_sorted_row_count());
      for (const std::uint32_t row : indexes) sorted.append_row(set, row);
    });
  });
  RowSet expected(input.shape.symbol_count);
  for (const std::uint32_t row : order.sort_rows(rows)) expected.append_row(rows, row);
  EXPECT_TRUE(sorted.states == expected.states);
  EXPECT_TRUE(sorted.copy_table() == expected.copy_table());
}

TEST_P(RowSortTest, DerivesTheOrderAndTheBoundsOfOneSet) {
  constexpr std::size_t kBucketCount = 3000;
  const Splitters expected = Splitters::divide_sample(order, rows, kBucketCount);
  Buffer<std::uint64_t> indexes;
  for (std::size_t bucket = 1; bucket < kBucketCount; ++bucket)
    indexes.push_back(bucket * rows.get_row_count() / kBucketCount);
  run_on_ranks([&](const Context& context, const PieceQueue& sample, QueueSpace& space) {
    EXPECT_TRUE(fit_order(context, sample).get_symbols() == order.get_symbols());
    Buffer<StateId> states;
    select_bounds(context, sample, order, indexes, space)
        .visit_rows(/*max_row_count=*/1, [&](const RowSet& set) { states.append(set.states); });
    EXPECT_TRUE(states == expected.bounds.states);
  });
}

TEST_P(RowSortTest, ThinnedSampleHasEachQuantileWithinOneRowForEachRank) {
  constexpr std::uint64_t kSpacing = 100;
  Buffer<std::uint32_t> positions(rows.get_row_count());
  for (std::uint32_t position = 0; const std::uint32_t row : order.sort_rows(rows))
    positions[row] = position++;
  run_on_ranks([&](const Context& context, const PieceQueue& sample, QueueSpace& space) {
    QueueBuilder builder(space);
    for (std::size_t row = context.shard.rank; row < rows.get_row_count(); row += kRankCount)
      builder.append_row(rows, row);
    const PieceQueue thinned = gather_sample(
        context, thin_sample(context, std::move(builder).take_queue(), order, kSpacing, space), space);
    EXPECT_NEAR(kSpacing * thinned.get_row_count(), sample.get_row_count(), kRankCount * kSpacing);
    std::uint64_t index = 0;
    sort_queue(context, thinned, order, [&](const RowSet& set, std::span<const std::uint32_t> indexes) {
      for (const std::uint32_t row : indexes)
        EXPECT_NEAR(positions[set.states[row]], kSpacing * index++, kRankCount * kSpacing);
    });
  });
}

// Two levels of merges, one, and none; on disk, partly in memory, and in memory.
INSTANTIATE_TEST_SUITE_P(, RowSortTest,
                         testing::Combine(testing::Values(128, 1000, 10'000),
                                          testing::Values(0, 1 << 20, UINT64_MAX)));

}  // namespace
}  // namespace dfamin::renumber
