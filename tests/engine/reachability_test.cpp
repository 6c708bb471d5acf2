#include "refine/reachability/reachability.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "generate/generator.h"
#include "refine/jumps/exact_depths.h"
#include "rows/stored_automaton.h"
#include "tests/engine/faulty_communicator.h"
#include "tests/engine/simulated_job.h"
#include "tests/support/moore.h"

namespace dfamin {
namespace {

constexpr Rank kRankCount = 8;
constexpr StateId kDepth = 6000;
/// A search by levels takes about kDepth operations.
constexpr std::uint64_t kMaxOperationCount = 1200;

struct ReachedCountSink final : ProgressSink {
  void report_progress(const Progress& progress) override { reached_count = progress.reached_state_count; }
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& checkpoint) override {
    has_search_commit |= checkpoint.progress.phase == Phase::kReachability;
  }

  std::uint64_t reached_count = 0;
  bool has_search_commit = false;
};

/// Expects that each reachable state but the start has a reachable predecessor of lower depth.
void expect_valid_depths(const Automaton& input, std::span<const std::uint32_t> depths,
                         const std::vector<bool>& is_reachable) {
  std::vector<bool> is_proved(depths.size());
  is_proved[input.shape.start_state] = depths[input.shape.start_state] == 0;
  for (StateId state = 0; state < depths.size(); ++state) {
    if (!is_reachable[state]) continue;
    EXPECT_LT(depths[state], 3 * depths.size());  // Trees may skip depths.
    for (const StateId target : input.rows.get_row(state)) {
      if (depths[state] < depths[target]) is_proved[target] = true;
    }
  }
  EXPECT_TRUE(is_proved == is_reachable);
}

void expect_shortest_path_tree(const Automaton& input, std::span<const std::uint32_t> distances,
                               const Shard& shard, const StateDepths& tree) {
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    const StateId state = shard.get_state(index);
    const StateId parent = tree.parents[index];
    ASSERT_EQ(tree.depths[index], distances[state]) << "state " << state;
    ASSERT_EQ(parent == kNoState, distances[state] == 0 || distances[state] == kNoState) << "state " << state;
    if (parent == kNoState) continue;
    ASSERT_EQ(distances[parent] + 1, distances[state]) << "state " << state;
    ASSERT_NE(std::ranges::count(input.rows.get_row(parent), state), 0) << "state " << state;
  }
}

struct OperationCounts {
  std::uint64_t get_maximum() const { return std::max(reachability, depths); }

  std::uint64_t reachability = 0;
  std::uint64_t depths = 0;
  bool has_depths = false;            ///< Whether the order proof has failed.
  bool has_resumable_search = false;  ///< Whether a DepthSearch has run for the reachable states.
};

/// Checks the reachable states and then the exact depths against a sequential search. `bytes_per_state`
/// limits the memory of each rank, unless it is 0.
OperationCounts check_search(const Automaton& input, Rank rank_count, bool shares_memory,
                             const RefineOptions& options, std::uint64_t bytes_per_state = 0) {
  const TemporaryDirectory directory;
  ScratchSpace scratch_space(directory.get_path() / "scratch");
  MemoryStore store;
  RandomEngine random(input.shape.state_count);
  const Dataset dataset = store_in_random_pieces(store, input, random);
  const Placement placement(input.shape, rank_count);
  const std::vector<bool> expected = find_reachable_with_queue(input);
  const std::vector<std::uint32_t> distances = compute_distances(input);
  Dataset depths;
  OperationCounts counts;
  run_in_process(rank_count, [&](Communicator& inner) {
    FaultyCommunicator communicator(inner, {.seed = inner.get_rank(), .has_shared_memory = shares_memory});
    Shard shard(communicator, store, placement, {.shares_memory = shares_memory});
    if (bytes_per_state != 0) shard.memory = {bytes_per_state * shard.local_state_count, &scratch_space};
    InputRows rows;
    rows.load_chunks(shard, shard.rank == 0 ? dataset : Dataset());
    Checkpoint checkpoint;
    ReachedCountSink sink;
    const RefineContext context{shard, options, rows, checkpoint, sink};
    SweepStructures structures(context);
    const Bitmap is_reachable = find_reachable_states(context, structures);
    const std::uint64_t reachability_count = communicator.get_operation_count();
    expect_shortest_path_tree(
        input, distances, shard,
        compute_exact_depths(context, /*is_resumed=*/false,
                             shard.memory.get_spare_bytes(kRoundBytesPerState * shard.local_state_count)));
    StateId wrong_count = 0;
    for (LocalIndex index{}; index < shard.local_state_count; ++index) {
      wrong_count += is_reachable.test_bit(index) != expected[shard.get_state(index)];
    }
    EXPECT_EQ(wrong_count, 0);
    EXPECT_EQ(sink.reached_count, std::ranges::count(expected, true));
    if (shard.rank != 0) return;
    depths = checkpoint.quotient.search_depths;
    counts = {reachability_count, communicator.get_operation_count() - reachability_count, !depths.empty(),
              sink.has_search_commit};
  });
  if (!depths.empty()) expect_valid_depths(input, load_column<std::uint32_t>(store, depths), expected);
  return counts;
}

/// Returns `width` columns of `depth` layers in a random numbering. `fill_row(layer, column, get_state, row)`
/// writes a row.
template <typename FillRow>
Automaton make_columns(RandomEngine& random, StateId width, StateId depth, std::uint32_t symbol_count,
                       FillRow fill_row) {
  std::vector<StateId> states(std::size_t{width} * depth);
  std::iota(states.begin(), states.end(), 0);
  std::shuffle(states.begin(), states.end(), random);
  const auto get_state = [&](StateId layer, StateId column) {
    return states[layer * width + column % width];
  };
  Automaton automaton{
      {width * depth, symbol_count, states[0]},
      {symbol_count, Buffer<Label>(states.size(), 0), Buffer<StateId>(states.size() * symbol_count)}};
  for (StateId index = 0; index < states.size(); ++index) {
    fill_row(index / width, index % width, get_state, automaton.rows.get_row(states[index]));
  }
  return automaton;
}

/// One random symbol advances a column, and the others lead back in it. All columns end in one state.
Automaton make_chains_with_back_edges(RandomEngine& random, StateId width, StateId depth) {
  return make_columns(random, width, depth, 4, [&](StateId layer, StateId column, auto get_state, auto row) {
    for (StateId& target : row) {
      target = layer == 0 ? get_state(0, column + 1)
                          : get_state(layer - random() % (1 + (layer >> random() % 12)), column);
    }
    row[random() % row.size()] = layer + 1 < depth ? get_state(layer + 1, column) : get_state(layer, 0);
  });
}

/// Of every five symbols, two count up, two stay and one counts down. All select a random column.
Automaton make_two_way_counter(RandomEngine& random, StateId width, StateId depth,
                               std::uint32_t symbol_count = 5) {
  return make_columns(
      random, width, depth, symbol_count, [&](StateId layer, StateId, auto get_state, auto row) {
        for (std::uint32_t symbol = 0; symbol < row.size(); ++symbol) {
          row[symbol] = get_state((layer + depth + 1 - symbol % 5 / 2) % depth, random() % width);
        }
      });
}

TEST(ReachabilityTest, TakesFewOperationsOnDeepAutomata) {
  RandomEngine random(1);
  std::map<std::string, Automaton> inputs = {
      {"chains", make_chains_with_back_edges(random, 12, kDepth)},
      {"two-way counter", make_two_way_counter(random, 6, kDepth)},
      {"fibonacci", make_generator({"fibonacci", 5 * kDepth, 1, 1, 1.0})->generate_automaton()},
      {"literal", make_generator({"literal", 8 * kDepth, 4, 1, 1.03, kDepth})->generate_automaton()}};
  for (const auto numbering : {StateNumbering::kInterleaved, StateNumbering::kHashed}) {
    inputs["mixed " + std::to_string(static_cast<int>(numbering))] =
        make_generator({"mixed", 16 * kDepth, 6, 1, 1.03, kDepth, numbering})->generate_automaton();
  }
  for (const auto& [name, input] : inputs) {
    // No single rank may hold the whole automaton.
    const RefineOptions options{.batch_record_count = to_id(input.shape.state_count / 2)};
    for (const bool shares_memory : {false, true}) {
      EXPECT_LT(check_search(input, kRankCount, shares_memory, options).get_maximum(), kMaxOperationCount)
          << name << ", shares_memory " << shares_memory;
    }
  }
}

// The first tree of the exact depths is poor if the search enters a chain through its end.
TEST(ReachabilityTest, PassesAChainThatTheFirstTreeEntersThroughItsEnd) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    RandomEngine random(seed);
    const Automaton input = make_chains_with_back_edges(random, 12, kDepth);
    EXPECT_LT(check_search(input, kRankCount, /*shares_memory=*/false,
                           {.batch_record_count = to_id(input.shape.state_count / 2)})
                  .get_maximum(),
              kMaxOperationCount)
        << "seed " << seed;
  }
}

TEST(ReachabilityTest, PassesTheLevelsOfARuleSetWithOneForest) {
  for (const auto numbering : {StateNumbering::kInterleaved, StateNumbering::kHashed}) {
    const Automaton input =
        make_generator({.family = "ids", .state_count = 100'000, .symbol_count = 8, .numbering = numbering})
            ->generate_automaton();
    EXPECT_LT(check_search(input, kRankCount, /*shares_memory=*/false, {}).get_maximum(), 160);
  }
}

// The transitions of the unreachable states tie distant parts of the counter together.
TEST(ReachabilityTest, PassesACounterThatUnreachableStatesLeadInto) {
  constexpr StateId kLevelCount = 200'000;
  std::uint64_t base_count = 0;
  for (const StateId unreachable_count : {0, 10, 200, 5000, 100'000}) {
    RandomEngine random(unreachable_count);
    Automaton input =
        make_columns(random, 1, kLevelCount, 8, [&](StateId layer, StateId, auto get_state, auto row) {
          std::ranges::fill(row, get_state(layer - layer % 40, 0));
          row[random() % row.size()] = get_state(std::min(layer + 1, kLevelCount - 1), 0);
        });
    append_unreachable_states(random, unreachable_count, input);
    const std::uint64_t count =
        check_search(input, kRankCount, /*shares_memory=*/false, {.batch_record_count = kLevelCount / 4})
            .get_maximum();
    if (unreachable_count == 0) base_count = count;
    const std::uint64_t max_count = std::min<std::uint64_t>(2 * base_count, kLevelCount / 50);
    if (unreachable_count <= 5000) {
      EXPECT_LT(count, max_count) << unreachable_count << " unreachable states";
    } else {  // A known issue, so the expectation must fail.
      EXPECT_NONFATAL_FAILURE(EXPECT_LT(count, max_count), "max_count");
    }
  }
}

/// Has a timer that is always due, and measures the operations between commits.
struct CommitGapSink final : ProgressSink {
  explicit CommitGapSink(const FaultyCommunicator& communicator) : communicator(communicator) {}

  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return true; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {
    const std::uint64_t count = communicator.get_operation_count();
    max_gap = std::max(max_gap, count - std::exchange(last_count, count));
  }

  const FaultyCommunicator& communicator;
  std::uint64_t last_count = communicator.get_operation_count();
  std::uint64_t max_gap = 0;
};

TEST(ReachabilityTest, ExactDepthsCommitWithinEachStage) {
  Automaton input{{kDepth, 1, 0}, {1, Buffer<Label>(kDepth, 0)}};
  for (StateId state = 0; state < kDepth; ++state) input.rows.targets.push_back((state + 1) % kDepth);
  MemoryStore store;
  const Dataset dataset = store_automaton(store, input).rows;
  const Placement placement(input.shape, kRankCount);
  std::uint64_t max_gap = 0;
  run_in_process(kRankCount, [&](Communicator& inner) {
    FaultyCommunicator communicator(inner, {});
    const Shard shard(communicator, store, placement, {.is_resumable = true});
    InputRows rows;
    rows.load_chunks(shard, shard.rank == 0 ? dataset : Dataset());
    Checkpoint checkpoint;
    CommitGapSink sink(communicator);
    compute_exact_depths({shard, {}, rows, checkpoint, sink}, /*is_resumed=*/true, /*spare_bytes=*/0);
    if (shard.rank == 0) max_gap = sink.max_gap;
  });
  EXPECT_LE(max_gap, 10);
}

// With 64 ranks, few levels are passed within a rank. A search by levels takes over 1,500 operations.
TEST(ReachabilityTest, PassesTheLevelsOfIncompressibleRows) {
  RandomEngine random(2);
  const Automaton input = make_two_way_counter(random, 40, kDepth, 20);
  EXPECT_LT(check_search(input, 64, /*shares_memory=*/false, {.batch_record_count = 1U << 17}).get_maximum(),
            kMaxOperationCount);
}

// Each row is a patch on the one before it, which is unreachable. Most targets are inherited or replaced.
TEST(ReachabilityTest, FollowsLongChainsOfReferences) {
  constexpr StateId kStateCount = 40'000;
  RandomEngine random(4);
  for (const std::uint32_t symbol_count : {8U, 64U, 70U}) {
    std::vector<StateId> row(symbol_count, 0);
    Automaton input{{kStateCount, symbol_count, 0}, {symbol_count, Buffer<Label>(kStateCount, 0)}};
    for (StateId state = 0; state < kStateCount; ++state) {
      if (state % 2 == 0)
        std::ranges::replace_if(
            row, [](StateId target) { return target % 2 == 1; }, 0);
      row[random() % symbol_count] = (state + 2) % kStateCount;
      input.rows.targets.append(row);
    }
    check_search(input, 3, /*shares_memory=*/false, {.jump_mode = JumpMode::kForced}, /*bytes_per_state=*/1);
    for (const bool shares_memory : {false, true})
      check_search(input, 3, shares_memory, {.jump_mode = JumpMode::kForced});
  }
}

// Such rows are stored as differences from other rows. Only the few patched targets reach the upper states.
TEST(ReachabilityTest, FollowsThePatchesOfRowsWithManyDistinctTargets) {
  constexpr std::uint32_t kSymbolCount = 200;
  RandomEngine random(3);
  std::vector<StateId> layers(kSymbolCount);
  std::iota(layers.begin(), layers.end(), 0);
  const Automaton input =
      make_columns(random, 1, 8192, kSymbolCount, [&](StateId, StateId, auto get_state, auto row) {
        std::ranges::transform(layers, row.begin(), [&](StateId layer) { return get_state(layer, 0); });
        for (unsigned count = random() % 4 == 0 ? 0 : random() % 16 == 0 ? 30 : 1; count != 0; --count)
          row[random() % kSymbolCount] = get_state(random() % 8192, 0);
      });
  for (const bool shares_memory : {false, true})
    check_search(input, 3, shares_memory, {.jump_mode = JumpMode::kForced});
}

TEST(ReachabilityTest, AgreesWithASequentialSearchUnderForcedShortcuts) {
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomEngine random(seed);
    const StateId width = 1 + random() % 8;
    const StateId depth = 1 + random() % 80;
    Automaton input = seed % 3 == 0   ? make_chains_with_back_edges(random, width, depth)
                      : seed % 3 == 1 ? make_two_way_counter(random, width, depth)
                                      : make_deep_automaton(random, depth + 10);
    append_unreachable_states(random, random() % 3 * depth, input);
    RefineOptions options{.jump_mode = JumpMode::kForced, .batch_record_count = 1U << (2 + random() % 10)};
    check_search(input, 1 + random() % kRankCount, /*shares_memory=*/random() % 4 == 0, options);
    options.max_bitmap_state_count = options.max_bitmap_rank_count = 0;
    check_search(input, 1 + random() % kRankCount, /*shares_memory=*/false, options);
    check_search(input, 1 + random() % kRankCount, /*shares_memory=*/false, options,
                 /*bytes_per_state=*/1 + random() % 150);
  }
}

TEST(ReachabilityTest, AgreesWithASequentialSearchOnTheSweepGraph) {
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomEngine random(seed);
    const auto numbering = random() % 2 == 0 ? StateNumbering::kInterleaved : StateNumbering::kHashed;
    const StateId size = 1 + random() % 80;
    const std::array<std::function<Automaton()>, 6> generators = {
        [&] { return make_chains_with_back_edges(random, 1 + random() % 8, size); },
        [&] { return make_two_way_counter(random, 1 + random() % 8, size); },
        [&] { return make_deep_automaton(random, size + 10); },
        [&] { return make_shallow_automaton(random, 10 * size); },
        [&] { return make_scrambled_cycles(random, size + 10); },
        [&] {
          return make_generator({"mixed", 400 + 40 * size, 6, seed, 1.03, 2 + size, numbering})
              ->generate_automaton();
        }};
    Automaton input = generators.at(seed % generators.size())();
    append_unreachable_states(random, random() % 3 * size, input);
    RefineOptions options{.min_swept_state_count = 0, .batch_record_count = 1U << (2 + random() % 12)};
    options.regions.max_predecessor_count = 1 + random() % 16;
    check_search(input, 1 + random() % kRankCount, /*shares_memory=*/random() % 4 == 0, options,
                 /*bytes_per_state=*/random() % 2 * (1 + random() % 150));
  }
}

TEST(ReachabilityTest, SearchesTheTreesOfARuleSetWithoutAFallback) {
  for (const auto numbering : {StateNumbering::kInterleaved, StateNumbering::kHashed}) {
    Automaton input =
        make_generator({.family = "ids", .state_count = 100'000, .symbol_count = 8, .numbering = numbering})
            ->generate_automaton();
    RandomEngine random(1);
    for (const StateId unreachable_count : {0, 20}) {
      append_unreachable_states(random, unreachable_count, input);
      EXPECT_FALSE(check_search(input, kRankCount, /*shares_memory=*/false, {.min_swept_state_count = 0})
                       .has_resumable_search)
          << unreachable_count << " unreachable states";
    }
  }
}

// Each column is a tree: all its states lead to its first one. The last one also leads to the next column.
TEST(ReachabilityTest, SearchesAChainOfTreesWithoutAnExchangeForEach) {
  constexpr StateId kColumnCount = 1000;
  constexpr StateId kColumnSize = 40;
  RandomEngine random(1);
  const Automaton input = make_columns(
      random, kColumnCount, kColumnSize, 8, [&](StateId layer, StateId column, auto get_state, auto row) {
        std::ranges::fill(row, get_state(0, column));
        row[0] = layer + 1 < kColumnSize ? get_state(layer + 1, column) : get_state(0, column + 1);
      });
  const OperationCounts counts =
      check_search(input, kRankCount, /*shares_memory=*/false, {.min_swept_state_count = 0});
  EXPECT_FALSE(counts.has_resumable_search);
  EXPECT_LE(counts.reachability, 45);
}

// A copy has no predecessor, so it must not become the parent of a state of the counter.
TEST(ReachabilityTest, SearchesACounterBesideUnreachableCopiesOfItsStates) {
  constexpr StateId kLevelCount = 50'000;
  Automaton input{{2 * kLevelCount, 1, 0}, {1, Buffer<Label>(2 * kLevelCount, 0)}};
  for (StateId state = 0; state < 2 * kLevelCount; ++state)
    input.rows.targets.push_back((state + 1) % kLevelCount);
  for (const std::uint32_t batch_record_count : {1000, 100'000}) {
    EXPECT_FALSE(check_search(input, 2, /*shares_memory=*/false,
                              {.min_swept_state_count = 0, .batch_record_count = batch_record_count})
                     .has_resumable_search);
  }
}

TEST(ReachabilityTest, FallsBackFromTheTreesOfADeepAutomaton) {
  RandomEngine random(1);
  const Automaton input = make_chains_with_back_edges(random, 12, kDepth);
  const OperationCounts counts =
      check_search(input, kRankCount, /*shares_memory=*/false,
                   {.min_swept_state_count = 0, .batch_record_count = to_id(input.shape.state_count / 2)});
  EXPECT_TRUE(counts.has_resumable_search);
  EXPECT_LT(counts.reachability, kMaxOperationCount);
}

TEST(ReachabilityTest, ProvesAnOrderOnTheSweepGraph) {
  for (const auto numbering : {StateNumbering::kBreadthFirst, StateNumbering::kDepthFirst}) {
    const Automaton input =
        make_generator({.family = "ids", .state_count = 20'000, .symbol_count = 8, .numbering = numbering})
            ->generate_automaton();
    EXPECT_FALSE(
        check_search(input, kRankCount, /*shares_memory=*/false, {.min_swept_state_count = 0}).has_depths);
  }
}

// The replicas need over twice the memory that the ranks have for them.
TEST(ReachabilityTest, LoadsClustersInTurnIfTheyDoNotFitAtOnce) {
  RandomEngine random(1);
  const Automaton input = make_two_way_counter(random, 6, 10 * kDepth);
  EXPECT_LT(check_search(input, 4, /*shares_memory=*/false,
                         {.batch_record_count = to_id(input.shape.state_count / 2)}, /*bytes_per_state=*/1)
                .get_maximum(),
            kDepth / 2);
}

}  // namespace
}  // namespace dfamin
