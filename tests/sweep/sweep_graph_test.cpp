#include "refine/sweep/sweep_graph.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "generate/generator.h"
#include "refine/sweep/change_codec.h"
#include "tests/support/swept_ranks.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

/// Each row is a random earlier one, with up to `max_change_count` ranges of symbols redirected.
Automaton make_similar_rows(StateId state_count, std::uint32_t symbol_count, unsigned max_change_count) {
  std::mt19937_64 random(symbol_count);
  Automaton input{.shape = {state_count, symbol_count, 0}};
  input.rows.resize_rows(state_count, symbol_count);
  std::ranges::fill(input.rows.labels, 0);
  std::ranges::fill(input.rows.get_row(0), state_count - 1);
  for (StateId state = 1; state < state_count; ++state) {
    const std::span row = input.rows.get_row(state);
    std::ranges::copy(input.rows.get_row(state - 1 - random() % std::min<StateId>(state, 50)), row.begin());
    for (std::size_t count = random() % (max_change_count + 1); count > 0; --count) {
      const std::size_t first = random() % symbol_count;
      const std::size_t size = random() % 4 == 0 ? 1 + random() % (symbol_count - first) : 1;
      const StateId target = random() % 3 == 0 ? row[random() % symbol_count] : random() % state_count;
      std::ranges::fill(row.subspan(first, size), target);
    }
  }
  return input;
}

/// Zeros, small values and values of 64 bits.
std::uint64_t get_value(StateId state) { return state % 3 == 0 ? 0 : mix_bits(state) >> state % 64; }
bool is_selected_state(StateId state) { return mix_bits(state) % 4 != 0; }

void expect_pushed_values(const Shard& shard, const Ghosts& ghosts, Buffer<std::uint64_t>& values) {
  values.assign(ghosts.get_slot_count(), 7);
  for (Slot slot = 0; slot < shard.local_state_count; ++slot)
    values[slot] = get_value(ghosts.get_state(slot));
  const std::vector<Summary> summaries = ghosts.push_values<std::uint64_t>(values, Summary{shard.rank});
  EXPECT_EQ(sum_summaries(summaries, 0), shard.rank_count * (shard.rank_count - 1) / 2);
  for (Slot slot = 0; slot < values.size(); ++slot)
    ASSERT_EQ(values[slot], get_value(ghosts.get_state(slot)));
}

/// Ranges of 1,000 states alternate between dense and sparse values.
void expect_pushed_changes(const Shard& shard, const Ghosts& ghosts) {
  const auto get_change = [](StateId state) {
    return state / 1000 % 2 == 0 || state % 20 == 0 ? get_low_bits(get_value(state)) : 0;
  };
  Buffer<std::uint32_t> values(ghosts.get_slot_count(), 7);
  for (Slot slot = 0; slot < shard.local_state_count; ++slot)
    values[slot] = get_change(ghosts.get_state(slot));
  ghosts.push_values<std::uint32_t, ChangeCodec>(values);
  for (Slot slot = 0; slot < values.size(); ++slot)
    ASSERT_EQ(values[slot], get_change(ghosts.get_state(slot)));
}

void expect_sums(const Automaton& input, const Shard& shard, const SweepGraph& graph,
                 std::span<const std::uint64_t> values) {
  Buffer<std::uint64_t> coefficients;
  for (std::uint32_t symbol = 0; symbol < input.shape.symbol_count; ++symbol)
    coefficients.push_back(mix_bits(symbol));
  for (const Chunk& chunk : shard.chunks) {
    const std::span sums = graph.sum_rows(chunk, coefficients, values);
    ASSERT_EQ(sums.size(), chunk.state_count);
    for (std::size_t row = 0; row < sums.size(); ++row) {
      std::uint64_t expected = 0;
      for (std::size_t symbol = 0; symbol < coefficients.size(); ++symbol)
        expected += coefficients[symbol] * get_value(input.rows.get_row(chunk.first_state + row)[symbol]);
      ASSERT_EQ(sums[row], expected);
    }
  }
}

void expect_targets(const Automaton& input, const Chunk& chunk, const SweepGraph& graph) {
  const Ghosts& ghosts = graph.get_ghosts();
  const auto is_selected = [&](Slot slot) { return is_selected_state(ghosts.get_state(slot)); };
  const std::uint32_t symbol = mix_bits(chunk.first_state) % input.shape.symbol_count;
  const std::uint32_t first_symbol = symbol / kSymbolsPerMask * kSymbolsPerMask;
  const std::span targets = graph.find_targets(chunk, symbol);
  const std::span masks = graph.mask_symbols(chunk, first_symbol, is_selected);
  const RowTargets& lists = graph.list_targets(chunk, is_selected);
  for (std::size_t row = 0; row < chunk.state_count; ++row) {
    const std::span states = input.rows.get_row(chunk.first_state + row);
    ASSERT_EQ(ghosts.get_state(targets[row]), states[symbol]);
    SymbolMask expected_mask = 0;
    std::set<StateId> expected_states;
    for (std::size_t index = 0; index < states.size(); ++index) {
      if (!is_selected_state(states[index])) continue;
      expected_states.insert(states[index]);
      if (index - first_symbol < kSymbolsPerMask) expected_mask |= SymbolMask{1} << (index - first_symbol);
    }
    ASSERT_EQ(masks[row], expected_mask);
    std::multiset<StateId> listed_states;
    for (const Slot slot : lists.get_targets(row)) listed_states.insert(ghosts.get_state(slot));
    ASSERT_TRUE(std::ranges::equal(listed_states, expected_states));
  }
  for (std::size_t index = 0; index < lists.slots.size(); ++index) {
    ASSERT_GE(index, lists.offsets[lists.rows[index]]);
    ASSERT_LT(index, lists.offsets[lists.rows[index] + 1]);
  }
}

void expect_targets_of_selected_rows(const Automaton& input, const Chunk& chunk, const SweepGraph& graph) {
  const auto is_selected = [](RowOffset row, RowOffset /*reference*/) { return mix_bits(row) % 7 == 0; };
  std::vector<std::multiset<StateId>> targets(chunk.state_count);
  graph.for_each_target(chunk, is_selected, [&](RowOffset row, Slot slot) {
    targets[row].insert(graph.get_ghosts().get_state(slot));
  });
  for (RowOffset row = 0; row < chunk.state_count; ++row) {
    const std::span states = input.rows.get_row(chunk.first_state + row);
    const std::set<StateId> expected(states.begin(), is_selected(row, row) ? states.end() : states.begin());
    ASSERT_TRUE(std::ranges::equal(targets[row], expected)) << "row " << row;
  }
}

Buffer<std::uint32_t> count_predecessors_naively(const Automaton& input) {
  Buffer<std::uint32_t> counts(input.shape.state_count, 0);
  for (StateId state = 0; state < input.shape.state_count; ++state) {
    const std::span row = input.rows.get_row(state);
    for (const StateId target : std::set(row.begin(), row.end())) ++counts[target];
  }
  return counts;
}

/// Compares every operation with the dense rows. Returns the bytes in memory.
std::uint64_t check_graph(const Automaton& input, Rank rank_count, const RankMemory& memory = {}) {
  const Buffer<std::uint32_t> expected_counts = count_predecessors_naively(input);
  std::atomic<std::uint64_t> memory_bytes = 0;
  const auto check_rank = [&](const Shard& shard, const SweepGraph& graph) {
    memory_bytes += graph.get_memory_bytes();
    Buffer<std::uint64_t> values;
    expect_pushed_values(shard, graph.get_ghosts(), values);
    expect_pushed_changes(shard, graph.get_ghosts());
    expect_sums(input, shard, graph, values);
    for (const Chunk& chunk : shard.chunks) expect_targets(input, chunk, graph);
    for (const Chunk& chunk : shard.chunks) expect_targets_of_selected_rows(input, chunk, graph);
    Buffer<std::uint32_t> counts = graph.count_predecessors();
    graph.get_ghosts().reduce_values<std::uint32_t>(counts, std::plus());
    for (LocalIndex index{}; index < shard.local_state_count; ++index)
      ASSERT_EQ(counts[index], expected_counts[shard.get_state(index)]);
  };
  run_on_swept_ranks(input, rank_count, check_rank, memory);
  return memory_bytes;
}

TEST(SweepGraph, MatchesDenseRowsOfAnySymbolCount) {
  for (const std::uint32_t symbol_count : {1, 2, 17, 64, 65, 200}) {
    for (const Rank rank_count : {1, 5}) {
      SCOPED_TRACE(testing::Message() << symbol_count << " symbols on " << rank_count << " ranks");
      check_graph(make_similar_rows(5003, symbol_count, 4), rank_count);
    }
  }
}

TEST(SweepGraph, MatchesDenseRowsOfGeneratedFamilies) {
  for (const char* family : {"ids", "sink", "random"}) {
    SCOPED_TRACE(family);
    check_graph(make_generator({.family = family, .state_count = 10000})->generate_automaton(), 7);
  }
}

TEST(SweepGraph, AllowsRanksWithoutStates) {
  for (const StateId state_count : {1, 2, 9}) check_graph(make_similar_rows(state_count, 3, 2), 8);
}

TEST(SweepGraph, ListsSparseTargetChunksOfManyRanks) { check_graph(make_similar_rows(70000, 8, 6), 64); }

TEST(SweepGraph, SplitsChunksWithManyPatchesIntoParts) {
  Automaton input = make_similar_rows(66000, 256, 4);
  for (std::size_t index = 100 * 256; index < 900 * 256; ++index)
    input.rows.targets[index] = mix_bits(index) % 66000;
  std::ranges::copy(input.rows.get_row(50), input.rows.get_row(1000).begin());  // Refers to an earlier part.
  run_on_swept_ranks(input, 2, [&](const Shard& shard, const SweepGraph& graph) {
    std::size_t part_count = 0;
    graph.for_each_part(shard.chunks[0], [&](const DeltaRows&) { ++part_count; });
    EXPECT_EQ(part_count, shard.chunks[0].first_state == 0 ? 2 : 1);
  });
  check_graph(input, 2);
}

TEST(SweepGraph, FindsTheChunksThatANonzeroValueAffects) {
  const Automaton input = make_generator({.family = "ids", .state_count = 50000})->generate_automaton();
  std::atomic<std::size_t> skipped_count = 0;
  run_on_swept_ranks(input, 3, [&](const Shard& shard, const SweepGraph& graph) {
    for (Slot slot = 0; slot < graph.get_slot_count(); slot += 997) {
      Buffer<std::uint8_t> values(graph.get_slot_count(), 0);
      values[slot] = 1;
      const Bitmap is_affected = graph.find_affected_chunks<std::uint8_t>(values);
      for (std::size_t index = 0; index < shard.chunks.size(); ++index) {
        if (is_affected.test_bit(index)) continue;
        ++skipped_count;
        const Chunk& chunk = shard.chunks[index];
        const std::span targets(input.rows.get_row(chunk.first_state).data(),
                                chunk.state_count * input.shape.symbol_count);
        ASSERT_EQ(std::ranges::count(targets, graph.get_ghosts().get_state(slot)), 0);
      }
    }
  });
  EXPECT_GT(skipped_count, 500);
}

TEST(SweepGraph, SpillsRowsAndSlicesMessagesIfMemoryIsShort) {
  const TemporaryDirectory directory;
  ScratchSpace space(directory.get_path() / "scratch");
  const Automaton input = make_similar_rows(20000, 64, 4);
  const std::uint64_t ample_bytes = check_graph(input, 3, {.scratch_space = &space});
  EXPECT_LT(check_graph(input, 3, {1, &space}), ample_bytes / 4);
  space.begin_epoch(std::filesystem::space(directory.get_path()).capacity);
  EXPECT_EQ(check_graph(input, 3, {1, &space}), ample_bytes);
}

}  // namespace
}  // namespace dfamin
