// Uses only the public headers and the shared library.
#include <dfamin/compact.h>
#include <dfamin/parts.h>
#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Its byte classes have only the byte 255, as symbol 0.
constexpr const char* kFileWithTables = GOLDEN_DIRECTORY "/compact-file.1";

TEST(CompactAutomatonTest, StepsLikeItsTable) {
  const Table table = read_table_files({kFileWithTables});
  const CompactAutomaton automaton({kFileWithTables});
  automaton.check_files();
  CompactScanner scanner(automaton);
  ASSERT_EQ(automaton.get_state_count(), table.shape.state_count);
  ASSERT_EQ(automaton.get_start_state(), table.shape.start_state);
  std::size_t total_match_count = 0;
  for (std::uint32_t first_state = 0; first_state < table.shape.state_count; ++first_state) {
    EXPECT_EQ(automaton.get_label(first_state), table.labels[first_state]);
    EXPECT_EQ(automaton.get_target(first_state, 39), table.get_target(first_state, 39));
    const std::vector<std::byte> payload(5, std::byte{255});
    std::vector<std::pair<std::size_t, std::uint32_t>> expected;
    std::uint32_t state = first_state;
    for (std::size_t count = 1; count <= payload.size(); ++count) {
      state = table.get_target(state, 0);
      if (table.labels[state] != 0) expected.emplace_back(count, automaton.get_rules(state).back());
    }
    decltype(expected) actual;
    EXPECT_EQ(scanner.scan_payload(
                  first_state, payload,
                  [&](std::size_t count, auto rules) { actual.emplace_back(count, rules.back()); }),
              state);
    EXPECT_EQ(actual, expected);
    total_match_count += actual.size();
  }
  EXPECT_GT(total_match_count, 0);
}

TEST(CompactAutomatonTest, NamesWhatItCannotAnswer) {
  const CompactAutomaton automaton({kFileWithTables});
  EXPECT_THAT([&] { automaton.get_target(100, 0); }, ThrowsMessage<InputError>(HasSubstr("state is 100")));
  EXPECT_THAT([&] { automaton.get_target(0, 40); }, ThrowsMessage<InputError>(HasSubstr("symbol is 40")));
  EXPECT_THAT([&] { CompactScanner(automaton).scan_payload(0, std::vector<std::byte>(1), {}); },
              ThrowsMessage<InputError>(HasSubstr("byte 0")));

  const TemporaryDirectory directory;
  for (const char* name : {"a.dfa", "a.dfz"})
    write_table_file(directory.get_path() / name, {{1, 1, 0}, {3}, {0}});
  EXPECT_THAT([&] { CompactAutomaton({directory.get_path() / "a.dfa"}); },
              ThrowsMessage<InputError>(HasSubstr("no .dfz file")));
  EXPECT_THAT([&] { CompactAutomaton({directory.get_path() / "a.dfz"}).get_rules(0); },
              ThrowsMessage<InputError>(HasSubstr("no rule IDs")));
}

/// Both files lack byte classes. Their symbol 1 leads from state 0 to a match.
TEST(CompactAutomatonTest, TakesBytesForSymbolsOnlyIfThereAre256OrIfTold) {
  const auto count_matches = [](const CompactAutomaton& automaton) {
    std::size_t match_count = 0;
    CompactScanner(automaton).scan_payload(0, std::array{std::byte{1}}, [&](auto, auto) { ++match_count; });
    return match_count;
  };
  EXPECT_EQ(count_matches(CompactAutomaton({LIBRARY_TEST_DIRECTORY "/symbols-256.dfz"})), 1);
  const std::vector<std::filesystem::path> paths{LIBRARY_TEST_DIRECTORY "/symbols-2.dfz"};
  EXPECT_EQ(count_matches(CompactAutomaton(paths, {.are_symbols_bytes = true})), 1);
  const CompactAutomaton automaton(paths);
  EXPECT_EQ(automaton.get_target(0, 1), 1);
  EXPECT_THAT([&] { count_matches(automaton); }, ThrowsMessage<InputError>(HasSubstr("no byte classes")));
}

TEST(CompactAutomatonTest, TableIsNotReadFromAMixOfFormats) {
  const TemporaryDirectory directory;
  const std::vector paths{directory.get_path() / "a.dfz", directory.get_path() / "b.dfa"};
  for (std::uint32_t state = 0; state < paths.size(); ++state) {
    PartFileWriter writer(paths[state], {{2, 1, 0}, state, 1});
    writer.add_rows(std::array{state}, std::array{1U});
    writer.commit_file();
  }
  EXPECT_THAT([&] { read_table_files(paths); }, ThrowsMessage<InputError>(HasSubstr("mixes .dfz files")));
}

}  // namespace
}  // namespace dfamin
