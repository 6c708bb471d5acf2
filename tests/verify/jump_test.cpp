#include "tests/support/moore.h"
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kFixed = JumpRecord::kFixed;
constexpr std::uint64_t kUnitLength = std::uint64_t{1} << 32;

/// A chain that one jump in round 1 splits completely.
Proof build_chain_proof(JumpRule rule) {
  Proof proof = claim_minimal(make_automaton({{0, 1}, {0, 2}, {0, 3}, {0, 4}, {1, 4}}),
                              {{}, {0, 1}, {0, 1}, {0, 1}, {0, 0}});
  proof.jumps = {{.rule = rule, .records = {{0}, {0}, {0}, {0}, {kFixed, 0, 5 * kUnitLength + 7}}}};
  solve_jump(proof.output, proof.jumps[0]);
  return proof;
}

/// Claims that a jump in round 1 separates the equivalent states 1 and 2. State 0 is fixed.
Proof claim_split(JumpRule rule, JumpRecord first, JumpRecord second) {
  Proof proof = claim_minimal(make_automaton({{0, 1, 2}, {1, 0, 1}, {1, 0, 2}}), {{}, {0, 0}, {1, 1}});
  proof.jumps = {{.rule = rule, .symbol = 1, .records = {{kFixed, 0, 3 * kUnitLength}, first, second}}};
  return proof;
}

TEST(JumpTest, AcceptsRandomJumps) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<Jump> jumps;
    for (std::uint32_t round = 1 + seed % 2; round < 5; round += 1 + random() % 2) {
      jumps.push_back({round, static_cast<JumpRule>(random() % 2)});
    }
    StoredProof stored(build_proof(generate_automaton(random, 80), jumps, seed), seed % 4 == 0);
    ASSERT_EQ(stored.get_verdict({.rank_count = 1 + seed % 7, .batch_bytes = seed % 3 * 1000}), kAccepted)
        << "seed " << seed;
  }
}

TEST(JumpTest, ValuesCountOnlyFromTheirRound) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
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
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
    for (StateId state = 0; state < 5; ++state) {
      for (const std::uint64_t difference : {std::uint64_t{1}, kUnitLength}) {
        Proof proof = build_chain_proof(rule);
        proof.jumps[0].records[state].value += difference;
        expect_verdict(proof, "jump of round 1");
      }
    }
  }
}

TEST(JumpTest, StateRefusesLengthsBelowItsParameter) {
  Proof proof = build_chain_proof(JumpRule::kDistance);
  const std::span<JumpRecord> records = std::span(proof.jumps[0].records).first(4);
  ASSERT_EQ(records[0].value, kUnitLength + 7);
  for (JumpRecord& record : records) record.parameter = 1;
  expect_verdict(proof, kAccepted);
  for (JumpRecord& record : records) record.parameter = 2;
  expect_verdict(proof, "output state 0 has value 0x100000007, expected 0x0");
  records[0].value = 0;
  expect_verdict(proof, kAccepted);
}

TEST(JumpTest, SourceTakesTheGreaterOfItsOwnAndItsTargetsValues) {
  Proof proof = build_chain_proof(JumpRule::kDistance);
  const std::span<JumpRecord> records = std::span(proof.jumps[0].records).first(4);
  for (JumpRecord& record : records) record = {1, 6, record.value};
  expect_verdict(proof, kAccepted);
  for (JumpRecord& record : records) record.source_tag = 8;
  expect_verdict(proof, "output state 0 has value 0x100000007, expected 0x100000008");
}

// Otherwise the equation of some cycle would have more than one solution.
TEST(JumpTest, PathHashMultiplierIsPrimitiveRoot) {
  std::uint64_t rest = kPathHashModulus - 1;
  for (std::uint64_t prime = 2; rest > 1; ++prime) {
    if (rest % prime != 0) continue;
    EXPECT_NE(raise_to_power(kPathHashMultiplier, (kPathHashModulus - 1) / prime), 1) << "prime " << prime;
    while (rest % prime == 0) rest /= prime;
  }
}

TEST(JumpTest, RejectsMalformedJumps) {
  const Proof correct = build_chain_proof(JumpRule::kPathHash);
  Proof proof = correct;
  proof.jumps[0].round = 0;
  expect_verdict(proof, "a jump has round 0");
  proof.jumps = {correct.jumps[0], correct.jumps[0]};
  expect_verdict(proof, "without another jump");
  proof = correct;
  proof.jumps[0].rule = static_cast<JumpRule>(2);
  expect_verdict(proof, "unknown rule 2");
  proof = correct;
  proof.jumps[0].symbol = 1;
  expect_verdict(proof, "symbol 1, expected less than symbol_count 1");
}

TEST(JumpTest, ParametersNeverSeparateEquivalentStates) {
  const std::vector<JumpRecord> parameters{{kFixed}, {kFixed, 1}, {kFixed, 0, 1}, {0}, {0, 1},
                                           {1},      {2},         {2, 1}};
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
    for (const JumpRecord& first : parameters) {
      for (const JumpRecord& second : parameters) {
        Proof proof = claim_split(rule, first, second);
        solve_jump(proof.output, proof.jumps[0]);
        for (const std::uint32_t birth_round : {1, 2}) {
          proof.lineage[2].birth_round = birth_round;
          EXPECT_THAT(StoredProof(proof).get_verdict({.rank_count = 2}),
                      HasSubstr("minimality is not proved"));
        }
      }
    }
  }
}

TEST(JumpTest, RejectsArbitraryValuesOnCycle) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
    // The second difference vanishes modulo the prime, and the third is the greatest length.
    for (const std::uint64_t difference : {std::uint64_t{1}, kPathHashModulus, -3 * kUnitLength}) {
      Proof proof = claim_split(rule, {0}, {0});
      solve_jump(proof.output, proof.jumps[0]);
      proof.jumps[0].records[2].value += difference;
      expect_verdict(proof, "output state 2 has value");
    }
  }
}

TEST(JumpTest, NoRandomCertificateProvesNonMinimalAutomaton) {
  constexpr StateId kStateCount = 4;
  const std::vector<JumpRecord> parameters{{kFixed}, {kFixed, 0, 3 * kUnitLength}, {2, 1}, {1}, {0}};
  std::mt19937 random(1);
  const auto draw_below = [&](std::uint32_t limit) -> std::uint32_t { return random() % limit; };
  int accepted_count = 0;
  for (int iteration = 0; iteration < 4000; ++iteration) {
    // The labels and the parameters agree with round 0 of the lineage, so that the later rounds decide.
    std::vector<Lineage> lineage(1);
    std::vector<std::vector<StateId>> rows{{0, draw_below(kStateCount), 1}};
    Jump jump{
        1 + draw_below(2), static_cast<JumpRule>(draw_below(2)), draw_below(2), {parameters[draw_below(5)]}};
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
