#include "tests/support/temporary_directory.h"
#include "tests/verify/naive_checker.h"
#include "tests/verify/naive_refinement.h"
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

using enum RecordKind;

constexpr std::uint64_t kUnit = kDistanceLengthUnit;
constexpr StateId kLastState = 4;

std::uint64_t multiply_hash(std::uint64_t value) {
  return Uint128{kPathHashMultiplier} * value % kPathHashModulus;
}

/// A chain that the rule of `round` splits completely. Its last state is closed.
Proof build_chain_proof(JumpRule rule, std::uint32_t round = 1) {
  Proof proof = claim_minimal(make_automaton({{0, 1}, {0, 2}, {0, 3}, {0, 4}, {1, 4}}),
                              {{}, {0, 1}, {0, 1}, {0, 1}, {0, 0}});
  proof.rules = {{round, rule, std::vector<PathLane>(rule == JumpRule::kPathHash ? 1 : 0)}};
  std::uint64_t value = 5 * kUnit + 7;
  for (StateId state = kLastState + 1; state-- > 0;) {
    set_record(proof, state, {round, kValue, 0, value});
    value = rule == JumpRule::kPathHash ? multiply_hash(value) : value - kUnit;
  }
  return proof;
}

/// Claims that the rule of `round` separates the equivalent states 1 and 2, which have loops on symbol 1.
Proof claim_split(JumpRule rule, std::uint64_t first_value, std::uint64_t second_value,
                  std::uint32_t round = 1) {
  Proof proof = claim_minimal(make_automaton({{0, 1, 2}, {1, 0, 1}, {1, 0, 2}}), {{}, {0, 0}, {1, round}});
  proof.rules = {{round, rule, std::vector<PathLane>(rule == JumpRule::kPathHash ? 1 : 0, {1, 0})}};
  set_record(proof, 1, {round, kValue, 0, first_value});
  set_record(proof, 2, {round, kValue, 0, second_value});
  return proof;
}

TEST(EquationsTest, AcceptsRandomRules) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    const std::vector<RoundRule> rules = draw_rules(random);
    StoredProof stored(build_proof(generate_automaton(random, 80), rules, seed), seed % 4 == 0);
    ASSERT_EQ(stored.get_verdict({.rank_count = 1 + seed % 7, .batch_bytes = seed % 3 * 1000}), kAccepted)
        << "seed " << seed;
  }
}

TEST(EquationsTest, ValuesCountOnlyInTheirRound) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
    expect_verdict(build_chain_proof(rule), kAccepted);
    expect_verdict(build_chain_proof(rule, /*round=*/2), "equal signatures");
  }
}

TEST(EquationsTest, RejectsLineageThatIgnoresResults) {
  Proof proof = build_chain_proof(JumpRule::kDistance);
  // States 0 to 2 share the block and the value of state 2 after round 1, but not its result.
  proof.lineage = {{2, 3}, {2, 2}, {}, {2, 1}, {2, 0}};
  expect_verdict(proof, "differs from its parent");
}

TEST(EquationsTest, RejectsEveryChangedValue) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
    for (StateId state = 0; state <= kLastState; ++state) {
      for (const std::uint64_t difference : {std::uint64_t{1}, kUnit}) {
        Proof proof = build_chain_proof(rule);
        proof.records[state][0].value += difference;
        expect_verdict(proof, "equation of round 1");
      }
    }
  }
}

TEST(EquationsTest, OnlyAValueThatNoOpenStateReadsMayBeAbsent) {
  for (StateId state = 0; state <= kLastState; ++state) {
    Proof proof = build_chain_proof(JumpRule::kPathHash);
    proof.records[state].clear();
    expect_verdict(proof, state == 0 ? kAccepted : "has no value in lane 0");
    proof = build_chain_proof(JumpRule::kDistance);
    proof.records[state].clear();
    expect_verdict(proof, "has distance");
  }
}

TEST(EquationsTest, ChildrenInheritTheFloorOfTheirParent) {
  Proof proof = build_chain_proof(JumpRule::kDistance);
  ASSERT_EQ(proof.records[0][0].value, kUnit + 7);
  set_record(proof, 0, {1, kFloor, 0, 1});
  // A child's own parameters count only from the round after its birth.
  set_record(proof, 1, {1, kFloor, 0, 9});
  expect_verdict(proof, kAccepted);
  set_record(proof, 0, {1, kFloor, 0, 2});
  expect_verdict(proof, "output state 0 has distance 0x100000007, expected 0x0");
  set_record(proof, 0, {1, kValue, 0, 0});
  expect_verdict(proof, kAccepted);
  set_record(proof, 0, {1, kFloor, 0, 3});
  expect_verdict(proof, "output state 1 has distance 0x200000007, expected 0x0");
}

TEST(EquationsTest, DistanceIsTheGreaterOfSourceAndValue) {
  Proof proof = build_chain_proof(JumpRule::kDistance);
  set_record(proof, 0, {1, kSource, 0, kUnit + 6});
  expect_verdict(proof, kAccepted);
  // Now state 0 needs no value, and a closed source passes its distance on.
  proof.records[0] = {{1, kSource, 0, kUnit + 8}};
  proof.records[kLastState][0].kind = kSource;
  expect_verdict(proof, kAccepted);
  set_record(proof, 0, {1, kSource, 0, 2 * kUnit + 8});
  expect_verdict(proof, "equal signatures");
}

// The word "01" leads from state 0 to the label, and so tells it from state 2.
TEST(EquationsTest, LanesFollowAWord) {
  Proof proof = claim_minimal(make_automaton({{0, 1, 0}, {0, 2, 3}, {0, 2, 2}, {1, 3, 3}}),
                              {{}, {0, 1}, {0, 1}, {0, 0}});
  proof.rules = {{1, JumpRule::kPathHash, {{0, 1}, {1, 0}}}};
  const std::uint64_t once = multiply_hash(1);
  const std::uint64_t twice = multiply_hash(once);
  proof.records = {{{1, kValue, 0, twice}},
                   {{1, kValue, 1, once}},
                   {{1, kValue, 0, 0}, {1, kValue, 1, 0}},
                   {{1, kValue, 0, 1}}};
  expect_verdict(proof, kAccepted);
  proof.rules[0].lanes[0].next_lane = 0;
  expect_verdict(proof, "output state 1, a target of output state 0, has no value in lane 0");
}

// The equivalent states 1 and 2 have the target 0 on symbol 0, and the target 3 on symbol 1.
TEST(EquationsTest, MembersOfABlockFollowTheSymbolOfItsAddend) {
  Proof proof = claim_minimal(make_automaton({{0, 1, 2}, {1, 0, 3}, {1, 0, 3}, {2, 3, 3}}),
                              {{}, {0, 0}, {1, 1}, {0, 0}});
  proof.rules = {{1, JumpRule::kPathHash, {{kAddendSymbol, 0}}}};
  set_record(proof, 0, {1, kValue, 0, 5});
  expect_verdict(proof, "equal signatures");
  // A child's own addend counts only from the round after its birth.
  set_record(proof, 2, {1, kAddend, 0, 1});
  expect_verdict(proof, "equal signatures");
  set_record(proof, 1, {1, kAddend, 0, kPathHashModulus - 2});
  expect_verdict(proof, "output state 3, a target of output state");
  set_record(proof, 3, {1, kValue, 0, 6});
  expect_verdict(proof, "equal signatures");
}

// Otherwise the equation of some cycle would have more than one solution.
TEST(EquationsTest, PathHashMultiplierIsPrimitiveRoot) {
  std::uint64_t rest = kPathHashModulus - 1;
  for (std::uint64_t prime = 2; rest > 1; ++prime) {
    if (rest % prime != 0) continue;
    EXPECT_NE(raise_to_power(kPathHashMultiplier, (kPathHashModulus - 1) / prime), 1) << "prime " << prime;
    while (rest % prime == 0) rest /= prime;
  }
}

TEST(EquationsTest, RejectsMalformedRulesAndRecords) {
  const auto expect_rejection = [](const auto& edit, const std::string& expected) {
    Proof proof = build_chain_proof(JumpRule::kPathHash);
    edit(proof.rules, proof.records[0]);
    expect_verdict(proof, expected);
  };
  expect_rejection([](auto& rules, auto&) { rules[0].round = 0; }, "a rule has round 0");
  expect_rejection([](auto& rules, auto&) { rules.push_back(rules[0]); }, "has round 1, expected 2 to");
  expect_rejection([](auto& rules, auto&) { rules[0].rule = static_cast<JumpRule>(2); }, "unknown rule 2");
  expect_rejection([](auto& rules, auto&) { rules[0].lanes.clear(); }, "has 0 lanes");
  expect_rejection([](auto& rules, auto&) { rules[0].lanes.resize(kMaxLaneCount + 1); }, "has 33 lanes");
  expect_rejection([](auto& rules, auto&) { rules[0].lanes[0].symbol = 1; }, "has symbol 1");
  expect_rejection([](auto& rules, auto&) { rules[0].lanes[0].next_lane = 1; }, "next_lane 1");
  for (const CertificateRecord& record : std::vector<CertificateRecord>{{1, kValue},
                                                                        {2, kValue},
                                                                        {UINT32_MAX, kValue},
                                                                        {1, kValue, kMaxLaneCount},
                                                                        {1, kAddend, 2},
                                                                        {1, static_cast<RecordKind>(4)}})
    expect_rejection([&](auto&, auto& records) { records.push_back(record); }, "invalid or repeated");
}

TEST(EquationsTest, RejectsArbitraryValuesOnCycle) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
    expect_verdict(claim_split(rule, 0, 0), "equal signatures");
    // The second value vanishes modulo the prime, and the third has the greatest length.
    for (const std::uint64_t value : {kUnit, kPathHashModulus, -kUnit})
      expect_verdict(claim_split(rule, 0, value), "equation of round 1: output state 2 has");
  }
}

TEST(EquationsTest, RejectsArbitraryValuesUpToTheLastRound) {
  for (const JumpRule rule : {JumpRule::kDistance, JumpRule::kPathHash}) {
    for (const std::uint32_t round : {127U, 128U, 1U << 16, (1U << 31) - 1, 1U << 31, UINT32_MAX - 2}) {
      expect_verdict(claim_split(rule, 0, 0, round), "equal signatures");
      expect_verdict(claim_split(rule, 0, kUnit, round), "output state 2 has");
    }
    for (const std::uint32_t round : {UINT32_MAX - 1, UINT32_MAX})
      expect_verdict(claim_split(rule, 0, kUnit, round), "a rule has round");
  }
}

// Each rank of the refinement computes its own rules. Here the owners of the equivalent states 1 and 2 follow
// different symbols.
TEST(EquationsTest, RejectsRulesThatDifferBetweenRanks) {
  constexpr Rank kRankCount = 2;
  Proof proof = claim_minimal(make_automaton({{0, 1, 2}, {1, 0, 3}, {1, 0, 3}, {2, 3, 3}}),
                              {{}, {0, 0}, {1, 1}, {0, 0}});
  const Placement placement(proof.input.shape, kRankCount);
  ASSERT_NE(placement.locate_state(1).rank == 0, placement.locate_state(2).rank == 0);
  proof.rules = {{1, JumpRule::kPathHash, {{0, 0}}}};
  set_record(proof, 0, {1, kValue, 0, 5});
  set_record(proof, 3, {1, kValue, 0, 6});
  for (const bool is_remote : {false, true}) {
    StoredProof stored(proof, is_remote);
    EXPECT_THAT(stored.get_verdict({kRankCount}), HasSubstr("equal signatures"));
    EXPECT_THAT(
        stored.get_verdict({.rank_count = kRankCount,
                            .edit_header = [](Quotient& header) { header.rules[0].lanes[0].symbol = 1; }}),
        HasSubstr("has other rules than rank 0"));
  }
}

// Each state of a chain is born in its own round, and most rounds share the last bit of a RuleMask.
TEST(EquationsTest, ChecksEachValueOfManyRules) {
  constexpr StateId kStateCount = 400;
  std::vector<std::vector<StateId>> rows(kStateCount, {1, kStateCount - 1, 0});
  for (StateId state = 0; state + 1 < kStateCount; ++state) rows[state] = {0, state + 1, 0};
  std::vector<RoundRule> rules;
  for (std::uint32_t round = 1; round <= 50; ++round)
    rules.push_back({round, round % 3 == 0 ? JumpRule::kPathHash : JumpRule::kDistance, {{1, 0}}});
  for (RoundRule& rule : rules) rule.lanes.resize(rule.rule == JumpRule::kPathHash ? 1 : 0);
  const Proof original = build_proof(make_automaton(rows), rules);
  expect_verdict(original, kAccepted);
  std::mt19937 random(1);
  int rejected_count = 0;
  for (std::uint32_t round = 25; round <= 50; ++round) {
    Proof proof = original;
    const auto child = std::ranges::find(proof.lineage, round, &Lineage::birth_round);
    ASSERT_NE(child, proof.lineage.end()) << round;
    set_record(proof, random() % 2 == 0 ? StateId{child->parent} : child - proof.lineage.begin(),
               {round, kValue, 0, 20 * kUnit});
    const bool is_accepted = StoredProof(proof, /*is_remote=*/round % 2 == 0).get_verdict({2}) == kAccepted;
    EXPECT_EQ(is_accepted, is_valid_proof(proof)) << round;
    rejected_count += is_accepted ? 0 : 1;
  }
  EXPECT_GT(rejected_count, 20);
}

TEST(EquationsTest, ReadsRecordsFromAScratchFileAndReportsItsDamage) {
  std::mt19937 random(2);
  const Proof proof =
      build_proof(generate_automaton(random, 3000), {{1, JumpRule::kDistance}, {2, JumpRule::kPathHash}});
  const TemporaryDirectory directory;
  std::mutex mutex;
  std::vector<std::filesystem::path> paths;
  const auto add_path = [&](std::string_view content_name, const std::filesystem::path& path) {
    const std::scoped_lock lock(mutex);
    if (content_name == "records") paths.push_back(path);
  };
  ScratchSpace space(directory.get_path(), {.report_new_file = add_path});
  for (const bool is_remote : {false, true}) {
    StoredProof stored(proof, is_remote);
    RunOptions options{.rank_count = 2, .batch_bytes = 1};
    options.memory = {0, &space};
    EXPECT_EQ(stored.get_verdict(options), kAccepted);
    EXPECT_EQ(std::exchange(paths, {}).size(), 2);
    options.save_progress = [&](const Bytes& /*save*/) {
      for (const std::filesystem::path& path : std::exchange(paths, {}))
        std::filesystem::resize_file(path, 0);
    };
    EXPECT_THROW(stored.get_verdict(options), ScratchError);
  }
}

TEST(EquationsTest, DistancesOfLengthZeroSeparateNothing) {
  expect_verdict(claim_split(JumpRule::kDistance, 1, 2), "equal signatures");
}

}  // namespace
}  // namespace dfamin
