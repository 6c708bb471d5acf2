#include "cli/result_writer.h"

#include "tests/automaton/fixtures.h"

namespace dfamin {
namespace {

/// The parameter is the thread count.
class ResultWriterTest : public PartFileTest, public testing::WithParamInterface<unsigned> {
 public:
  /// Returns the digest of `automaton`.
  std::uint64_t start_attempt(const Automaton& automaton) {
    writer->reserve_states(automaton.shape.state_count, automaton.shape.symbol_count);
    writer->start_writing({.quotient = {.output = store_automaton(store, automaton)}});
    return digest_shape(automaton.shape) + digest_rows(automaton.shape, 0, automaton.rows);
  }

  MemoryStore store;
  std::optional<ResultWriter> writer{std::in_place, store, OutputPaths{get_path("a.dfa")}, GetParam(),
                                     TextOptions{}};
};

TEST_P(ResultWriterTest, CommitsOnlyTheLastAttempt) {
  start_attempt(make_automaton(20'000, 64));
  const Automaton expected = make_automaton(9000, 64);
  const std::uint64_t digest = start_attempt(expected);
  EXPECT_FALSE(std::filesystem::exists(get_path("a.dfa")));
  writer->commit_files({.digest = digest});
  EXPECT_TRUE(read_automaton("a.dfa") == expected);
}

TEST_P(ResultWriterTest, LeavesNoFileWithoutVerification) {
  start_attempt(make_automaton(20'000, 64));
  writer.reset();
  EXPECT_TRUE(std::filesystem::is_empty(get_path("")));
}

TEST_P(ResultWriterTest, RejectsRowsThatDifferFromTheVerifiedOnes) {
  const std::uint64_t digest = start_attempt(make_automaton(9000, 64));
  EXPECT_THROW(writer->commit_files({.digest = digest + 1}), CorruptDataError);
  EXPECT_TRUE(std::filesystem::is_empty(get_path("")));
}

INSTANTIATE_TEST_SUITE_P(, ResultWriterTest, testing::Values(1, 3));

}  // namespace
}  // namespace dfamin
