#include <numeric>

#include "tests/support/moore.h"
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

/// Returns the automata of 3 states, 2 symbols and 2 labels whose states are all reachable, except those
/// that differ from a listed one only by an exchange of the labels or of the symbols.
std::vector<Automaton> list_tiny_automata() {
  std::vector<Automaton> automata;
  for (StateId labels = 0; labels < 4; ++labels) {
    for (StateId first = 0; first < 27; ++first) {
      for (StateId second = first; second < 27; ++second) {
        Automaton automaton = make_automaton({{0, first % 3, second % 3},
                                              {labels % 2, first / 3 % 3, second / 3 % 3},
                                              {labels / 2, first / 9, second / 9}});
        if (find_reachable_with_queue(automaton) == std::vector<bool>(3, true))
          automata.push_back(std::move(automaton));
      }
    }
  }
  return automata;
}

/// Returns all trees of 3 states with birth rounds 0 to 2 in which parents are older than their children.
std::vector<std::vector<Lineage>> list_tiny_lineages() {
  std::vector<std::vector<Lineage>> lineages;
  std::array<StateId, 3> states{0, 1, 2};
  do {
    for (std::uint32_t rounds = 0; rounds < 9; ++rounds) {
      std::vector<Lineage> lineage(3);
      lineage[states[1]] = {states[0], rounds / 3};
      lineage[states[2]] = {states[0], rounds % 3};
      if (states[1] < states[2]) lineages.push_back(lineage);
      lineage[states[2]].parent = states[1];
      if (rounds / 3 < rounds % 3) lineages.push_back(lineage);
    }
  } while (std::next_permutation(states.begin(), states.end()));
  return lineages;
}

/// State s has label 1 only at the end of the chain, and is split off in round `state_count` - 1 - s.
/// Symbol 1 leads to state 0.
Automaton make_chain(StateId state_count) {
  std::vector<std::vector<StateId>> rows(state_count, {1, state_count - 1, 0});
  for (StateId state = 0; state + 1 < state_count; ++state) rows[state] = {0, state + 1, 0};
  return make_automaton(rows);
}

TEST(MinimalityTest, SomeLineageIsAcceptedExactlyIfTinyAutomatonIsMinimal) {
  const std::vector<std::vector<Lineage>> lineages = list_tiny_lineages();
  for (const Automaton& automaton : list_tiny_automata()) {
    const bool is_accepted = std::ranges::any_of(lineages, [&](const std::vector<Lineage>& lineage) {
      return StoredProof(claim_minimal(automaton, lineage)).get_verdict() == kAccepted;
    });
    ASSERT_EQ(is_accepted, minimize_with_moore(automaton).output == automaton)
        << testing::PrintToString(automaton.rows.labels) << testing::PrintToString(automaton.rows.targets);
  }
}

TEST(MinimalityTest, RejectsMissedMerge) {
  const Automaton automaton = make_automaton({{0, 1, 2}, {1, 1, 1}, {1, 2, 2}});
  expect_verdict(claim_minimal(automaton, {{}, {0, 0}, {0, 0}}),
                 "two subblocks of a split have equal signatures");
  expect_verdict(claim_minimal(automaton, {{}, {0, 0}, {1, 1}}),
                 "two subblocks of a split have equal signatures");
  expect_verdict(claim_minimal(automaton, {{}, {0, 0}, {0, 1}}), "differs from its parent");
}

TEST(MinimalityTest, RejectsMalformedLineages) {
  const Automaton chain = make_chain(3);
  expect_verdict(claim_minimal(chain, {{}, {0, 1}, {0, 0}}), kAccepted);
  expect_verdict(claim_minimal(chain, {{}, {}, {0, 0}}), "has 2 roots");
  expect_verdict(claim_minimal(chain, {{1, 0}, {2, 1}, {0, 2}}), "the lineage");
  expect_verdict(claim_minimal(chain, {{}, {3, 1}, {0, 0}}), "has parent 3");
  expect_verdict(claim_minimal(chain, {{}, {0, 0xFFFFFFFE}, {0, 0}}), "birth_round 4294967294");
  expect_verdict(claim_minimal(chain, {{}, {2, 0}, {0, 0}}), "not younger than its parent");
  expect_verdict(claim_minimal(chain, {{}, {1, 100}, {0, 0}}), "lineage");
  expect_verdict(claim_minimal(chain, {{}, {2, 101}, {1, 100}}), "lineage");
  expect_verdict(claim_minimal(chain, {{}, {0, 1}}), "has no piece");
}

TEST(MinimalityTest, ChecksParentWithChildrenInManyRounds) {
  constexpr StateId kStateCount = 3000;
  std::vector<Lineage> lineage(kStateCount);
  for (StateId state = 1; state < kStateCount; ++state) lineage[state] = {0, kStateCount - 1 - state};
  expect_verdict(claim_minimal(make_chain(kStateCount), lineage), kAccepted);
  std::swap(lineage[1000], lineage[1001]);
  expect_verdict(claim_minimal(make_chain(kStateCount), lineage), "minimality is not proved");
}

TEST(MinimalityTest, ChecksParentWithManyChildrenInOneRound) {
  constexpr StateId kStateCount = 3000;
  Automaton automaton = make_chain(kStateCount);
  std::iota(automaton.rows.labels.begin(), automaton.rows.labels.end(), 0);
  std::vector<Lineage> lineage(kStateCount, {0, 0});
  lineage[0] = {};
  expect_verdict(claim_minimal(automaton, lineage), kAccepted);
  --automaton.rows.labels.back();
  expect_verdict(claim_minimal(automaton, lineage), "two subblocks of a split have equal signatures");
}

TEST(MinimalityTest, LimitsLineageDepth) {
  for (const StateId depth : {kMaxLineageDepth, kMaxLineageDepth + 1}) {
    std::vector<Lineage> lineage(depth + 1);
    for (StateId state = 0; state < depth; ++state) lineage[state] = {state + 1, depth - 1 - state};
    expect_verdict(claim_minimal(make_chain(depth + 1), lineage),
                   depth == kMaxLineageDepth ? kAccepted : "depth above 128");
  }
}

TEST(MinimalityTest, RejectsEveryChangedBirthRound) {
  std::mt19937 random(1);
  for (std::uint32_t iteration = 0; iteration < 200; ++iteration) {
    Proof proof = build_proof(generate_automaton(random, 100));
    Lineage& origin = proof.lineage[random() % proof.lineage.size()];
    if (origin.parent == kNoState) continue;
    origin.birth_round ^= 1 + random() % 3;
    ASSERT_NE(StoredProof(proof).get_verdict({.rank_count = 1 + iteration % 3}), kAccepted)
        << "iteration " << iteration;
  }
}

}  // namespace
}  // namespace dfamin
