#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

using Passes = std::vector<std::vector<TraceWord>>;

/// Follows the definition in automaton/trace.h.
Passes compute_traces(const Automaton& automaton, std::uint32_t pass_count) {
  const StateId state_count = automaton.shape.state_count;
  std::vector<std::uint32_t> histories;
  for (const Label label : automaton.rows.labels) histories.push_back(start_history(0, label));
  std::vector<TraceWord> words(state_count);
  Passes passes;
  for (std::uint32_t round = 1; round <= pass_count * kHashRoundsPerPass; ++round) {
    const std::vector<TraceWord> old_words = words;
    for (StateId state = 0; state < state_count; ++state) {
      DigitSum sum = 0;
      for (std::uint32_t symbol = 0; symbol < automaton.shape.symbol_count; ++symbol)
        sum += get_digit_coefficient(0, symbol) *
               (old_words[automaton.rows.get_row(state)[symbol]] & kDigitMask);
      const std::uint32_t digit = compute_digit(histories[state], sum);
      histories[state] = extend_history(histories[state], digit);
      words[state] = words[state] << kDigitBits | digit;
    }
    if (round % kHashRoundsPerPass == 0) passes.push_back(words);
  }
  return passes;
}

/// Claims that round 0 alone separates all states.
Proof claim_distinct_traces(const Automaton& input, Passes passes) {
  std::vector<Lineage> lineage(input.shape.state_count, Lineage{0, 0});
  lineage[0] = {};
  Proof proof = claim_minimal(input, lineage);
  proof.trace_passes = std::move(passes);
  return proof;
}

/// With label 1 at the end of a chain of `depth` states, and then `copy_count` states that equal the last.
Automaton make_chain(StateId depth, StateId copy_count) {
  std::vector<std::vector<StateId>> rows;
  for (StateId state = 1; state <= depth + copy_count; ++state)
    rows.push_back({state >= depth ? 1U : 0U, std::min(state, depth + copy_count - 1), 0});
  return make_automaton(rows);
}

TEST(TraceTest, CountsEachTraceOnceIfSomeRangeEndsAreNotSaved) {
  const Automaton input = make_chain(12, 0);
  Proof proof = claim_distinct_traces(input, compute_traces(input, 4));
  // The sweep of this jump saves progress after that of the traces.
  proof.jumps = build_proof(input, {{1, JumpRule::kDistance}}).jumps;
  expect_verdict_after_sparse_saves(proof, kAccepted);
}

TEST(TraceTest, AcceptsTracesThatSeparateAllStates) {
  const Automaton input = make_chain(12, 0);
  for (const std::uint32_t pass_count : {4U, kMaxHashPassCount})
    expect_verdict(claim_distinct_traces(input, compute_traces(input, pass_count)), kAccepted);
}

TEST(TraceTest, RejectsTracesThatAreTooShort) {
  const Automaton input = make_chain(40, 0);
  expect_verdict(claim_distinct_traces(input, compute_traces(input, 2)), "equal signatures");
}

TEST(TraceTest, RejectsEveryChangedBitThatWouldSeparateEquivalentStates) {
  const Automaton input = make_chain(4, 1);
  const Passes passes = compute_traces(input, 3);
  expect_verdict(claim_distinct_traces(input, passes), "equal signatures");
  for (unsigned bit = 0; bit < 16 * passes.size(); ++bit) {
    Passes forged = passes;
    forged[bit / 16].back() ^= 1U << bit % 16;
    EXPECT_THAT(StoredProof(claim_distinct_traces(input, forged), /*is_remote=*/bit % 2 == 0)
                    .get_verdict({1 + bit % 3}),
                HasSubstr("trace word"));
  }
}

TEST(TraceTest, RejectsLaterSplitOfStatesWithDifferentTraces) {
  const Automaton input = make_chain(12, 0);
  Proof proof = build_proof(input);
  proof.trace_passes = compute_traces(input, 2);
  expect_verdict(proof, "differs from its parent");
}

}  // namespace
}  // namespace dfamin
