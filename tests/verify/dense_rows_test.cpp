// Rows of 16 or more patches take the vectorized paths.
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

constexpr StateId kSymbolCount = 20;

/// Layers of four states. Symbol 0 leads to the next state, symbol 1 to the next layer, and the others to
/// random earlier states. Only the last layer has labels, so each round splits one layer.
Automaton make_layered_automaton(StateId state_count) {
  std::mt19937 random(1);
  std::vector<std::vector<StateId>> rows(state_count);
  for (StateId state = 0; state < state_count; ++state) {
    rows[state] = {state + 4 < state_count ? 0 : state, (state + 1) % state_count, (state + 4) % state_count};
    while (rows[state].size() <= kSymbolCount) rows[state].push_back(random() % (state + 1));
  }
  return make_automaton(rows);
}

TEST(DenseRowsTest, AcceptsOnlyCorrectLineageWithManySplits) {
  constexpr StateId kStateCount = 4000;
  std::vector<Lineage> lineage(kStateCount);
  for (StateId state = 1; state < kStateCount; ++state) lineage[state] = {0, (kStateCount - 1 - state) / 4};
  Proof proof = claim_minimal(make_layered_automaton(kStateCount), lineage);
  expect_verdict(proof, kAccepted);
  std::swap(proof.lineage[1003], proof.lineage[1004]);
  expect_verdict(proof, "minimality is not proved");
}

TEST(DenseRowsTest, ChecksEdgesToDistantMember) {
  constexpr StateId kCopy = 600;
  Automaton input = make_layered_automaton(800);
  std::ranges::copy(input.rows.get_row(5), input.rows.get_row(kCopy).begin());
  for (StateId state = 700; state < 800; ++state) input.rows.get_row(state)[2] = kCopy;
  Proof proof = build_proof(input);
  ASSERT_EQ(proof.state_map[kCopy], 5);
  expect_verdict(proof, kAccepted);
  proof.output.rows.get_row(proof.state_map[790])[2] += 512;
  expect_verdict(proof, "and its members have different rows");
}

TEST(DenseRowsTest, EdgesFromDeeperStatesProveNothing) {
  Proof proof = build_proof(make_layered_automaton(200));
  proof.search_depths[100] = 1;
  expect_verdict(proof, "state 100 is mapped but not proved reachable");
}

}  // namespace
}  // namespace dfamin
