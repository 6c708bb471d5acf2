#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/serialization.h"
#include "compact/mapped_automaton.h"
#include "generate/generator.h"
#include "rows/dispatch.h"
#include "tests/support/temporary_directory.h"

namespace dfamin::compact {
namespace {

using Rows = BasicDenseRows<StateNumber>;

/// Each row is random, constant or an earlier one, with some single and set patches.
Rows generate_rows(const Shape& shape, std::size_t row_count) {
  std::mt19937_64 random(shape.state_count + shape.symbol_count);
  Rows rows;
  rows.resize_rows(row_count, shape.symbol_count);
  const auto draw_state = [&] {
    return random() % 8 == 0 ? shape.state_count - 1 : random() % shape.state_count;
  };
  for (std::size_t index = 0; index < row_count; ++index) {
    rows.labels[index] = std::array<Label, 4>{0, 0, 1, UINT32_MAX}[random() % 4];
    const std::span row = rows.get_row(index);
    const auto kind = random() % 16;
    if (kind == 0 || index == 0) {
      for (StateNumber& target : row) target = draw_state();
    } else if (kind == 1) {
      std::fill(row.begin(), row.end(), draw_state());
    } else {
      std::ranges::copy(rows.get_row(random() % index), row.begin());
    }
    const auto count_seed = random();
    for (auto count = count_seed % (random() % 16 == 0 ? 300 : 7); count > 0; --count) {
      const StateNumber target = draw_state();
      for (auto size = random() % 8 == 0 ? row.size() / 4 : 1; size > 0; --size)
        row[random() % row.size()] = target;
    }
  }
  return rows;
}

Attachments make_attachments() {
  Attachments attachments{{LabelTable(), ByteClasses()}, 77};
  for (const RuleId rule_id : {0, 9}) attachments.tables.label_table->add_rule(1, rule_id);
  attachments.tables.label_table->add_rule(UINT32_MAX, UINT32_MAX);
  (*attachments.tables.byte_classes)[255] = 0;
  return attachments;
}

class CompactFileTest : public testing::Test {
 protected:
  std::string write_file(const std::string& name, const Shape& shape, StateNumber first_state,
                         const Rows& rows, const Attachments& attachments = make_attachments(),
                         unsigned thread_count = 2, std::size_t step = 1000) {
    std::string path = directory.get_path() / name;
    const std::unique_ptr<PartSink> writer = get_row_operations(shape).create_part_writer(
        path, shape, {first_state, rows.get_row_count()}, thread_count, nullptr, DigestFormula::kCurrent,
        attachments);
    for (std::size_t row = 0; row < rows.get_row_count(); row += step) {
      const std::size_t count = std::min(step, rows.get_row_count() - row);
      writer->add_rows(count,
                       [&rows, row, count](StateNumber, Rows& chunk) { chunk = rows.copy_rows(row, count); });
    }
    writer->commit_file();
    return path;
  }

  /// Reads each transition by itself.
  static Rows read_rows(const std::vector<std::string>& paths, StateRange range) {
    const MappedAutomaton automaton(open_parts(paths));
    Rows rows{.symbol_count = automaton.get_shape().symbol_count};
    for (StateNumber state = range.first_state; state < range.get_end_state(); ++state) {
      const MappedAutomaton::Cursor cursor = automaton.locate_state(state);
      rows.labels.push_back(cursor.get_label());
      for (std::uint32_t symbol = 0; symbol < rows.symbol_count; ++symbol)
        rows.targets.push_back(cursor.get_target(symbol));
    }
    return rows;
  }

  TemporaryDirectory directory;
};

TEST_F(CompactFileTest, ReturnsEachTransitionForEachWidth) {
  for (const StateNumber state_count : {1ULL, 256ULL, 257ULL, 70'000ULL, (1ULL << 32) + 1, 1ULL << 40}) {
    for (const std::uint32_t symbol_count : {1, 3, 64, 256, 257, 4096}) {
      const Shape shape{state_count, symbol_count, state_count - 1};
      const StateNumber row_count = std::min<StateNumber>(state_count, 20 + 30'000 / (symbol_count + 16));
      const Rows rows = generate_rows(shape, row_count);
      const std::string path = write_file("a.dfz", shape, state_count - row_count, rows);
      ASSERT_TRUE(read_rows({path}, {state_count - row_count, row_count}) == rows)
          << state_count << " x " << symbol_count;
    }
  }
}

TEST_F(CompactFileTest, BytesDependOnlyOnTheRows) {
  const Shape shape{1200, 2000, 0};  // Three batches.
  const Rows rows = generate_rows(shape, shape.state_count);
  EXPECT_TRUE(read_file(write_file("a.dfz", shape, 0, rows, {}, 1, 77)) ==
              read_file(write_file("b.dfz", shape, 0, rows, {}, 3, 500)));
}

TEST_F(CompactFileTest, RuleSetInAHashedNumberingTakesUnder32BytesAState) {
  const auto generator =
      make_generator({.family = "product", .state_count = 60'000, .numbering = StateNumbering::kHashed});
  Rows rows;
  generator->generate_rows(0, 60'000, rows);
  EXPECT_LT(std::filesystem::file_size(write_file("a.dfz", generator->get_shape(), 0, rows, {})),
            32 * 60'000);
}

TEST_F(CompactFileTest, ReadsPartsOnlyOfOneResult) {
  const Shape shape{300, 5, 0};
  const Rows rows = generate_rows(shape, 300);
  std::vector<std::string> paths = {write_file("a.dfz", shape, 100, rows.copy_rows(100, 200)),
                                    write_file("b.dfz", shape, 150, rows.copy_rows(0, 0)),
                                    write_file("c.dfz", shape, 0, rows.copy_rows(0, 100))};
  EXPECT_TRUE(read_rows(paths, {0, 300}) == rows);
  for (const Attachments& other : {Attachments{make_attachments().tables, 78}, Attachments{{}, 77}}) {
    write_file("c.dfz", shape, 0, rows.copy_rows(0, 100), other);
    EXPECT_THAT([&] { read_rows(paths, {}); },
                testing::ThrowsMessage<InvalidInputError>(testing::HasSubstr("different results")));
  }
}

TEST_F(CompactFileTest, WriterRefusesALabelThatTheTableLacks) {
  Rows rows = generate_rows({9, 2, 0}, 9);
  rows.labels[7] = 5;
  EXPECT_THAT(
      [&] {
        write_file("a.dfz", {9, 2, 0}, 0, rows);
      },
      testing::ThrowsMessage<InvalidInputError>(testing::HasSubstr("lacks label 5 of state 7")));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(CompactFileTest, DamageAnywhereIsAnError) {
  const Shape shape{1000, 8, 3};
  const std::string path = write_file("a.dfz", shape, 0, generate_rows(shape, 1000));
  const std::string content = read_file(path);
  ASSERT_GT(content.size(), 4 * kPageSize);
  const File file(path, O_WRONLY);
  const auto is_dense = [&](std::size_t offset) {
    return offset < kPartHeaderSize || offset + 128 > content.size();
  };
  for (std::size_t offset = 0; offset < content.size(); offset += is_dense(offset) ? 1 : 61) {
    file.write_at(offset, std::array{static_cast<std::byte>(content[offset] ^ 1 << offset % 8)});
    ASSERT_THROW(read_rows({path}, {0, 1000}), InvalidInputError) << offset;
    file.write_at(offset, view_as_bytes(content).subspan(offset, 1));
  }
  for (const std::size_t size : {content.size() + 1, content.size() - 1, kPageSize, kPartHeaderSize}) {
    std::filesystem::resize_file(path, size);
    EXPECT_THROW(read_rows({path}, {}), InvalidInputError) << size;
  }
}

TEST_F(CompactFileTest, RefusesAPageAndItsChecksumFromAFileWithOtherTables) {
  const Shape shape{10, 2, 0};
  const auto write_with_rules = [&](RuleId first_rule) {
    Attachments attachments{{LabelTable()}};
    for (Label label = 1; label <= 2000; ++label)
      attachments.tables.label_table->add_rule(label, first_rule + label);
    attachments.tables.label_table->add_rule(UINT32_MAX, 0);
    return write_file("a.dfz", shape, 0, generate_rows(shape, 10), attachments);
  };
  const std::string other = read_file(write_with_rules(1));
  const std::string path = write_with_rules(0);
  const ByteSpan bytes = view_as_bytes(other);
  const auto footer = ByteReader(bytes.last(sizeof(Footer))).read_value<Footer>();
  const File file(path, O_WRONLY);
  file.write_at(kPageSize, bytes.subspan(kPageSize, kPageSize));
  const std::size_t offset = footer.checksums_offset + sizeof(std::uint64_t);
  file.write_at(offset, bytes.subspan(offset, sizeof(std::uint64_t)));
  EXPECT_THROW(read_rows({path}, {}), InvalidInputError);
}

TEST_F(CompactFileTest, ReadsTheFirstVersion) {
  const Shape shape{100, 40, 7};
  const Rows rows = generate_rows(shape, 100);
  const std::string path = GOLDEN_DIRECTORY "/compact-file.1";
  if (!std::filesystem::exists(path) && std::getenv("DFAMIN_WRITE_GOLDEN_FILES") != nullptr)
    std::filesystem::copy_file(write_file("a.dfz", shape, 0, rows), path);
  EXPECT_TRUE(read_rows({path}, {0, 100}) == rows);
  const RuleTables tables = MappedAutomaton(open_parts(std::array{path})).get_tables();
  EXPECT_EQ(tables.byte_classes, make_attachments().tables.byte_classes);
  EXPECT_THAT(tables.label_table.value_or(LabelTable()).find_rules(1), testing::ElementsAre(0, 9));
}

}  // namespace
}  // namespace dfamin::compact
