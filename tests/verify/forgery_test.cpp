// Searches for a certificate that passes although two output states are equivalent. The naive checker guides
// the search, and the verifier judges what it finds. `--gtest_random_seed=N` selects other automata.
#include "tests/support/moore.h"
#include "tests/verify/naive_checker.h"
#include "tests/verify/naive_refinement.h"
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

/// What the verifier reports if a certificate violates only that MinimalityCheck.
constexpr std::array<const char*, kMinimalityCheckCount> kMessages{"has distance",
                                                                   "has path hash",
                                                                   "has no value in lane",
                                                                   "differs from its parent",
                                                                   "differs from its parent",
                                                                   "differs from its parent",
                                                                   "equal signatures"};

/// Takes the best of many faulty refinements, and then lowers its violations by simulated annealing.
class ForgerySearch {
 public:
  /// Ignores the violations of `ignored_check`, unless that is kMinimalityCheckCount.
  explicit ForgerySearch(MinimalityCheck ignored_check) : ignored_check_(ignored_check) {}

  /// Returns an automaton of 3 to 8 states that are all reachable.
  Automaton draw_automaton(bool is_minimal) {
    while (true) {
      std::vector<std::vector<StateId>> rows(3 + draw_below(6));
      const std::uint32_t symbol_count = 1 + draw_below(3);
      for (StateId state = 0; state < rows.size(); ++state) {
        rows[state] = {draw_below(4) == 0 ? 1U : 0U};
        while (rows[state].size() <= symbol_count)
          rows[state].push_back((state + 1 + draw_below(2) * draw_below(rows.size())) % rows.size());
      }
      Automaton automaton = make_automaton(rows);
      const MooreResult result = minimize_with_moore(automaton);
      if (std::ranges::count(result.state_map, kNoState) == 0 && (result.output == automaton) == is_minimal)
        return automaton;
    }
  }

  /// Returns a certificate without violations, if it finds one. Calls `visit(proof, violation_count)` for
  /// each well-formed certificate that it tries.
  std::optional<Proof> find_certificate(const Automaton& automaton, const auto& visit) {
    constexpr std::uint32_t kRefinementCount = 100;
    constexpr std::uint32_t kAnnealingStepCount = 700;
    Proof proof = claim_minimal(automaton, {});
    std::size_t cost = SIZE_MAX;
    for (std::uint32_t step = 0; step < kRefinementCount + kAnnealingStepCount && cost != 0; ++step) {
      Proof candidate = proof;
      if (step < kRefinementCount) {
        candidate.rules = draw_rules(random_);
        refine_output(candidate, random_, /*has_faults=*/true);
      }
      for (bool mutates = step >= kRefinementCount; mutates; mutates = draw_below(2) == 0)
        mutate_certificate(candidate);
      const std::optional<ViolationCounts> counts = count_violations(candidate);
      if (!counts) continue;
      std::size_t new_cost = 0;
      for (std::size_t check = 0; check < counts->size(); ++check)
        new_cost += check == ignored_check_ ? 0 : (*counts)[check];
      visit(candidate, new_cost);
      if (new_cost <= cost ||
          std::exponential_distribution(3.0)(random_) > static_cast<double>(new_cost - cost)) {
        proof = std::move(candidate);
        cost = new_cost;
      }
    }
    return cost == 0 ? std::optional(proof) : std::nullopt;
  }

 private:
  std::uint32_t draw_below(std::size_t limit) { return random_() % limit; }

  /// Prefers the values that an equation could demand.
  std::uint64_t draw_value(const Proof& proof, JumpRule rule) {
    static const std::uint64_t loop_value =
        raise_to_power(1 + kPathHashModulus - kPathHashMultiplier, kPathHashModulus - 2);
    const std::vector<CertificateRecord>& records = proof.records[draw_below(proof.records.size())];
    const std::uint64_t other = records.empty() ? 0 : records[draw_below(records.size())].value;
    const auto product = static_cast<std::uint64_t>(Uint128{kPathHashMultiplier} * other % kPathHashModulus);
    const std::vector<std::uint64_t> values =
        rule == JumpRule::kPathHash
            ? std::vector<std::uint64_t>{0,       1,          loop_value, other, other + kPathHashModulus,
                                         product, product + 1}
            : std::vector{draw_below(4) * kDistanceLengthUnit + draw_below(2), other,
                          other - kDistanceLengthUnit, other + kDistanceLengthUnit};
    return values[draw_below(values.size())];
  }

  void mutate_certificate(Proof& proof) {
    const StateId state = draw_below(proof.lineage.size());
    RoundRule& rule = proof.rules[draw_below(proof.rules.size())];
    std::vector<CertificateRecord>& records = proof.records[state];
    const std::uint16_t lane = draw_below(std::max<std::size_t>(rule.lanes.size(), 1));
    if (const std::uint32_t choice = draw_below(16); choice < 6) {
      proof.lineage[state] = {draw_below(proof.lineage.size()), draw_below(rule.round + 2)};
    } else if (choice == 6 && !rule.lanes.empty()) {
      rule.lanes[lane] = draw_lane(random_, proof.output.shape.symbol_count, rule.lanes.size());
    } else if (choice < 10) {
      if (!records.empty()) records.erase(records.begin() + draw_below(records.size()));
    } else if (choice < 13) {
      set_record(proof, state, {rule.round, RecordKind::kValue, lane, draw_value(proof, rule.rule)});
    } else if (choice < 15) {
      const RecordKind kind = rule.lanes.empty() ? RecordKind::kSource : RecordKind::kAddend;
      set_record(proof, state, {rule.round, kind, 0, draw_value(proof, rule.rule)});
    } else {
      set_record(proof, state, {rule.round, RecordKind::kFloor, 0, draw_below(4)});
    }
  }

  std::size_t ignored_check_;
  std::mt19937 random_{static_cast<std::uint32_t>(GTEST_FLAG_GET(random_seed))};
};

TEST(ForgeryTest, VerifierRejectsEveryCertificateOfNonMinimalAutomata) {
  ForgerySearch search(kMinimalityCheckCount);
  std::size_t near_count = 0;
  for (int index = 0; index < 150; ++index) {
    // A certificate with one violation would pass if the verifier missed that one.
    const auto verify_near_forgery = [&](const Proof& proof, std::size_t violation_count) {
      if (violation_count > 1 || ++near_count % 4 != 0) return;
      ASSERT_NE(StoredProof(proof).get_verdict(), kAccepted) << "automaton " << index;
    };
    ASSERT_FALSE(search.find_certificate(search.draw_automaton(/*is_minimal=*/false), verify_near_forgery));
  }
  RecordProperty("near_count", near_count);
  EXPECT_GT(near_count, 1000);
}

TEST(ForgeryTest, VerifierAcceptsWhatTheSearchFindsForMinimalAutomata) {
  ForgerySearch search(kMinimalityCheckCount);
  for (int index = 0; index < 200; ++index) {
    const std::optional<Proof> proof =
        search.find_certificate(search.draw_automaton(/*is_minimal=*/true), [](const Proof&, std::size_t) {});
    ASSERT_TRUE(proof);
    ASSERT_EQ(StoredProof(*proof).get_verdict({.rank_count = 2}), kAccepted) << "automaton " << index;
  }
}

// Shows that each check is necessary, that the search can find a gap, and that the verifier has none there.
TEST(ForgeryTest, EachCheckAloneStopsSomeForgeries) {
  constexpr int kForgeryCount = 5;
  for (std::size_t check = 0; check < kMinimalityCheckCount; ++check) {
    SCOPED_TRACE(check);
    ForgerySearch search(static_cast<MinimalityCheck>(check));
    int forgery_count = 0;
    for (int index = 0; index < 5000 && forgery_count < kForgeryCount; ++index) {
      const std::optional<Proof> forgery = search.find_certificate(
          search.draw_automaton(/*is_minimal=*/false), [](const Proof&, std::size_t) {});
      if (!forgery) continue;
      ++forgery_count;
      expect_verdict(*forgery, kMessages[check]);
    }
    EXPECT_EQ(forgery_count, kForgeryCount);
  }
}

}  // namespace
}  // namespace dfamin
