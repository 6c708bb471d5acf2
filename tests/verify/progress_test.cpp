#include "verify/progress.h"

#include <set>

#include "tests/verify/stored_proof.h"

namespace dfamin {
namespace {

constexpr StateId kBaseCount = 12;

/// The offsets of the positions in saved progress.
constexpr std::size_t kInputPositionOffset = 16;
constexpr std::size_t kSignaturePositionOffset = kInputPositionOffset + sizeof(StateId);

/// Edits saved progress, so that it skips the check whose position is at `offset`.
void mark_check_complete(std::size_t offset, Bytes& save) {
  std::memcpy(&save[offset], &kNoState, sizeof(StateId));
}

/// A cycle of `length` distinct states, each of which precedes `spacing` - 1 unreachable ones.
Automaton make_cycle(StateId length, StateId spacing = 1) {
  std::vector<std::vector<StateId>> rows;
  for (StateId state = 0; state < length * spacing; ++state)
    rows.push_back({state == 0 ? 1U : 0U, (state + spacing) % (length * spacing)});
  return make_automaton(rows);
}

/// Keeps only the first save of each resumed run. Returns the positions of the signature check in those.
std::set<StateId> list_resumed_positions(StoredProof& stored) {
  std::set<StateId> positions;
  Bytes saved_progress;
  for (Rank run = 0; run < 100; ++run) {
    std::vector<Bytes> saves;
    EXPECT_EQ(stored.get_verdict({.rank_count = 1 + run % 3,
                                  .saved_progress = saved_progress,
                                  .save_progress = [&](Bytes save) { saves.push_back(std::move(save)); },
                                  .is_resumed = true}),
              kAccepted);
    if (saves.empty()) return positions;
    saved_progress = saves[0];
    positions.insert(
        ByteReader(ByteSpan(saved_progress).subspan(kSignaturePositionOffset)).read_value<StateId>());
  }
  ADD_FAILURE() << "the saves do not advance";
  return positions;
}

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
  expect_verdict_after_sparse_saves(proof, expected);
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

TEST(ProgressTest, ResumesWithOrWithoutSavedKeys) {
  constexpr StateId kStateCount = 2 * kBaseCount;
  // Not enough for all rows.
  constexpr std::size_t kBatchBytes = 400;
  // The keys of the cycle are not saved, so only the position of its input advances.
  for (const Automaton& input : {make_doubled_automaton(), make_cycle(kStateCount)}) {
    StoredProof stored(build_proof(input, {{1, JumpRule::kDistance}}), /*is_remote=*/true);
    std::vector<Bytes> saves;
    const auto record_save = [&](Bytes save) { saves.push_back(std::move(save)); };
    ASSERT_EQ(stored.get_verdict({2, kBatchBytes, {}, record_save}), kAccepted);
    ASSERT_GT(saves.size(), 3);
    for (const Bytes& save : saves) {
      EXPECT_EQ(stored.get_verdict({1, 0, save}), kAccepted);
      EXPECT_EQ(stored.get_verdict({3, 0, save}), kAccepted);
    }
  }
}

// The rows have too few patches for an undisturbed run to save keys, and fit in one of its ranges.
TEST(ProgressTest, ResumedRunSavesWithinTheSignatureSweep) {
  constexpr StateId kLength = 96;
  for (const bool is_remote : {false, true}) {
    StoredProof stored(build_proof(make_cycle(kLength, 8), {{1, JumpRule::kDistance}}), is_remote);
    const std::set<StateId> positions = list_resumed_positions(stored);
    ASSERT_GE(positions.size(), 4);
    EXPECT_GE(*positions.rbegin(), stored.input.shape.state_count * 3 / 4);
  }
}

// A cycle has two keys a state, which leave no storage for the output rows.
TEST(ProgressTest, ResumedRunSavesKeysOnlyWithinTheEstimatedStorage) {
  constexpr StateId kLength = 512;
  StoredProof stored(build_proof(make_cycle(kLength)));
  const std::set<StateId> positions = list_resumed_positions(stored);
  ASSERT_GE(positions.size(), 2);
  EXPECT_LT(*positions.rbegin(), kLength * 3 / 4);
}

TEST(ProgressTest, CountsEachRowOnceIfSomeRangeEndsAreNotSaved) {
  expect_verdict_after_sparse_saves(build_proof(make_doubled_automaton(), {{1, JumpRule::kDistance}}),
                                    kAccepted);
}

TEST(ProgressTest, RepeatsNoSavedBatch) {
  StoredProof stored(build_proof(make_doubled_automaton()));
  const std::vector<Bytes> saves = record_progress(stored, 1, {}, kAccepted);
  // A chunk has two states.
  ASSERT_EQ(saves.size(), kBaseCount);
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
  mark_check_complete(kSignaturePositionOffset, save);
  record_progress(stored, 2, save, "of 3 subblocks have a signature");
}

TEST(ProgressTest, RejectsPositionThatSkipsEquationsOrInputRows) {
  StoredProof stored(build_proof(make_doubled_automaton(), {{1, JumpRule::kDistance}}));
  Bytes save = record_progress(stored, 1, {}, kAccepted).at(0);
  record_progress(stored, 2, save, kAccepted);
  Bytes skipping_signatures = save;
  mark_check_complete(kSignaturePositionOffset, skipping_signatures);
  record_progress(stored, 2, skipping_signatures, "the saved progress has");
  mark_check_complete(kInputPositionOffset, save);
  record_progress(stored, 2, save, "the stored input has checksum");
}

// A changed key equals no other one, so it would hide a missed merge.
TEST(ProgressTest, RejectsChangedKeys) {
  // The states 1 and 2 are equivalent. Unreachable states leave enough storage for the keys.
  std::vector<std::vector<StateId>> rows{{0, 1, 2}, {1, 1, 1}, {1, 2, 2}};
  Proof proof = claim_minimal(make_automaton(rows), {{}, {0, 0}, {0, 0}});
  rows.resize(64, rows[0]);
  proof.input = make_automaton(rows);
  proof.state_map.resize(rows.size(), kNoState);
  proof.search_depths.clear();
  StoredProof stored(proof);
  Bytes save;
  EXPECT_THAT(stored.get_verdict(
                  {.save_progress = [&](Bytes progress) { save = std::move(progress); }, .is_resumed = true}),
              HasSubstr("equal signatures"));
  record_progress(stored, 2, save, "equal signatures");

  // The last save needs no other segments than those of the keys.
  std::mt19937 random(1);
  for (SegmentRef segment :
       list_saved_segments({stored.input, stored.input_checksum, stored.quotient, save})) {
    const ByteSpan reference = std::as_bytes(std::span(&segment, 1));
    std::byte* entry = std::search(save.begin(), save.end(), reference.begin(), reference.end());
    Bytes content(segment.size);
    std::ranges::generate(content, [&] { return static_cast<std::byte>(random()); });
    segment = stored.store.put_segment(std::move(content), Retention::kScratch).get();
    if (entry != save.end()) std::memcpy(entry, &segment, sizeof segment);
  }
  record_progress(stored, 2, save, "the compared keys have the sum");
}

TEST(ProgressTest, RejectsChangedUnprovedStates) {
  StoredProof stored(build_proof(make_cycle(16)));
  const std::vector<Bytes> saves = record_progress(stored, 1, {}, kAccepted);
  record_progress(stored, 2, saves.at(0), kAccepted);
  // The first position, with the fewer unproved states of a later one.
  constexpr std::size_t kPrefixSize =
      kSignaturePositionOffset + sizeof(StateId) + sizeof(verify::InputSums) + sizeof(std::uint64_t);
  Bytes save = saves.at(4);
  std::copy_n(saves[0].begin(), kPrefixSize, save.begin());
  record_progress(stored, 2, save, "the saved unproved states have the sum");
}

TEST(ProgressTest, IgnoresProgressOfAnotherQuotient) {
  Proof proof = build_proof(make_doubled_automaton());
  StoredProof correct(proof);
  const std::vector<Bytes> saves = record_progress(correct, 1, {}, kAccepted);
  proof.output.rows.labels[0] = 7;
  proof.search_depths.clear();
  EXPECT_THAT(StoredProof(proof).get_verdict({.saved_progress = saves.back()}),
              HasSubstr("output state 0 and its members"));
}

}  // namespace
}  // namespace dfamin
