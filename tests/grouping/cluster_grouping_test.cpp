#include <gmock/gmock.h>

#include "rows/row_set.h"
#include "tests/grouping/shard_input.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

void expect_reference(ShardInput& input, const GroupedInput& grouped) {
  const auto& [expected, mapping] = input.get_reference();
  const Shape& shape = grouped.rows.automaton.shape;
  ASSERT_EQ(shape, expected.shape);
  DenseRows32 rows;
  rows.resize_rows(shape.state_count, shape.symbol_count);
  RowSetCodec codec(shape);
  visit_pieces(input.store, grouped.rows.automaton.rows, [&](const Piece& piece) {
    scatter_rows(codec.unpack_piece(piece), rows.labels, rows.targets);
  });
  EXPECT_TRUE(rows == expected.rows);

  Buffer<UserId> ids;
  visit_pieces(input.store, grouped.mapping.state_ids,
               [&](const Piece& piece) { ids.append(decode_id_piece(piece)); });
  EXPECT_TRUE(ids == mapping.state_ids);
  LabelTable table;
  visit_pieces(input.store, grouped.mapping.label_table,
               [&](const Piece& piece) { decode_label_piece(piece, piece.first_state + 1, table); });
  ASSERT_TRUE(std::ranges::equal(table.get_labels(), mapping.label_table.get_labels()));
  for (const Label label : table.get_labels())
    EXPECT_TRUE(std::ranges::equal(table.find_rules(label), mapping.label_table.find_rules(label)));
}

TEST(ClusterGroupingTest, AgreesWithOneMachineAndPassesTheCheck) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    ShardInput input(make_random_records(random, 1 + random() % (4 << seed % 8),
                                         1 + random() % (seed % 5 == 0 ? 130 : 4), seed % 2 == 0));
    const GroupedInput grouped = input.group_records(1 + random() % 4, 1024 << random() % 10);
    expect_reference(input, grouped);
    EXPECT_EQ(input.check_rows(grouped, 1 + random() % 4, 1024 << random() % 10,
                               seed % 3 == 0 ? IdWidth::k64 : IdWidth::k32),
              "");
    EXPECT_EQ(input.table_digests.state_ids, digest_ids(0, input.get_reference().mapping.state_ids));
  }
}

TEST(ClusterGroupingTest, SpillsPiecesThatHaveTheMostEntries) {
  std::mt19937_64 random(1);
  ShardRecords records = make_random_records(random, 8000, 16, /*allows_missing_transitions=*/false);
  records.shape.shard_count = 1;
  for (RuleId rule_id = 0; rule_id < 70'000; ++rule_id)
    records.matches.push_back({records.shape.start_id, rule_id});
  ShardInput input(records);
  const TemporaryDirectory directory;
  std::atomic<int> file_count = 0;
  ScratchSpace space(directory.get_path(), {.report_new_file = [&](auto&&...) { ++file_count; }});
  const GroupedInput grouped = input.group_records(3, 256 << 10, {256 << 10, &space});
  EXPECT_GT(file_count, 0);
  expect_reference(input, grouped);
  EXPECT_EQ(input.check_rows(grouped, 2, 256 << 10, IdWidth::k32), "");
}

TEST(ClusterGroupingTest, StoresRowsAgainIfAGuessedDeadStateChangedTheChunks) {
  ShardRecords records{{1, 1, 0, /*allows_missing_transitions=*/true}};
  for (UserId id = 0; id < 1023; ++id) records.transitions.push_back({id, 0, id / 2});
  ASSERT_NE(get_chunk_bits({1023, 1}), get_chunk_bits({1024, 1}));
  ShardInput input(records);
  const GroupedInput grouped = input.group_records(2, 1 << 20);
  expect_reference(input, grouped);
  for (const PieceLocation& piece : read_piece_locations(input.store, grouped.rows.automaton.rows))
    EXPECT_LE(piece.row_count, 1U << get_chunk_bits({1023, 1}));
}

TEST(ClusterGroupingTest, NamesInvalidRecordsByTheirIds) {
  for (const Rank rank_count : {1, 3}) {
    ShardInput conflict({{1, 2, 5}, {}, {{5, 0, 5}, {70, 0, 5}, {900, 0, 5}, {70, 0, 900}}});
    EXPECT_THAT([&] { conflict.group_records(rank_count, 1024); },
                ThrowsMessage<InvalidInputError>(
                    AllOf(HasSubstr("state 70: conflict on symbol 0"), HasSubstr("900"))));
    ShardInput missing({{1, 2, 5}, {}, {{5, 0, 70}, {70, 0, 900}}});
    EXPECT_THAT([&] { missing.group_records(rank_count, 1024); },
                ThrowsMessage<InvalidInputError>(HasSubstr("state 900: transition on symbol 0 is missing")));
  }
}

TEST(TransitionCheckTest, ConfirmsExactlyTheConflictsAndTheMissingTransitionsOfStates) {
  // 1 is only the start, 2 only has a match, 3 is only a target, and 9 is a rule but no state.
  ShardRecords records{{2, 3, 1}, {{2, 9}}, {{0, 0, 0}, {0, 1, 3}, {4, 0, 0}, {0, 1, 3}, {4, 0, UINT64_MAX}}};
  for (const bool allows_missing_transitions : {false, true}) {
    records.shape.allows_missing_transitions = allows_missing_transitions;
    ShardInput input(records);
    for (UserId id = 0; id < 10; ++id) {
      for (std::uint32_t symbol = 0; symbol < 3; ++symbol) {
        std::string expected;
        if (id == 4 && symbol == 0) {
          expected = describe_conflict({4, 0, UINT64_MAX}, 0);
        } else if (id >= 1 && id <= 4 && symbol < 2 && !allows_missing_transitions) {
          expected = describe_missing_transition(id, symbol, 0);
        }
        EXPECT_EQ(input.check_transition(id, symbol, 1 + id % 3), expected);
      }
    }
    input.shards.segments.pop_back();
    EXPECT_THROW(input.check_transition(4, 1, 2), VerificationError);
  }
}

}  // namespace
}  // namespace dfamin
