// Uses only the public headers and the shared library.
#include <dfamin/minimize.h>
#include <dfamin/parts.h>
#include <gmock/gmock.h>

#include <array>
#include <fstream>
#include <future>
#include <random>
#include <set>
#include <thread>

#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Accepts the multiples of 7 in base `symbol_count`, by their remainder modulo `state_count`, a multiple
/// of 7.
Table make_remainder_table(std::uint32_t state_count, std::uint32_t symbol_count = 10) {
  Table table{{state_count, symbol_count, 0}};
  for (std::uint32_t state = 0; state < state_count; ++state) {
    table.labels.push_back(state % 7 == 0 ? 9 : 0);
    for (std::uint32_t digit = 0; digit < symbol_count; ++digit)
      table.targets.push_back((state * symbol_count + digit) % state_count);
  }
  return table;
}

/// Large enough for two computing threads.
Table make_wide_table() { return make_remainder_table(4200, 256); }

TEST(MinimizeTest, MergesStatesAndMapsUnreachableOnes) {
  const Table input{{5, 2, 0}, {0, 0, 0, 1, 7}, {1, 2, 1, 3, 2, 3, 3, 3, 0, 0}};
  const MinimizeResult result = minimize_table(input, {.needs_state_map = true});
  EXPECT_EQ(result.table, (Table{{3, 2, 0}, {0, 0, 1}, {1, 1, 1, 2, 2, 2}}));
  EXPECT_EQ(result.digest, compute_digest(result.table));
  EXPECT_THAT(result.state_map, ElementsAre(0, 1, 1, 2, kUnreachableState));
}

TEST(MinimizeTest, RestoresTheNumberingOfALargeScatteredInput) {
  // Random copies of few rows meet the rule in docs/reference/numbering.md. One in kSpacing is reachable.
  constexpr std::uint32_t kRowCount = 1 << 13;
  constexpr std::uint32_t kSpacing = 1 << 9;
  constexpr std::uint32_t kSymbolCount = 8;
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  Table compact{{kRowCount, kSymbolCount, 0}};
  for (std::uint32_t row = 0; row < kRowCount; ++row) {
    compact.labels.push_back(row % 2);
    for (std::uint32_t symbol = 0; symbol < kSymbolCount; ++symbol)
      compact.targets.push_back(random() % kRowCount);
  }
  const MinimizeResult expected = minimize_table(compact, {.needs_state_map = true});

  Table scattered{{kRowCount * kSpacing, kSymbolCount, 0}};
  std::vector<std::uint32_t> expected_state_map;
  for (std::uint32_t state = 0; state < kRowCount * kSpacing; ++state) {
    const std::size_t row = state % kSpacing == 0 ? state / kSpacing : random() % kRowCount;
    expected_state_map.push_back(state % kSpacing == 0 ? expected.state_map[row] : kUnreachableState);
    scattered.labels.push_back(compact.labels[row]);
    for (std::uint32_t symbol = 0; symbol < kSymbolCount; ++symbol)
      scattered.targets.push_back(compact.targets[row * kSymbolCount + symbol] * kSpacing);
  }
  const MinimizeResult actual = minimize_table(scattered, {.thread_count = 2, .needs_state_map = true});
  EXPECT_TRUE(actual.table == expected.table);
  EXPECT_EQ(actual.digest, expected.digest);
  EXPECT_TRUE(actual.state_map == expected_state_map);
}

TEST(MinimizeTest, RunsConcurrentlyAndReportsOnTheCallingThread) {
  const Table input = make_wide_table();
  std::future other =
      std::async(std::launch::async, [&] { return minimize_table(input, {.thread_count = 1}); });
  std::set<std::string_view> phases;
  const auto report_progress = [&, caller = std::this_thread::get_id()](const MinimizeProgress& progress) {
    EXPECT_EQ(std::this_thread::get_id(), caller);
    EXPECT_LE(progress.block_count, 7);
    phases.insert(progress.phase);
  };
  EXPECT_EQ(minimize_table(input, {.thread_count = 2, .report_progress = report_progress}).table,
            make_remainder_table(7, 256));
  EXPECT_EQ(other.get().table, make_remainder_table(7, 256));
  EXPECT_THAT(phases, testing::IsSupersetOf({"load", "rounds", "verification"}));
}

TEST(MinimizeTest, StopsInThePhaseOfTheRequest) {
  const Table input = make_wide_table();
  for (const unsigned thread_count : {1, 2}) {
    for (const std::string_view phase : {"load", "rounds", "verification"}) {
      std::stop_source source;
      std::string_view last_phase;
      const auto report_progress = [&](const MinimizeProgress& progress) {
        last_phase = progress.phase;
        if (progress.phase == phase) std::jthread([&] { source.request_stop(); });
      };
      EXPECT_THROW(minimize_table(input, {thread_count, false, report_progress, source.get_token()}),
                   CancelledError);
      EXPECT_EQ(last_phase, phase);
    }
  }
}

TEST(MinimizeTest, PassesOnTheExceptionOfTheCallback) {
  const auto report_progress = [](const MinimizeProgress& progress) {
    if (progress.round == 1) throw std::domain_error("from the host");
  };
  EXPECT_THROW(minimize_table(make_wide_table(), {2, false, report_progress}), std::domain_error);
}

TEST(MinimizeTest, RejectsInvalidTables) {
  const std::pair<Table, const char*> cases[] = {
      {{}, "symbol_count is 0"},
      {{{2, 1, 2}, {0, 0}, {0, 0}}, "start_state is 2"},
      {{{2, 1, 0}, {0}, {0, 0}}, "labels has 1 elements"},
      {{{2, 2, 0}, {0, 0}, {0, 0}}, "targets has 2 elements"},
      {{{2, 1, 0}, {0, 0}, {0, 2}}, "state 1: target on symbol 0 is 2"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { minimize_table(entry.first); }, ThrowsMessage<InputError>(HasSubstr(entry.second)));
  }
}

TEST(PartsTest, SharesOfAllFormatsAddUpToTheDigest) {
  const TemporaryDirectory directory;
  const Table table = make_remainder_table(7000);
  const std::array<std::uint32_t, 6> boundaries = {0, 0, 1001, 3000, 6999, 7000};
  const std::array names = {"empty.dfa", "e.dfa", "d.edges", "c.edges.zst", "b.dfa.zst"};
  std::uint64_t digest = 0;
  for (std::size_t index = 0; index < names.size(); ++index) {
    const PartHeader header{table.shape, boundaries[index], boundaries[index + 1] - boundaries[index]};
    const std::filesystem::path path = directory.get_path() / names[index];
    PartFileWriter writer(path, header);
    for (std::uint32_t state = header.first_state; state < boundaries[index + 1]; ++state) {
      writer.add_row(table.labels[state], std::span(table.targets).subspan(state * 10, 10));
    }
    const std::uint64_t share = writer.commit_file();
    digest += share;

    std::uint32_t next_state = header.first_state;
    const auto compare_rows = [&](std::uint32_t first_state, auto labels, auto targets) {
      EXPECT_EQ(first_state, std::exchange(next_state, first_state + labels.size()));
      EXPECT_THAT(labels, testing::ElementsAreArray(&table.labels[first_state], labels.size()));
      EXPECT_THAT(targets, testing::ElementsAreArray(&table.targets[first_state * 10], labels.size() * 10));
    };
    EXPECT_EQ(read_part_header(path), header);
    EXPECT_EQ(read_part_rows(path, compare_rows), share);
    EXPECT_EQ(next_state, boundaries[index + 1]);
  }
  EXPECT_EQ(digest, compute_digest(table));
  EXPECT_EQ(read_table_files({directory.get_path()}), table);
  EXPECT_THAT([&] { read_table_files({directory.get_path() / "e.dfa"}); },
              ThrowsMessage<InputError>(HasSubstr("are missing")));
}

TEST(PartsTest, WritesAndReadsOnSeveralThreads) {
  const TemporaryDirectory directory;
  const Table table = make_wide_table();
  EXPECT_EQ(write_table_file(directory.get_path() / "a.dfa.zst", table, 3), compute_digest(table));
  EXPECT_EQ(read_table_files({directory.get_path()}, 3), table);
}

/// Returns the digest share and the targets.
std::pair<std::uint64_t, std::vector<std::uint64_t>> read_targets64(const std::filesystem::path& path) {
  std::vector<std::uint64_t> all_targets;
  const PartHeader64 header = read_part_header64(path);
  const std::uint64_t share =
      read_part_rows64(path, [&](std::uint64_t first_state, auto /*labels*/, auto targets) {
        EXPECT_EQ(first_state, header.first_state + all_targets.size() / header.symbol_count);
        all_targets.insert(all_targets.end(), targets.begin(), targets.end());
      });
  return {share, all_targets};
}

TEST(PartsTest, BothWritersGiveOneFileForASmallAutomaton) {
  const TemporaryDirectory directory;
  const Table table = make_remainder_table(7000);
  const std::vector<std::uint64_t> targets(table.targets.begin(), table.targets.end());
  const std::filesystem::path path = directory.get_path() / "part.dfa";
  PartFileWriter64 writer(path, {7000, 10, 0, 0, 7000});
  writer.add_rows(table.labels, targets);
  EXPECT_EQ(writer.commit_file(), compute_digest(table));
  EXPECT_EQ(std::filesystem::file_size(path), 64 + 7000 * 44);
  EXPECT_TRUE(read_table_files({path}) == table);
  EXPECT_TRUE(read_targets64(path) == std::pair(compute_digest(table), targets));
}

TEST(PartsTest, WritesAndReadsStatesBeyond32Bits) {
  const TemporaryDirectory directory;
  const PartHeader64 header{1ULL << 40, 3, 1ULL << 39, (1ULL << 32) - 5000, 10'000};
  const std::vector<std::uint32_t> labels(header.row_count, 5);
  std::vector<std::uint64_t> targets(header.row_count * header.symbol_count);
  std::mt19937_64 random(GTEST_FLAG_GET(random_seed));
  for (std::uint64_t& target : targets) target = random() % 256 << 32 | random() % 2;
  std::set<std::uint64_t> shares;
  for (const char* name : {"part.dfa", "part.dfa.zst", "part.edges", "part.edges.zst"}) {
    const std::filesystem::path path = directory.get_path() / name;
    PartFileWriter64 writer(path, header, 2);
    writer.add_rows(labels, targets);
    const std::uint64_t share = writer.commit_file();
    shares.insert(share);
    EXPECT_EQ(read_part_header64(path), header);
    EXPECT_TRUE(read_targets64(path) == std::pair(share, targets)) << name;
    EXPECT_THAT([&] { read_part_header(path); }, ThrowsMessage<InputError>(HasSubstr("for 32-bit states")));
    EXPECT_THROW(read_part_rows(path, [](auto...) {}), InputError);
  }
  EXPECT_EQ(shares.size(), 1);
  PartFileWriter64 writer(directory.get_path() / "invalid.dfa", header);
  EXPECT_THAT(
      [&] {
        writer.add_row(0, std::array<std::uint64_t, 3>{0, header.state_count, 0});
      },
      ThrowsMessage<InputError>(HasSubstr("target on symbol 1 is 1099511627776")));
}

TEST(PartsTest, RemovesTheSymbolTableOfAnEarlierFile) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "a.dfa.syms") << "stale 1\n";
  write_table_file(directory.get_path() / "a.dfa", make_wide_table());
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "a.dfa.syms"));
}

TEST(PartsTest, MisuseLeavesNoFile) {
  const TemporaryDirectory directory;
  const PartHeader header{{3, 1, 0}, 1, 2};
  const std::vector<std::uint32_t> zeros(3);
  const auto create_writer = [&] { return PartFileWriter(directory.get_path() / "a.dfa", header); };
  EXPECT_THROW(create_writer().commit_file(), InputError);
  EXPECT_THROW(create_writer().add_rows(zeros, zeros), InputError);
  EXPECT_THROW(create_writer().add_row(0, zeros), InputError);
  PartFileWriter writer = create_writer();
  EXPECT_THROW(writer.add_row(0, std::array{3U}), InputError);
  EXPECT_THAT([&] { writer.add_row(0, std::array{0U}); }, ThrowsMessage<InputError>(HasSubstr("has failed")));
  EXPECT_THROW(PartFileWriter(directory.get_path() / "a.dfa", {{3, 1, 0}, 2, 2}), InputError);
  EXPECT_THROW(PartFileWriter(directory.get_path() / "a.csv", header), InputError);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace dfamin
