// Differential tests on faulty proofs. `--gtest_random_seed=N` selects other inputs and faults.
#include <fmt/core.h>

#include "generate/generator.h"
#include "tests/support/moore.h"
#include "tests/verify/mutations.h"
#include "tests/verify/naive_checker.h"
#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

/// Returns the proof for an automaton whose refinement is that of `proof.output`, but `delay` rounds later. A
/// further symbol replaces the labels 0 and 1: it enters a chain at two different distances from its end.
[[maybe_unused]] Proof delay_proof(const Proof& proof, std::uint32_t delay) {
  const StateId chain = proof.output.shape.state_count;
  const auto is_root = [](const Lineage& origin) { return origin.parent == kNoState; };
  const StateId root = std::ranges::find_if(proof.lineage, is_root) - proof.lineage.begin();
  std::vector<std::vector<StateId>> rows(chain, {0});
  std::vector<Lineage> lineage = proof.lineage;
  for (StateId state = 0; state < chain; ++state) {
    std::ranges::copy(proof.output.rows.get_row(state), std::back_inserter(rows[state]));
    rows[state].push_back(chain + delay - proof.output.rows.labels[state] % 2);
    if (state != root) lineage[state].birth_round += delay;
  }
  for (std::uint32_t round = 0; round <= delay; ++round) {
    rows.emplace_back(rows[0].size(), chain + std::max(round, 1U) - 1)[0] = round == 0 ? 1 : 0;
    lineage.push_back({root, round});
  }
  Automaton input = make_automaton(rows);
  input.shape.start_state = proof.output.shape.start_state;
  Proof delayed = claim_minimal(input, std::move(lineage));
  delayed.rules = proof.rules;
  for (RoundRule& rule : delayed.rules) rule.round += delay;
  for (StateId state = 0; state < chain; ++state) {
    for (CertificateRecord& record : delayed.records[state] = proof.records[state]) record.round += delay;
  }
  return delayed;
}

class MutationTest : public testing::Test {
 protected:
  explicit MutationTest(std::uint32_t shard = 0) : random_(GTEST_FLAG_GET(random_seed) + (shard << 20)) {}

  std::uint32_t draw_below(std::size_t limit) { return random_() % limit; }

  Automaton generate_input(std::uint32_t max_state_count) {
    constexpr std::array kFamilies{"ids", "ids", "sink", "random", "random", "counter", "literal", "layered"};
    constexpr std::array kSymbolCounts{4U, 7U, 16U, 20U, 64U, 65U, 130U};
    constexpr std::array kReductions{1.03, 1.5, 20.0};
    if (draw_below(3) == 0) return generate_automaton(random_, max_state_count);
    Automaton32 input = make_generator({kFamilies[draw_below(kFamilies.size())],
                                        max_state_count - draw_below(max_state_count / 2),
                                        kSymbolCounts[draw_below(kSymbolCounts.size())], random_(),
                                        kReductions[draw_below(kReductions.size())], 2 + draw_below(20)})
                            ->generate_automaton();
    return {input.shape, convert_rows<StateId>(std::move(input.rows))};
  }

  Proof generate_proof(StateId max_state_count) {
    const std::vector<RoundRule> rules = draw_below(4) == 0 ? std::vector<RoundRule>() : draw_rules(random_);
    return build_proof(generate_input(max_state_count), rules, random_());
  }

  /// In some calls, expects the same verdict after resuming with other options.
  std::string get_verdict(StoredProof& stored) {
    const auto draw_options = [&] {
      RunOptions options{1 + draw_below(4), std::size_t{draw_below(3)} * 40 * stored.input.shape.state_count};
      // Ranks that share memory then fetch their ancestors too.
      if (draw_below(4) == 0) options.memory.budget_bytes = 0;
      return options;
    };
    std::vector<Bytes> saves;
    RunOptions options = draw_options();
    if (draw_below(4) == 0) options.save_progress = [&](Bytes save) { saves.push_back(std::move(save)); };
    options.is_resumed = options.rank_count % 2 == 0;
    std::string verdict = stored.get_verdict(options);
    if (saves.empty()) return verdict;
    options = draw_options();
    options.saved_progress = saves[draw_below(saves.size())];
    EXPECT_EQ(stored.get_verdict(options) == kAccepted, verdict == kAccepted) << verdict;
    return verdict;
  }

  /// Returns a proof of hundreds of rounds with many rules, for two copies of a chain with a few other edges.
  Proof generate_deep_proof(StateId max_state_count) {
    constexpr std::array kSymbolCounts{1U, 2U, 17U, 65U};
    const std::uint32_t symbol_count = kSymbolCounts[draw_below(kSymbolCounts.size())];
    const StateId length = max_state_count / 2 - draw_below(max_state_count / 8);
    std::vector<std::vector<StateId>> rows(2 * length);
    for (StateId state = 0; state < length; ++state) {
      rows[state] = {state + 1 == length ? 1U : 0U, state + 1};
      while (rows[state].size() <= symbol_count) rows[state].push_back(draw_below(8) == 0 ? state : 0);
      for (const StateId value : rows[state])
        rows[state + length].push_back(rows[state + length].empty() ? value : (value + length) % rows.size());
    }
    // A distance reaches only a few states, but a path hash can split the whole chain.
    std::vector<RoundRule> rules;
    const std::uint32_t first_hashed_round = 120 + draw_below(40);
    for (std::uint32_t round = 1 + draw_below(140); round < first_hashed_round + 20;
         round += 1 + draw_below(12))
      rules.push_back(
          {round, round < first_hashed_round ? JumpRule::kDistance : static_cast<JumpRule>(draw_below(2))});
    return build_proof(make_automaton(rows), rules, random_());
  }

  void compare_verdicts(StateId max_state_count, int input_count, int mutants_per_input) {
    compare_verdicts([&] { return generate_proof(max_state_count); }, input_count, mutants_per_input);
  }

  void compare_verdicts(const std::function<Proof()>& generate, int input_count, int mutants_per_input,
                        bool draws_patches = false) {
    // A few mutants can all be harmless by chance, so a short series is extended until enough are rejected.
    constexpr int kMaxExtendedCount = 25;
    const int min_rejected_count = input_count * mutants_per_input / 3 + 1;
    int rejected_count = 0;
    const auto needs_mutant = [&](int mutant) {
      return mutant < mutants_per_input ||
             (input_count == 1 && mutant < kMaxExtendedCount && rejected_count < min_rejected_count);
    };
    for (int input = 0; input < input_count; ++input) {
      const Proof original = generate();
      for (int mutant = 0; needs_mutant(mutant); ++mutant) {
        Proof proof = original;
        SCOPED_TRACE(fmt::format("input {}, mutant {}: {}", input, mutant, mutate_proof(proof, random_)));
        if (draw_below(8) == 0) proof.search_depths.clear();
        StoredProof stored(proof, /*is_remote=*/draw_below(2) == 0, draws_patches ? &random_ : nullptr);
        const std::string verdict = get_verdict(stored);
        ASSERT_EQ(verdict == kAccepted, is_valid_proof(proof)) << verdict;
        if (verdict != kAccepted) {
          ++rejected_count;
          continue;
        }
        const MooreResult expected = proof.input == original.input
                                         ? MooreResult{original.output, original.state_map}
                                         : minimize_with_moore(proof.input);
        ASSERT_TRUE(proof.output == expected.output && proof.state_map == expected.state_map);
      }
    }
    RecordProperty("rejected_count", rejected_count);
    EXPECT_GE(rejected_count, min_rejected_count);
  }

  /// Returns a proof with rules and the labels 0 and 1, whose output has many states.
  Proof generate_binary_proof() {
    while (true) {
      Automaton input = generate_automaton(random_, 60);
      for (Label& label : input.rows.labels) label %= 2;
      Proof proof = build_proof(input, draw_rules(random_), random_());
      // The further symbol of delay_proof would change the symbols that the addends select.
      const bool has_fixed_symbols = std::ranges::all_of(proof.rules, [](const RoundRule& rule) {
        return std::ranges::count(rule.lanes, kAddendSymbol, &PathLane::symbol) == 0;
      });
      if (proof.output.shape.symbol_count <= 4 && proof.lineage.size() >= 10 && !proof.rules.empty() &&
          has_fixed_symbols)
        return proof;
    }
  }

  /// Returns `original` with another certificate or other targets, all of which are in range.
  Proof mutate_minimality_proof(const Proof& original) {
    while (true) {
      Proof proof = original;
      mutate_proof(proof, random_);
      if (std::ranges::max(proof.output.rows.targets) < proof.lineage.size() &&
          proof.output.shape.start_state < proof.lineage.size() &&
          (proof.output != original.output || proof.records != original.records ||
           !std::ranges::equal(std::as_bytes(std::span(proof.lineage)),
                               std::as_bytes(std::span(original.lineage)))))
        return proof;
    }
  }

  /// Replaces one segment of `stored` by a copy with one inverted bit.
  void invert_stored_bit(StoredProof& stored) {
    const std::vector<Dataset*> datasets = stored.list_datasets();
    Dataset& dataset = *datasets[draw_below(datasets.size())];
    SegmentRef& segment = dataset[draw_below(dataset.size())].segment;
    Bytes bytes(stored.store.read_ranges(std::array{SegmentRange{segment, 0, segment.size}})[0].bytes);
    bytes[draw_below(bytes.size())] ^= std::byte{1} << draw_below(8);
    segment = stored.store.put_segment(std::move(bytes), Retention::kScratch).get();
  }

 private:
  std::mt19937 random_;
};

/// Each shard draws its own cases, and CTest runs the shards in parallel.
class ShardedMutationTest : public MutationTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  ShardedMutationTest() : MutationTest(GetParam()) {}
};

constexpr std::uint32_t kShardCount = 8;
INSTANTIATE_TEST_SUITE_P(Mutations, ShardedMutationTest, testing::Range(0U, kShardCount));

TEST_P(ShardedMutationTest, AgreesWithNaiveCheckerOnPiecesOfFewRows) { compare_verdicts(100, 5, 25); }
TEST_P(ShardedMutationTest, AgreesWithNaiveCheckerOnPiecesOfManyRows) { compare_verdicts(3000, 1, 25); }

TEST_P(ShardedMutationTest, AgreesWithNaiveCheckerOnArbitraryPatches) {
  compare_verdicts([&] { return generate_proof(3000); }, 1, 25, /*draws_patches=*/true);
}

TEST_F(MutationTest, AgreesWithNaiveCheckerOnLateRules) {
  const auto generate = [&] {
    Proof proof = generate_deep_proof(800);
    EXPECT_GT(std::ranges::max(proof.lineage, {}, &Lineage::birth_round).birth_round, 100);
    StoredProof stored(proof, /*is_remote=*/true);
    EXPECT_EQ(get_verdict(stored), kAccepted);
    return proof;
  };
  compare_verdicts(generate, 6, 15);
}

#ifdef NDEBUG
// Sanitizer builds are ten times slower.

// A RoundRange does not tell the rounds from 65,535 on apart.
TEST_P(ShardedMutationTest, AgreesWithNaiveCheckerAroundTheLastRoundOfARange) {
  const std::uint32_t delay = UINT16_MAX - 6 + GetParam();
  const Proof original = generate_binary_proof();
  for (int mutant = 0; mutant < 6; ++mutant) {
    const Proof proof = delay_proof(mutant == 0 ? original : mutate_minimality_proof(original), delay);
    StoredProof stored(proof, /*is_remote=*/true);
    const std::string verdict = get_verdict(stored);
    ASSERT_EQ(verdict == kAccepted, mutant == 0 || is_valid_proof(proof)) << mutant << ": " << verdict;
  }
}

TEST_P(ShardedMutationTest, AgreesWithNaiveCheckerOnLargeInputs) {
  compare_verdicts(50'000, 1, kIdWidth == IdWidth::k64 ? 4 : 25);
}

TEST_P(ShardedMutationTest, AgreesWithNaiveCheckerOnTheLargestPieces) {
  if (kIdWidth == IdWidth::k32) compare_verdicts(600'000, 1, 4);
}
#endif

// StoredProof::get_verdict expects the original output and state map of any accepted proof.
TEST_F(MutationTest, InvertedBitIsRejectedOrLeavesResultUnchanged) {
  int rejected_count = 0;
  for (int input = 0; input < 20; ++input) {
    const Proof proof = generate_proof(input % 4 == 0 ? 2000 : 200);
    for (int mutant = 0; mutant < 25; ++mutant) {
      StoredProof stored(proof, /*is_remote=*/draw_below(2) == 0);
      invert_stored_bit(stored);
      if (get_verdict(stored) != kAccepted) ++rejected_count;
    }
  }
  RecordProperty("rejected_count", rejected_count);
  EXPECT_GT(rejected_count, 250);
}

}  // namespace
}  // namespace dfamin
