// The records of closures and of path hashes with several lanes must verify at the first attempt, whichever
// ranks have collected, logged and numbered them.
#include "tests/engine/differential.h"

namespace dfamin {
namespace {

/// Returns the length of the longest suffix of `text` that is a prefix of `word`.
std::size_t match_prefix(std::span<const std::uint32_t> text, std::span<const std::uint32_t> word) {
  std::size_t length = std::min(text.size(), word.size());
  while (!std::ranges::equal(text.last(length), word.first(length))) --length;
  return length;
}

/// Counts the occurrences of a word up to a threshold, and one symbol cyclically. Each state has two
/// equivalent copies for each last symbol, so a lane of a path hash reads few of the states.
Automaton make_word_counter(RandomEngine& random) {
  const std::uint32_t symbol_count = 4 + random() % 3;
  std::vector<std::uint32_t> word(2 + random() % 4);
  for (std::uint32_t& symbol : word) symbol = random() % symbol_count;
  const std::uint32_t counted_symbol = random() % symbol_count;
  const StateId threshold = 20 + random() % 20;
  const StateId period = random() % 4 != 0 ? 1 : 2 + random() % 4;
  const StateId copy_count = 2 * symbol_count;
  const StateId length = word.size();
  Automaton input = allocate_rows((threshold + 1) * length * period * copy_count, symbol_count);
  for (StateId state = 0; state < input.shape.state_count; ++state) {
    const StateId phase = state / copy_count % period;
    const StateId matched_count = state / copy_count / period % length;
    const StateId count = state / copy_count / period / length;
    input.rows.labels[state] = count == threshold && phase == 0 ? 1 : 0;
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol) {
      std::vector<std::uint32_t> text(word.begin(), word.begin() + matched_count);
      text.push_back(symbol);
      const StateId position =
          std::min<StateId>(count * length + match_prefix(text, word), threshold * length);
      const StateId next_phase = (phase + (symbol == counted_symbol ? 1 : 0)) % period;
      input.rows.get_row(state)[symbol] =
          (position * period + next_phase) * copy_count + 2 * symbol + random() % 2;
    }
  }
  return input;
}

bool has_word(const RoundRule& rule) { return rule.lanes.size() > 1 && rule.lanes[0].next_lane != 0; }

TEST(RecordedRounds, CertifyWordsAcrossCrashesOnAnyRanks) {
  constexpr std::uint64_t kWordCaseCount = kCaseCount / 20;
  std::uint64_t word_count = 0;
  std::uint64_t restored_word_count = 0;
  for_each_seed(kWordCaseCount, [&](RandomEngine& random) {
    const Automaton input = make_word_counter(random);
    RefineOptions options{.min_swept_state_count = 0};
    options.regions.max_predecessor_count = 1 + random() % 4;  // Larger regions would resolve the counter.
    SimulatedJob undisturbed(input, 1, random());
    undisturbed.run_epoch(options);
    const Checkpoint& expected = undisturbed.get_checkpoint();
    word_count += std::ranges::any_of(expected.quotient.rules, has_word);

    SimulatedJob job(input, choose_rank_count(random), random(),
                     random() % 2 == 0 ? IdWidth::k32 : IdWidth::k64);
    for (std::uint64_t limit = undisturbed.get_operation_count() / 2;
         !job.run_epoch(choose_limits(random, options), limit / 2 + random() % limit); limit += limit / 8) {
      const Checkpoint& checkpoint = job.get_checkpoint();
      if (checkpoint.progress.phase == Phase::kRounds)
        restored_word_count += std::ranges::any_of(checkpoint.quotient.rules, has_word);
      job.change_membership();
    }
    expect_minimal_output(job, minimize_with_moore(input));
    EXPECT_EQ(job.get_checkpoint().quotient.rules, expected.quotient.rules);
    EXPECT_EQ(job.get_checkpoint().progress.numbering_digest, expected.progress.numbering_digest);
  });
  EXPECT_GT(word_count, kWordCaseCount / 10);
  EXPECT_GT(restored_word_count, 0);
}

}  // namespace
}  // namespace dfamin
