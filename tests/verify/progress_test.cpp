#include "verify/progress.h"

#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

constexpr StateId kBaseCount = 12;
constexpr std::size_t kSweepOffset = 16;  ///< In saved progress.

/// Two copies of an automaton with enough symbols that the signature sweep saves its progress.
Automaton make_doubled_automaton() {
  std::mt19937 random(1);
  std::vector<std::vector<StateId>> rows(2 * kBaseCount);
  for (StateId state = 0; state < kBaseCount; ++state) {
    rows[state] = {state % 2};
    for (int symbol = 0; symbol < 512; ++symbol) rows[state].push_back(random() % rows.size());
    rows[state + kBaseCount] = rows[state];
  }
  return make_automaton(rows);
}

std::vector<Bytes> record_progress(StoredProof& stored, Rank rank_count, ByteSpan saved_progress,
                                   const std::string& expected) {
  std::vector<Bytes> saves;
  EXPECT_THAT(stored.get_verdict({rank_count, 1, saved_progress,
                                  [&](Bytes progress) { saves.push_back(std::move(progress)); }}),
              HasSubstr(expected));
  return saves;
}

/// Expects the same verdict after resuming from each save, and after resuming once more.
void expect_verdict_after_resumption(const Proof& proof, const std::string& expected) {
  StoredProof stored(proof);
  const std::vector<Bytes> saves = record_progress(stored, 2, {}, expected);
  ASSERT_GT(saves.size(), 3);
  for (std::uint32_t index = 0; index < saves.size(); ++index) {
    SCOPED_TRACE(index);
    const std::vector<Bytes> later_saves = record_progress(stored, 1 + index % 4, saves[index], expected);
    if (!later_saves.empty()) record_progress(stored, 1 + index % 3, later_saves[0], expected);
  }
}

TEST(ProgressTest, ResumesWithAnotherRankCount) {
  expect_verdict_after_resumption(
      build_proof(make_doubled_automaton(), {{1, JumpRule::kDistance}, {2, JumpRule::kPathHash}}), kAccepted);
}

TEST(ProgressTest, RepeatsNoSavedBatch) {
  StoredProof stored(build_proof(make_doubled_automaton()));
  const std::vector<Bytes> saves = record_progress(stored, 1, {}, kAccepted);
  // A chunk has two states.
  ASSERT_EQ(saves.size(), kBaseCount + kBaseCount / 2);
  for (std::size_t index = 0; index < saves.size(); ++index) {
    EXPECT_EQ(record_progress(stored, 1, saves[index], kAccepted).size(), saves.size() - 1 - index);
  }
}

TEST(ProgressTest, FindsMissedMergeAcrossInterruption) {
  const Automaton input = make_doubled_automaton();
  std::vector<Lineage> lineage{{}, {0, 0}};
  for (StateId state = 2; state < input.shape.state_count; ++state) lineage.push_back({state % 2, 1});
  expect_verdict_after_resumption(claim_minimal(input, lineage), "equal signatures");
}

TEST(ProgressTest, FindsWrongMergeAcrossInterruption) {
  Proof proof = build_proof(make_doubled_automaton());
  proof.input.rows.labels.back() = 7;
  expect_verdict_after_resumption(proof, "members in other chunks have different rows");
}

TEST(ProgressTest, FindsUnreachableStateAcrossInterruption) {
  Proof proof = build_proof(make_automaton(std::vector<std::vector<StateId>>(32, {0, 0})));
  proof.state_map[1] = 0;
  expect_verdict_after_resumption(proof, "state 1 is mapped but not proved reachable");
}

TEST(ProgressTest, RejectsPositionThatSkipsSignatures) {
  StoredProof stored(claim_minimal(make_automaton({{0, 1, 2}, {1, 1, 1}, {1, 2, 2}}), {{}, {0, 0}, {0, 0}}));
  Bytes save = record_progress(stored, 1, {}, "equal signatures").back();
  save[kSweepOffset] = std::byte{2};
  record_progress(stored, 2, save, "3 subblocks have no signature");
}

TEST(ProgressTest, RejectsPositionThatSkipsJumpEquations) {
  StoredProof stored(build_proof(make_doubled_automaton(), {{1, JumpRule::kDistance}}));
  std::vector<Bytes> saves = record_progress(stored, 1, {}, kAccepted);
  Bytes& save = saves.at(kBaseCount - 1);  // The end of the input sweep.
  record_progress(stored, 2, save, kAccepted);
  save[kSweepOffset] = std::byte{verify::kFirstJumpSweep};
  record_progress(stored, 2, save, "0 jump equations were checked");
}

TEST(ProgressTest, IgnoresProgressOfAnotherQuotient) {
  Proof proof = build_proof(make_doubled_automaton());
  StoredProof correct(proof);
  const std::vector<Bytes> saves = record_progress(correct, 1, {}, kAccepted);
  proof.output.rows.labels[0] = 7;
  proof.search_depths.clear();
  EXPECT_THAT(StoredProof(proof).get_verdict({.saved_progress = saves.back()}), HasSubstr("and 7"));
}

}  // namespace
}  // namespace dfamin
