// Proofs in which a few adjacent states are the parents of almost all splits.
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

constexpr StateId kChainCount = 6;
constexpr StateId kChainLength = 80;
constexpr StateId kStateCount = kChainCount * kChainLength;

/// The states are numbered level by level. Each round splits one state from the first of each chain.
Automaton make_chains() {
  std::vector<std::vector<StateId>> rows;
  for (StateId state = 0; state < kStateCount; ++state) {
    const bool is_last = state + kChainCount >= kStateCount;
    rows.push_back({2 * (state % kChainCount) + (is_last ? 1 : 0), is_last ? state : state + kChainCount,
                    (state + 1) % kChainCount});
  }
  return make_automaton(rows);
}

std::vector<Lineage> make_chain_lineage() {
  std::vector<Lineage> lineage(kStateCount);
  for (StateId state = 1; state < kStateCount; ++state)
    lineage[state] = state < kChainCount || state + kChainCount >= kStateCount
                         ? Lineage{0, 0}
                         : Lineage{state % kChainCount, kChainLength - 1 - state / kChainCount};
  return lineage;
}

TEST(HotParentsTest, AcceptsACorrectProofAlsoAfterEachSave) {
  const Proof proof = claim_minimal(make_chains(), make_chain_lineage());
  expect_verdict(proof, kAccepted);
  expect_verdict_after_sparse_saves(proof, kAccepted);
  EXPECT_EQ(StoredProof(proof).get_verdict({.rank_count = 40}), kAccepted);
}

// The chains are a small part of their groups, so the many splits of each first state are not hot. They reach
// its owner through other ranks.
TEST(HotParentsTest, ChecksTheManySplitsOfAColdParent) {
  constexpr StateId kPaddedCount = 8192;
  Automaton input = make_chains();
  std::vector<Lineage> lineage = make_chain_lineage();
  input.rows.get_row(kStateCount - 1)[1] = kStateCount;
  for (StateId state = kStateCount; state < kPaddedCount; ++state) {
    input.rows.labels.push_back(state);
    input.rows.targets.append(std::array<StateId, 2>{std::min(state + 1, kPaddedCount - 1), state});
    lineage.push_back({0, 0});
  }
  input.shape.state_count = kPaddedCount;
  const auto get_verdict = [&] {
    return StoredProof(claim_minimal(input, lineage), /*is_remote=*/true).get_verdict({.rank_count = 3});
  };
  EXPECT_EQ(get_verdict(), kAccepted);
  ++lineage[kStateCount / 2].birth_round;
  EXPECT_THAT(get_verdict(), HasSubstr("minimality is not proved"));
}

TEST(HotParentsTest, AcceptsRules) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash})
    expect_verdict(build_proof(make_chains(), {{kChainLength / 2, rule}}), kAccepted);
}

TEST(HotParentsTest, RejectsEachWrongBirthRound) {
  for (StateId state = kChainCount; state < kStateCount - 2 * kChainCount; state += 7) {
    for (const int difference : {-1, 1}) {
      std::vector<Lineage> lineage = make_chain_lineage();
      lineage[state].birth_round += difference;
      EXPECT_THAT(StoredProof(claim_minimal(make_chains(), lineage), /*is_remote=*/state % 2 == 0)
                      .get_verdict({.rank_count = 1 + state % 5}),
                  HasSubstr("minimality is not proved"))
          << "state " << state;
    }
  }
}

// The last state leads to a copy of state 1.
TEST(HotParentsTest, RejectsAChildThatEqualsItsHotParent) {
  Automaton input = make_chains();
  input.rows.get_row(kStateCount - 1)[0] = input.shape.state_count++;
  input.rows.labels.push_back(input.rows.labels[1]);
  input.rows.targets.append(Buffer<StateId>(input.rows.get_row(1)));
  std::vector<Lineage> lineage = make_chain_lineage();
  lineage.push_back({1, kChainLength + 1});
  expect_verdict(claim_minimal(input, lineage), "two subblocks of a split have equal signatures");
}

TEST(HotParentsTest, RejectsAHotParentThatIsNotOlderThanItsChild) {
  std::vector<Lineage> lineage = make_chain_lineage();
  lineage[kChainCount - 1].birth_round = 1;
  expect_verdict(claim_minimal(make_chains(), lineage), "a child of round 1 is not younger than its parent");
}

}  // namespace
}  // namespace dfamin
