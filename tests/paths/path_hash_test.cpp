#include "refine/paths/path_hash.h"

#include <gmock/gmock.h>

#include <map>
#include <mutex>
#include <numeric>
#include <random>
#include <set>

#include "refine/paths/symbol_votes.h"
#include "tests/engine/faulty_communicator.h"
#include "tests/paths/naive_hashes.h"
#include "tests/support/swept_ranks.h"

namespace dfamin {
namespace {

constexpr StateId kStateCount = 6000;
constexpr std::uint32_t kSymbolCount = 70;

/// Symbol 0 is a permutation with long cycles, and symbol s leads to one state in about s.
Automaton make_input() {
  Automaton input{.shape = {kStateCount, kSymbolCount, 0}};
  input.rows.resize_rows(kStateCount, kSymbolCount);
  input.rows.labels.assign(kStateCount, 0);
  for (StateId state = 0; state < kStateCount; ++state) {
    input.rows.get_row(state)[0] = (state + 1234) % kStateCount;
    for (std::uint32_t symbol = 1; symbol < kSymbolCount; ++symbol)
      input.rows.get_row(state)[symbol] = to_id(mix_bits(fold_pair(state / symbol, symbol)) % kStateCount);
  }
  return input;
}

StateId get_child_index(StateId state) { return mix_bits(state) % 7 == 0 ? 1 + state % 5 : 0; }
bool is_alone(StateId state) { return mix_bits(state) % 101 == 0 && state % 2 == 0; }
bool was_renumbered(StateId state) { return mix_bits(state + kStateCount) % 50 == 0; }

/// The ghosts have the old child indexes, as after a split.
SweepStates make_states(const Shard& shard, const SweepGraph& graph) {
  SweepStates states;
  for (Slot slot = 0; slot < graph.get_slot_count(); ++slot) {
    const StateId state = graph.get_ghosts().get_state(slot);
    const bool is_local = slot < shard.local_state_count;
    states.child_indexes.push_back(
        narrow_cast(is_local ? get_child_index(state) : StateId{was_renumbered(state)}));
    if (is_local) states.flags.push_back(is_alone(state) * kIsAlone | was_renumbered(state) * kWasRenumbered);
  }
  return states;
}

struct HashResult {
  std::vector<PathLane> lanes;
  std::map<std::pair<StateId, std::uint32_t>, std::uint64_t> values;  ///< By state and lane.
  std::vector<std::uint64_t> terms = std::vector<std::uint64_t>(kStateCount);

  bool operator==(const HashResult&) const = default;
};

HashResult run_hash(const Automaton& input, const std::vector<PathLane>& lanes, Rank rank_count,
                    const PathLimits& limits) {
  HashResult result;
  std::mutex mutex;
  run_on_swept_ranks(input, rank_count, [&](const Shard& shard, const SweepGraph& graph) {
    SweepStates states = make_states(shard, graph);
    const PathHash hash(shard, graph, states, lanes);
    const Buffer<std::uint64_t> terms =
        hash.compute_terms(limits, [&](std::uint32_t lane, LocalIndex index, std::uint64_t value) {
          const std::lock_guard lock(mutex);
          result.values[{shard.get_state(index), lane}] = value;
        });
    for (LocalIndex index{}; index < terms.size(); ++index)
      result.terms[shard.get_state(index)] = terms[index];
    if (shard.rank == 0) result.lanes = hash.get_lanes();
  });
  return result;
}

void check_equations(const Automaton& input, const HashResult& result) {
  std::set<std::pair<StateId, std::uint32_t>> read_nodes;
  const auto get_successor_value = [&](StateId state, const PathLane& lane) {
    const std::pair node(input.rows.get_row(state)[lane.symbol], lane.next_lane);
    read_nodes.insert(node);
    return result.values.at(node);
  };
  for (const auto& [node, value] : result.values) {
    const auto [state, lane] = node;
    ASSERT_EQ(value,
              evaluate_hash_equation(get_child_index(state),
                                     is_alone(state) ? 0 : get_successor_value(state, result.lanes[lane])));
  }
  const std::vector<std::uint64_t> zeros(result.lanes.size());
  std::map<std::vector<std::uint64_t>, std::uint64_t> terms{{zeros, 0}};
  std::set<std::uint64_t> distinct_terms{0};
  for (StateId state = 0; state < kStateCount; ++state) {
    std::vector<std::uint64_t> values = zeros;
    for (std::size_t lane = 0; lane < values.size() && !is_alone(state); ++lane)
      values[lane] = get_successor_value(state, result.lanes[lane]);
    ASSERT_EQ(terms.emplace(values, result.terms[state]).first->second, result.terms[state]);
    distinct_terms.insert(result.terms[state]);
  }
  EXPECT_EQ(distinct_terms.size(), terms.size());
  EXPECT_EQ(read_nodes.size(), result.values.size());
}

TEST(PathHashTest, SolvesTheEquationsOfSymbolsAndWordsOnAnyRanks) {
  const Automaton input = make_input();
  for (const std::vector<PathLane>& lanes : std::vector<std::vector<PathLane>>{
           {{0, 0}}, {{1, 0}}, {{69, 0}}, {{5, 0}, {9, 1}}, {{3, 1}, {4, 2}, {4, 0}, {66, 3}}}) {
    const HashResult expected = run_hash(input, lanes, 1, kTestedLimits[0]);
    EXPECT_EQ(expected.lanes, lanes);
    check_equations(input, expected);
    for (const Rank rank_count : {3, 8}) {
      for (const PathLimits& limits : kTestedLimits)
        EXPECT_TRUE(run_hash(input, lanes, rank_count, limits) == expected) << rank_count << " ranks";
    }
  }
}

// Two exchanges find the nodes. Symbol 0 has cycles of 3,000 states.
TEST(PathHashTest, TakesOneExchangeForGatheredNodesOrForEachDoubling) {
  run_on_swept_ranks(make_input(), 5, [&](const Shard& shard, const SweepGraph& graph) {
    const auto count_exchanges = [&](const PathLimits& limits) {
      FaultyCommunicator communicator(shard.communicator, {});
      const Shard counted_shard(communicator, shard.store, shard.placement);
      SweepStates states = make_states(shard, graph);
      PathHash(counted_shard, graph, states, {{0, 0}}).compute_terms(limits, [](auto...) {});
      return communicator.get_operation_count();
    };
    EXPECT_EQ(count_exchanges(kTestedLimits[1]), 2 + 1);
    EXPECT_LE(count_exchanges(kTestedLimits[0]), 2 + 14);
  });
}

TEST(PathHashTest, KeepsOneLaneIfThereAreMoreNodesThanStates) {
  const Automaton input = make_input();
  for (const Rank rank_count : {1, 5}) {
    const HashResult result = run_hash(input, {{0, 1}, {2, 0}}, rank_count, kTestedLimits[0]);
    EXPECT_THAT(result.lanes, testing::ElementsAre(PathLane{0, 0}));
    check_equations(input, result);
  }
}

TEST(SymbolVotesTest, EqualTheNaiveSumsOnEveryRank) {
  const Automaton input = make_input();
  const std::vector<std::uint32_t> ranking{65, 9};
  std::vector<std::uint64_t> supports(kSymbolCount);
  std::vector<std::uint64_t> choices(kSymbolCount);
  for (StateId state = 0; state < kStateCount; ++state) {
    std::array<std::vector<std::uint32_t>, 2> groups;
    for (std::uint32_t symbol = 0; symbol < kSymbolCount && get_child_index(state) != 0; ++symbol) {
      if (was_renumbered(input.rows.get_row(state)[symbol])) groups[symbol / 64].push_back(symbol);
    }
    for (const std::vector<std::uint32_t>& symbols : groups) {
      if (symbols.empty()) continue;
      const std::uint64_t weight = symbols.size() << state % 3;
      for (const std::uint32_t symbol : symbols) supports[symbol] += weight;
      const auto ranked = std::ranges::find_first_of(ranking, symbols);
      choices[ranked != ranking.end() ? *ranked : symbols[0]] += weight;
    }
  }
  for (const Rank rank_count : {1, 4}) {
    run_on_swept_ranks(input, rank_count, [&](const Shard& shard, const SweepGraph& graph) {
      Buffer<std::uint8_t> exponents;
      for (LocalIndex index{}; index < shard.local_state_count; ++index)
        exponents.push_back(shard.get_state(index) % 3);
      SymbolVotes votes = count_votes(shard, graph, make_states(shard, graph), exponents, {}, ranking);
      Outbox<std::byte> messages(rank_count, Bytes(shard.rank, std::byte{7}));
      const std::vector<Summary> summaries = exchange_with_votes(shard, messages, {shard.rank}, votes);
      EXPECT_THAT(votes.get_supports(), testing::ElementsAreArray(supports));
      EXPECT_THAT(votes.get_choices(), testing::ElementsAreArray(choices));
      for (Rank rank = 0; rank < rank_count; ++rank) {
        EXPECT_TRUE(messages[rank] == Bytes(rank, std::byte{7}));
        EXPECT_EQ(summaries[rank][0], rank);
      }
    });
  }
}

TEST(SymbolVotesTest, AreSampledEquallyOnAnyRanksAndWithoutBias) {
  constexpr std::uint64_t kSeedCount = 200;
  const Automaton input = make_input();
  std::uint64_t voter_count = 0;
  for (StateId state = 0; state < kStateCount; ++state) voter_count += get_child_index(state) != 0 ? 1 : 0;
  const auto sum_votes = [&](Rank rank_count, std::uint64_t total_weight) {
    std::vector<std::uint64_t> sums(kSeedCount);
    std::mutex mutex;
    run_on_swept_ranks(input, rank_count, [&](const Shard& shard, const SweepGraph& graph) {
      const SweepStates states = make_states(shard, graph);
      const Buffer<std::uint8_t> exponents(shard.local_state_count, 0);
      for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
        const SymbolVotes votes =
            count_votes(shard, graph, states, exponents, {total_weight, seed, /*chunk_count=*/4}, {});
        const std::lock_guard lock(mutex);
        for (const std::uint64_t choice : votes.get_choices()) sums[seed] += choice;
      }
    });
    return sums;
  };
  const auto expected = static_cast<double>(sum_votes(1, /*total_weight=*/0)[0]);
  const std::vector<std::uint64_t> sums = sum_votes(1, voter_count);
  EXPECT_EQ(sum_votes(4, voter_count), sums);
  EXPECT_LT(std::ranges::min(sums), std::ranges::max(sums));
  EXPECT_NEAR(static_cast<double>(std::reduce(sums.begin(), sums.end())) / kSeedCount, expected,
              expected / 8);
}

}  // namespace
}  // namespace dfamin
