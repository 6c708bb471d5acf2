#include "tests/support/moore.h"
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kTerminal = JumpRecord::kTerminal;
constexpr std::uint32_t kExcluded = JumpRecord::kExcluded;

/// A chain that one jump in round 1 splits completely.
Proof build_chain_proof(JumpRule rule) {
  Proof proof = claim_minimal(make_automaton({{0, 1}, {0, 2}, {0, 3}, {0, 4}, {1, 4}}),
                              {{}, {0, 1}, {0, 1}, {0, 1}, {0, 0}});
  proof.jumps = {{.rule = rule, .records = {{0}, {0}, {0}, {0}, {kTerminal, 0, 0, 5}}}};
  solve_jump(proof.output, proof.jumps[0]);
  return proof;
}

/// Claims that a jump in round 1 separates the equivalent states 1 and 2. State 0 is terminal.
Proof claim_split(JumpRule rule, JumpRecord first, JumpRecord second) {
  Proof proof = claim_minimal(make_automaton({{0, 1, 2}, {1, 0, 1}, {1, 0, 2}}), {{}, {0, 0}, {1, 1}});
  proof.jumps = {{.rule = rule, .records = {{kTerminal}, first, second}}};
  return proof;
}

TEST(JumpTest, AcceptsRandomJumps) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<Jump> jumps;
    for (std::uint32_t round = 1 + seed % 2; round < 5; round += 1 + random() % 2) {
      jumps.push_back(
          {round, static_cast<JumpRule>(random() % 2), random() % 2 == 0 ? kInfiniteLength : seed % 5});
    }
    StoredProof stored(build_proof(generate_automaton(random, 80), jumps, seed), seed % 4 == 0);
    ASSERT_EQ(stored.get_verdict({.rank_count = 1 + seed % 7, .batch_bytes = seed % 3 * 1000}), kAccepted)
        << "seed " << seed;
  }
}

TEST(JumpTest, ValuesCountOnlyFromTheirRound) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kWitness}) {
    Proof proof = build_chain_proof(rule);
    expect_verdict(proof, kAccepted);
    proof.jumps[0].round = 2;
    expect_verdict(proof, "equal signatures");
  }
}

TEST(JumpTest, RejectsLineageThatIgnoresValues) {
  Proof proof = build_chain_proof(JumpRule::kDistance);
  proof.lineage = build_proof(proof.input).lineage;
  expect_verdict(proof, "differs from its parent");
}

TEST(JumpTest, RejectsEveryChangedValue) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kWitness}) {
    for (StateId state = 0; state < 5; ++state) {
      for (const auto field : {&JumpRecord::length, &JumpRecord::tag, &JumpRecord::block}) {
        Proof proof = build_chain_proof(rule);
        ++(proof.jumps[0].records[state].*field);
        expect_verdict(proof, "jump of round 1");
      }
    }
  }
}

TEST(JumpTest, AppliesCutoff) {
  Proof proof = build_chain_proof(JumpRule::kDistance);
  proof.jumps[0].cutoff = 5;
  expect_verdict(proof, kAccepted);
  proof.jumps[0].cutoff = 4;
  expect_verdict(proof, "output state 0 has length 4 and tag 5, expected 4294967295 and 0");
}

TEST(JumpTest, RejectsMalformedJumps) {
  const Proof correct = build_chain_proof(JumpRule::kWitness);
  Proof proof = correct;
  proof.jumps[0].round = 0;
  expect_verdict(proof, "a jump has round 0");
  proof.jumps = {correct.jumps[0], correct.jumps[0]};
  expect_verdict(proof, "without another jump");
  proof = correct;
  proof.jumps[0].rule = static_cast<JumpRule>(2);
  expect_verdict(proof, "unknown rule 2");
  for (const std::uint32_t role : {1U, kExcluded + 1}) {
    proof = correct;
    proof.jumps[0].records[0] = {role};
    expect_verdict(proof, "malformed record");
  }
}

TEST(JumpTest, ParametersNeverSeparateEquivalentStates) {
  const std::vector<JumpRecord> parameters{
      {kExcluded}, {kExcluded, 0, 0, 1}, {kTerminal}, {kTerminal, 0, 0, 1}, {0}, {0, 1}, {1}};
  for (const JumpRecord& first : parameters) {
    for (const JumpRecord& second : parameters) {
      Proof proof = claim_split(JumpRule::kWitness, first, second);
      solve_jump(proof.output, proof.jumps[0]);
      for (const std::uint32_t birth_round : {1, 2}) {
        proof.lineage[2].birth_round = birth_round;
        EXPECT_THAT(StoredProof(proof).get_verdict({.rank_count = 2}), HasSubstr("minimality is not proved"));
      }
    }
  }
}

TEST(JumpTest, RejectsArbitraryValuesOnCycle) {
  expect_verdict(
      claim_split(JumpRule::kWitness, {1, 0, kInfiniteLength, 0}, {1, 0, kInfiniteLength, 1U << 30}),
      "output state 2 has length");
  expect_verdict(claim_split(JumpRule::kDistance, {0, 0, 1, 0}, {0, 0, 0, 0}), "output state 2 has length 0");
}

TEST(JumpTest, NoRandomCertificateProvesNonMinimalAutomaton) {
  constexpr StateId kStateCount = 4;
  const std::vector<JumpRecord> parameters{{kExcluded}, {kTerminal}, {kTerminal, 0, 0, 1}, {0}, {0}};
  std::mt19937 random(1);
  const auto draw_below = [&](std::uint32_t limit) -> std::uint32_t { return random() % limit; };
  int accepted_count = 0;
  for (int iteration = 0; iteration < 4000; ++iteration) {
    // The labels and the parameters agree with round 0 of the lineage, so that the later rounds decide.
    std::vector<Lineage> lineage(1);
    std::vector<std::vector<StateId>> rows{{0, draw_below(kStateCount), 1}};
    Jump jump{1 + draw_below(2),
              static_cast<JumpRule>(draw_below(2)),
              kInfiniteLength,
              {parameters[draw_below(5)]}};
    for (StateId state = 1; state < kStateCount; ++state) {
      const StateId parent = draw_below(state);
      const std::uint32_t round = (parent == 0 ? 0 : lineage[parent].birth_round + 1) + draw_below(2);
      lineage.push_back({parent, round});
      rows.push_back({round == 0 ? state : rows[parent][0], draw_below(kStateCount),
                      std::min(state + 1, kStateCount - 1)});
      jump.records.push_back(round == 0 || draw_below(3) == 0 ? parameters[draw_below(5)]
                                                              : jump.records[parent]);
    }
    Proof proof = claim_minimal(make_automaton(rows), lineage);
    solve_jump(proof.output, proof.jumps.emplace_back(jump));
    if (StoredProof(proof).get_verdict() != kAccepted) continue;
    ASSERT_EQ(minimize_with_moore(proof.input).output.shape.state_count, kStateCount)
        << "iteration " << iteration;
    ++accepted_count;
  }
  EXPECT_GT(accepted_count, 0);
}

}  // namespace
}  // namespace dfamin
