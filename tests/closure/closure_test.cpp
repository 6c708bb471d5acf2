#include "refine/closure/closure.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "refine/sweep_states.h"
#include "tests/support/swept_ranks.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

constexpr RegionOptions kSmallRegions{
    .region_edge_count = 16, .max_region_edge_count = 64, .min_slice_bits = 0, .min_buffer_bytes = 0};

/// All transitions lead to state 0, except those that `fill_row(state, row)` overwrites.
Automaton make_automaton(StateId state_count, std::uint32_t symbol_count, auto fill_row) {
  Automaton input{.shape = {state_count, symbol_count, 0}};
  input.rows.resize_rows(state_count, symbol_count);
  std::ranges::fill(input.rows.labels, 0);
  std::ranges::fill(input.rows.targets, 0);
  for (StateId state = 0; state < state_count; ++state) fill_row(state, input.rows.get_row(state));
  return input;
}

/// Interleaved chains, as in a breadth-first numbering, with some random transitions and loops.
Automaton make_merging_chains(StateId state_count, StateId chain_count, unsigned merge_period) {
  std::mt19937_64 random(state_count);
  return make_automaton(state_count, 4, [&](StateId state, std::span<StateId> row) {
    if (state + chain_count < state_count) row[0] = state + chain_count;
    if (random() % merge_period == 0) row[1] = random() % state_count;
    if (random() % merge_period == 0) row[2] = state;
  });
}

Automaton make_random_automaton(StateId state_count, std::uint32_t symbol_count) {
  std::mt19937_64 random(symbol_count);
  return make_automaton(state_count, symbol_count, [&](StateId, std::span<StateId> row) {
    for (StateId& target : row) target = random() % state_count;
  });
}

Automaton make_tree(StateId state_count, std::uint32_t fan_out) {
  return make_automaton(state_count, fan_out, [&](StateId state, std::span<StateId> row) {
    for (StateId child = 0; child < fan_out; ++child) {
      if (const StateId target = state * fan_out + child + 1; target < state_count) row[child] = target;
    }
  });
}

/// The states from 1 on form one cycle.
Automaton make_cycle(StateId state_count) {
  return make_automaton(state_count, 2, [&](StateId state, std::span<StateId> row) {
    if (state != 0) row[0] = state % (state_count - 1) + 1;
  });
}

/// The input of closure number `step`. The singletons grow, and the sources thin out.
struct ClosureInput {
  bool is_singleton(StateId state) const { return mix_bits(state) % 40 < step * step; }
  ClosureValue get_source(StateId state, Radius radius) const {
    const std::uint64_t hash = mix_bits(fold_pair(step + 1, state));
    if (radius == 0 || hash % (2U << 2 * step) != 0) return 0;
    if (hash >> 20 & 1) return make_source_value(state, radius);
    return narrow_cast(1 + (hash >> 21) % radius) * kLengthUnit | narrow_cast(hash >> 48);
  }

  unsigned step;
};

/// Iterates the equation of closure_value.h over all transitions.
Buffer<ClosureValue> solve_naively(const Automaton& input, const ClosureInput& closure,
                                   std::span<const Radius> radii) {
  Buffer<ClosureValue> values(radii.size());
  for (StateId state = 0; state < values.size(); ++state)
    values[state] = closure.get_source(state, radii[state]);
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (StateId state = to_id(values.size()); state-- > 0;) {
      if (closure.is_singleton(state)) continue;
      for (const StateId target : input.rows.get_row(state)) {
        has_changed |= pass_value(values[target]) > values[state];
        values[state] = std::max(values[state], pass_value(values[target]));
      }
    }
  }
  return values;
}

void send_sources_with_message(const Shard& shard, Closure& closure) {
  const auto get_message = [](Rank sender, Rank receiver) {
    return Bytes((sender + receiver) % 3, std::byte(sender));
  };
  Outbox<std::byte> messages;
  for (Rank rank = 0; rank < shard.rank_count; ++rank) messages.push_back(get_message(shard.rank, rank));
  closure.send_sources_with(messages, [&](Outbox<std::byte>& outbox) {
    outbox = shard.communicator.exchange_bytes(std::move(outbox), 0, {}).messages;
  });
  for (Rank rank = 0; rank < shard.rank_count; ++rank)
    EXPECT_TRUE(messages[rank] == get_message(rank, shard.rank));
}

/// The steps take turns: the sources travel alone, with a message, or alone after an abandoned closure.
void solve_closure(const Shard& shard, Regions& regions, unsigned step, std::span<ClosureValue> values,
                   std::span<std::uint8_t> flags) {
  std::optional<Closure> closure(std::in_place, regions, values, flags);
  if (step % 3 != 0) send_sources_with_message(shard, *closure);
  if (step % 3 == 2) closure.emplace(regions, values, flags);
  closure->solve_equation();
}

struct Outcome {
  Buffer<Radius> radii;
  Buffer<std::uint8_t> weight_exponents;
};

/// Compares the closures from `first_step` on with solve_naively. Unless that is 0, the regions are restored
/// from their records, as after a recovery.
Outcome check_closures(const Automaton& input, const RegionOptions& options, Rank rank_count,
                       const RankMemory& memory = {}, unsigned first_step = 0) {
  constexpr unsigned kStepCount = 5;
  const std::size_t state_count = input.shape.state_count;
  Outcome outcome{Buffer<Radius>(state_count), Buffer<std::uint8_t>(state_count)};
  std::vector solutions(kStepCount, Buffer<ClosureValue>(state_count));
  const auto run_rank = [&](const Shard& shard, const SweepGraph& graph) {
    Regions built(shard, graph, options);
    Regions regions = first_step == 0
                          ? std::move(built)
                          : Regions(shard, graph, options, Buffer<std::uint32_t>(built.get_region_weights()),
                                    built.list_records());
    for (LocalIndex index{}; index < shard.local_state_count; ++index) {
      outcome.radii[shard.get_state(index)] = regions.get_radii()[index];
      outcome.weight_exponents[shard.get_state(index)] = regions.get_weight_exponents()[index];
    }
    Buffer<std::uint8_t> flags(shard.local_state_count, 0);
    for (ClosureInput closure{first_step}; closure.step < kStepCount; ++closure.step) {
      Buffer<ClosureValue> sources(shard.local_state_count);
      for (LocalIndex index{}; index < sources.size(); ++index) {
        sources[index] = closure.get_source(shard.get_state(index), regions.get_radii()[index]);
        flags[index] =
            (flags[index] & ~kHasRisen) | (closure.is_singleton(shard.get_state(index)) ? kIsAlone : 0);
      }
      Buffer<ClosureValue> values = sources;
      solve_closure(shard, regions, closure.step, values, flags);
      std::size_t wrong_bit_count = 0;
      for (LocalIndex index{}; index < values.size(); ++index) {
        solutions[closure.step][shard.get_state(index)] = values[index];
        wrong_bit_count += ((flags[index] & kHasRisen) != 0) != (values[index] != sources[index]) ? 1 : 0;
      }
      EXPECT_EQ(wrong_bit_count, 0U);
    }
  };
  run_on_swept_ranks(input, rank_count, run_rank, memory);
  for (unsigned step = first_step; step < kStepCount; ++step)
    EXPECT_TRUE(solutions[step] == solve_naively(input, {step}, outcome.radii)) << "step " << step;
  return outcome;
}

/// Also checks that neither the rank count, nor the memory, nor a late start changes the outcome.
Outcome check_everywhere(const Automaton& input, const RegionOptions& options) {
  Outcome expected = check_closures(input, options, 1);
  const TemporaryDirectory directory;
  ScratchSpace scratch_space(directory.get_path());
  const RankMemory short_memory{.budget_bytes = 1, .scratch_space = &scratch_space};
  for (const Outcome& outcome : {check_closures(input, options, 2, {}, 2), check_closures(input, options, 7),
                                 check_closures(input, options, 3, short_memory)}) {
    EXPECT_TRUE(outcome.radii == expected.radii);
    EXPECT_TRUE(outcome.weight_exponents == expected.weight_exponents);
  }
  return expected;
}

std::uint64_t sum_radii(const Outcome& outcome) {
  return std::reduce(outcome.radii.begin(), outcome.radii.end(), std::uint64_t{0});
}

TEST(RegionsTest, SolvesMergingChains) {
  for (const unsigned merge_period : {2, 10, 200}) {
    SCOPED_TRACE(merge_period);
    const Automaton input = make_merging_chains(20000 + merge_period, 150, merge_period);
    EXPECT_GT(sum_radii(check_everywhere(input, {})), 5 * input.shape.state_count);
    EXPECT_GT(sum_radii(check_everywhere(input, kSmallRegions)), 3 * input.shape.state_count);
  }
}

TEST(RegionsTest, SolvesRandomAutomata) {
  for (const std::uint32_t symbol_count : {1, 2, 5, 70}) {
    for (const StateId state_count : {1, 2, 40, 5000}) {
      SCOPED_TRACE(testing::Message() << state_count << " states, " << symbol_count << " symbols");
      check_everywhere(make_random_automaton(state_count, symbol_count), kSmallRegions);
    }
  }
}

TEST(RegionsTest, GivesTheSameRadiiInBothIdWidths) {
  EXPECT_EQ(sum_radii(check_closures(make_merging_chains(9000, 30, 40), kSmallRegions, 4)), 4341162U);
}

TEST(RegionsTest, ReachesTheHotStateAlongAChain) {
  const Outcome outcome = check_everywhere(make_merging_chains(3000, 1, UINT32_MAX), {});
  for (StateId state = 0; state < outcome.radii.size(); ++state) ASSERT_EQ(outcome.radii[state], state);
  EXPECT_EQ(outcome.weight_exponents[0], 8);
  EXPECT_EQ(outcome.weight_exponents[1], 0);
}

TEST(RegionsTest, SaturatesTheRadius) {
  const Outcome outcome = check_closures(make_merging_chains(70000, 1, UINT32_MAX), {}, 3);
  EXPECT_EQ(outcome.radii[kMaxRadius - 1], kMaxRadius - 1);
  EXPECT_EQ(outcome.radii.back(), kMaxRadius);
}

TEST(RegionsTest, CutsALongCycleIntoBands) {
  EXPECT_EQ(check_everywhere(make_cycle(300), {}).radii[1], kMaxRadius);
  const Outcome outcome = check_everywhere(make_cycle(5000), kSmallRegions);
  EXPECT_THAT(std::span(outcome.radii).subspan(1),
              testing::Each(testing::AllOf(testing::Gt(kSmallRegions.max_region_edge_count / 2),
                                           testing::Lt(6 * kSmallRegions.max_region_edge_count))));
}

TEST(RegionsTest, DropsOnlyTheWideLevelsOfATree) {
  const Outcome outcome = check_everywhere(make_tree(4095, 2), kSmallRegions);
  EXPECT_EQ(outcome.radii[15], 4);
  EXPECT_EQ(outcome.radii.back(), 0);
}

TEST(RegionsTest, CutsATreeBelowForks) {
  EXPECT_EQ(check_everywhere(make_tree(1 + 16 + 256 + 4096, 16), kSmallRegions).radii.back(), 3);
}

TEST(RegionsTest, LowersThePredecessorLimitOfADenseAutomaton) {
  const Automaton input = make_random_automaton(4000, 10);
  const Outcome outcome = check_everywhere(input, {});
  EXPECT_GT(sum_radii(outcome), 0U);
  EXPECT_TRUE(outcome.radii == check_closures(input, {.max_predecessor_count = 8}, 2).radii);
}

TEST(RegionsTest, SpillsRegionsOnlyIfMemoryIsShort) {
  const TemporaryDirectory directory;
  std::atomic<bool> has_region_file = false;
  ScratchSpace scratch_space(directory.get_path(),
                             {.report_new_file = [&](std::string_view name, const auto&) {
                               if (name == "regions") has_region_file = true;
                             }});
  const Automaton input = make_merging_chains(30000, 100, 10);
  check_closures(input, {.min_buffer_bytes = 0}, 2,
                 {.budget_bytes = 1 << 30, .scratch_space = &scratch_space});
  EXPECT_FALSE(has_region_file);
  check_closures(input, {.min_buffer_bytes = 0}, 2,
                 {.budget_bytes = 1 << 10, .scratch_space = &scratch_space});
  EXPECT_TRUE(has_region_file);
}

TEST(RegionsTest, RefusesARecordWithoutARegion) {
  const auto run_rank = [](const Shard& shard, const SweepGraph& graph) {
    Regions(shard, graph, {}, {1, 1}, Buffer<RegionRecord>(shard.local_state_count, {.region_number = 3}));
  };
  EXPECT_THROW(run_on_swept_ranks(make_cycle(10), 1, run_rank), CorruptDataError);
}

TEST(RegionsTest, RefusesASourceBeyondItsRadius) {
  const auto run_rank = [](const Shard& shard, const SweepGraph& graph) {
    Buffer<ClosureValue> values(shard.local_state_count, 0);
    values[10] = make_source_value(1, 12);
    Buffer<std::uint8_t> flags(values.size(), 0);
    Regions regions(shard, graph, {});
    Closure(regions, values, flags).solve_equation();
  };
  EXPECT_THROW(run_on_swept_ranks(make_merging_chains(100, 1, UINT32_MAX), 1, run_rank), CorruptDataError);
}

}  // namespace
}  // namespace dfamin
