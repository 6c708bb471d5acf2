#include <fmt/core.h>

#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

constexpr const char* kLocalMismatch = "and its members have different rows";
constexpr const char* kDistantMismatch = "members in other chunks have different rows";

/// Chunks have two states. States 1, 2 and 5 are equivalent, and state 6 is unreachable.
Proof build_example() {
  return build_proof(
      make_automaton({{0, 1, 2}, {0, 3, 3}, {0, 3, 3}, {1, 4, 5}, {2, 0, 4}, {0, 3, 3}, {0, 3, 3}}));
}

TEST(EquivalenceTest, AcceptsCorrectResultsOnOneToSevenRanks) {
  for (std::uint32_t seed = 0; seed < 140; ++seed) {
    std::mt19937 random(seed);
    StoredProof stored(build_proof(generate_automaton(random, seed % 5 == 0 ? 1500 : 60), {}, seed),
                       seed % 2 == 0);
    ASSERT_EQ(stored.get_verdict({.rank_count = 1 + seed % 7, .batch_bytes = seed % 3 * 2000}), kAccepted)
        << "seed " << seed;
  }
}

TEST(EquivalenceTest, RejectsEveryChangedOutputLabelAndTarget) {
  const Proof correct = build_example();
  for (StateId state = 0; state < correct.output.shape.state_count; ++state) {
    const std::string expected = fmt::format("output state {} {}", state, kLocalMismatch);
    Proof proof = correct;
    proof.output.rows.labels[state] = 7;
    expect_verdict(proof, expected);
    for (const std::uint32_t symbol : {0, 1}) {
      proof = correct;
      proof.output.rows.get_row(state)[symbol] ^= 1;
      expect_verdict(proof, expected);
    }
  }
}

TEST(EquivalenceTest, RejectsWrongMergeOfEachMemberOfLargeBlock) {
  constexpr StateId kStateCount = 24;
  std::vector<std::vector<StateId>> rows(kStateCount);
  for (StateId state = 0; state < kStateCount; ++state)
    rows[state] = {state % 2, (state + 1) % kStateCount, 0};
  const Proof correct = build_proof(make_automaton(rows));
  ASSERT_EQ(correct.output.shape.state_count, 2);
  for (StateId state = 0; state < kStateCount; ++state) {
    Proof proof = correct;
    proof.input.rows.get_row(state)[1] = 1;
    expect_verdict(proof, state < 2 ? kLocalMismatch : kDistantMismatch);
    proof = correct;
    proof.input.rows.labels[state] = 9;
    expect_verdict(proof, state < 2 ? kLocalMismatch : kDistantMismatch);
  }
}

TEST(EquivalenceTest, RejectsErrorsOfDistantMembersThatCancelInASum) {
  constexpr StateId kStateCount = 24;
  std::vector<std::vector<StateId>> rows(kStateCount);
  for (StateId state = 0; state < kStateCount; ++state)
    rows[state] = {5 + state % 2, (state + 1) % kStateCount};
  const Proof correct = build_proof(make_automaton(rows));
  Proof proof = correct;
  ++proof.input.rows.labels[10];
  --proof.input.rows.labels[12];
  expect_verdict(proof, kDistantMismatch);
  proof = correct;
  std::swap(proof.input.rows.labels[10], proof.input.rows.labels[13]);
  expect_verdict(proof, kDistantMismatch);
}

TEST(EquivalenceTest, RejectsRandomChangeInPiecesOfManyRows) {
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Proof proof = build_proof(generate_automaton(random, 1500));
    const StateId state_count = proof.output.shape.state_count;
    if (state_count == 1) continue;
    StateId& target = proof.output.rows.targets[random() % proof.output.rows.targets.size()];
    target = (target + 1 + random() % (state_count - 1)) % state_count;
    expect_verdict(proof, kLocalMismatch);
  }
}

TEST(EquivalenceTest, RejectsTargetsOutOfRange) {
  Proof proof = build_example();
  proof.output.rows.targets[0] = 4;
  expect_verdict(proof, "has target 4, expected less than state_count 4");
  proof = build_example();
  proof.input.rows.targets[0] = 7;
  expect_verdict(proof, "has target 7, expected less than state_count 7");
}

TEST(EquivalenceTest, RejectsWrongInputChecksum) {
  StoredProof stored(build_example());
  ++stored.input_checksum;
  EXPECT_THAT(stored.get_verdict({.rank_count = 2}), HasSubstr("the stored input has checksum"));
}

TEST(EquivalenceTest, ChecksLoadedInputInPlaceOfStoredOne) {
  // States 1 and 2 are equivalent, so exchanging their rows keeps the state map a homomorphism.
  StoredProof stored(build_proof(make_automaton({{0, 1, 2}, {1, 1, 1}, {1, 2, 2}})), /*is_remote=*/true);
  const auto get_verdict = [&](Rank rank_count, const auto& edit) {
    return stored.get_verdict({.rank_count = rank_count, .edit_loaded_input = edit});
  };
  EXPECT_EQ(get_verdict(2, [](std::vector<LoadedPiece>&) {}), kAccepted);
  EXPECT_THAT(get_verdict(2, [](std::vector<LoadedPiece>& pieces) { pieces.pop_back(); }),
              HasSubstr("no valid piece"));
  const auto exchange_rows = [](std::vector<LoadedPiece>& pieces) {
    std::swap(pieces[1].encoded, pieces[2].encoded);
  };
  EXPECT_THAT(get_verdict(1, exchange_rows), HasSubstr("piece at state 1 has changed since it was loaded"));
  const auto load_exchanged_rows = [&](std::vector<LoadedPiece>& pieces) {
    exchange_rows(pieces);
    for (LoadedPiece& piece : pieces) piece = LoadedPiece(Piece(piece));
  };
  EXPECT_THAT(get_verdict(1, load_exchanged_rows), HasSubstr("the stored input has checksum"));
}

TEST(NumberingTest, RejectsPermutedOutputStates) {
  Proof proof = build_proof(make_automaton({{0, 1}, {1, 2}, {2, 0}}));
  proof.state_map = {0, 2, 1};
  proof.output = make_automaton({{0, 2}, {2, 0}, {1, 1}});
  expect_verdict(proof, "wrong numbering: state 1 maps to 2");
}

TEST(NumberingTest, RejectsWrongOutputShape) {
  Proof proof = build_example();
  proof.output.shape = {5, 2, 0};
  expect_verdict(proof, "has 4 output states, expected the output state_count 5");
  proof.output.shape = {3, 2, 0};
  expect_verdict(proof, "has 4 output states, expected the output state_count 3");
  proof.output.shape = {0, 2, 0};
  expect_verdict(proof, "expected less than state_count 0");
  proof.output.shape = {4, 3, 0};
  expect_verdict(proof, "symbol_count is 3");
  proof.output.shape = {4, 2, 1};
  expect_verdict(proof, "the start state maps to 0");
}

// The result gets the shape of rank 0, which need not own the start state.
TEST(NumberingTest, RejectsWrongStartStateOnAnyRank) {
  Automaton input = make_automaton({{0, 1}, {1, 2}, {2, 3}, {3, 0}});
  for (StateId start_state = 0; start_state < 4; ++start_state) {
    input.shape.start_state = start_state;
    StoredProof stored(build_proof(input));
    stored.quotient.output.shape.start_state = start_state ^ 1;
    const auto restore_start = [&](Quotient& header) { header.output.shape.start_state = start_state; };
    EXPECT_THAT(stored.get_verdict({.rank_count = 4, .edit_header = restore_start}),
                HasSubstr("the start state maps to"));
  }
}

TEST(ReachabilityTest, AcceptsStateOrderWithAnyStartState) {
  Automaton input = make_automaton({{0, 1, 1}, {1, 3, 3}, {2, 0, 0}, {3, 3, 3}});
  input.shape.start_state = 2;
  Proof proof = build_proof(input);
  proof.search_depths.clear();
  expect_verdict(proof, kAccepted);
}

TEST(ReachabilityTest, CountsEdgesThatRowInheritsFromUnreachableRow) {
  std::vector<std::vector<StateId>> rows(512, {0, 100, 101});
  Automaton input = make_automaton(rows);
  input.shape.start_state = 3;
  Proof proof = build_proof(input);
  expect_verdict(proof, kAccepted);
  proof.search_depths.clear();
  expect_verdict(proof, kAccepted);
}

TEST(ReachabilityTest, IgnoresPatchThatRowOverwrites) {
  std::vector<std::vector<StateId>> rows(512, {0, 100, 3, 3, 3});
  rows[3][1] = rows[100][1] = 3;
  Automaton input = make_automaton(rows);
  input.shape.start_state = 3;
  Proof proof = build_proof(input);
  proof.state_map[100] = 0;
  expect_verdict(proof, "state 100 is mapped but not proved reachable");
}

TEST(ReachabilityTest, RejectsMappedUnreachableState) {
  Proof proof = build_example();
  proof.state_map[6] = 1;
  expect_verdict(proof, "state 6 is mapped but not proved reachable");
}

TEST(ReachabilityTest, RejectsUnreachableCycleInOutput) {
  Proof proof = claim_minimal(make_automaton({{0, 0, 0}, {1, 1, 2}, {2, 1, 2}}), {{}, {0, 0}, {0, 0}});
  expect_verdict(proof, "not proved reachable");
  proof.search_depths = {0, 0, 1};
  expect_verdict(proof, "state 1 has search depth 0");
  proof.search_depths.clear();
  expect_verdict(proof, "state 1 is mapped but not proved reachable");
}

TEST(ReachabilityTest, IgnoresEdgesOfUnmappedStates) {
  Proof proof = build_proof(make_automaton({{0, 0}, {0, 2}, {0, 2}}));
  proof.state_map[2] = 0;
  proof.search_depths = {0, 1, 2};
  expect_verdict(proof, "state 2 is mapped but not proved reachable");
  proof.search_depths.clear();
  expect_verdict(proof, "state 2 is mapped but not proved reachable");
}

TEST(ReachabilityTest, RejectsDroppedReachableState) {
  Proof proof = build_example();
  proof.state_map[5] = kNoState;
  expect_verdict(proof, kLocalMismatch);
}

TEST(DatasetTest, RejectsMissingRepeatedCorruptAndSwappedSegments) {
  StoredProof stored(build_proof(build_example().input, {{1, JumpRule::kPathHash}}));
  Quotient& quotient = stored.quotient;
  const std::vector<Dataset*> datasets{&stored.input.rows, &quotient.output.rows,   &quotient.state_map,
                                       &quotient.lineage,  &quotient.search_depths, &quotient.records};
  for (Dataset* dataset : datasets) {
    const Dataset correct = *dataset;
    std::vector<Dataset> variants(3, correct);
    variants[0].push_back(correct[0]);
    --variants[1][0].segment.size;
    --variants[2][0].piece_count;
    if (dataset != &quotient.search_depths) variants.emplace_back();
    for (const Dataset* other : datasets) {
      if (other != dataset) variants.push_back(*other);
    }
    for (const Dataset& variant : variants) {
      *dataset = variant;
      EXPECT_NE(stored.get_verdict({.rank_count = 3}), kAccepted);
    }
    *dataset = correct;
  }
  EXPECT_EQ(stored.get_verdict({.rank_count = 3}), kAccepted);
}

}  // namespace
}  // namespace dfamin
