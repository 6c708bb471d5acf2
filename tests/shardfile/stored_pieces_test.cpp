#include <gmock/gmock.h>

#include "shardfile/piece_builder.h"
#include "shardfile/stored_mapping.h"

namespace dfamin {
namespace {

/// Returns the checksum of the pieces and the duplicates of `records`, of which `dropped` is claimed to be
/// one.
std::uint64_t checksum_window(std::span<const TransitionRecord> records,
                              std::span<const TransitionRecord> dropped = {}) {
  DuplicateCheck duplicates;
  for (const TransitionRecord& record : dropped) duplicates.add_duplicate(record);
  std::uint64_t checksum = 0;
  PieceBuilder().build_pieces(records, duplicates, [&](const ShardPiece& piece) {
    duplicates.add_piece(piece);
    checksum += checksum_piece(piece);
  });
  return checksum + duplicates.get_checksum();
}

TEST(DuplicateCheckTest, ConfirmsTheDuplicatesOfARunThatSpansSeveralPieces) {
  std::vector<TransitionRecord> records;
  for (UserId index = 0; index < 6 * kMaxPieceEntryCount; ++index)
    records.push_back({index % 5 == 0 ? index % 1000 : 500, 0, index % (3 * kMaxPieceEntryCount)});
  EXPECT_EQ(checksum_window(records), checksum_records(records));
}

TEST(DuplicateCheckTest, RejectsADroppedRecordThatNoPieceHas) {
  const std::vector<TransitionRecord> records{{5, 0, 7}, {5, 1, 8}, {6, 2, 9}};
  EXPECT_NO_THROW(checksum_window(records, {&records[1], 1}));
  for (const TransitionRecord dropped : {TransitionRecord{5, 0, 8}, {5, 2, 9}, {6, 1, 8}, {4, 0, 7}})
    EXPECT_THROW(checksum_window(records, {&dropped, 1}), VerificationError);
}

/// `digest_piece` decodes a piece, and returns its digest.
void expect_each_change_to_be_detected(const Bytes& encoded, StateNumber row_count,
                                       const auto& digest_piece) {
  const std::uint64_t expected = digest_piece(Piece{3, row_count, {.bytes = encoded}});
  EXPECT_NE(digest_piece(Piece{4, row_count, {.bytes = encoded}}), expected);
  Bytes changed = encoded;
  changed.push_back(std::byte{0});
  EXPECT_THROW(digest_piece(Piece{3, row_count, {.bytes = changed}}), CorruptDataError);
  // Another mask with as many bits moves a plane, and leaves no trailing bytes.
  changed = encoded;
  changed[0] <<= 1;
  try {
    EXPECT_NE(digest_piece(Piece{3, row_count, {.bytes = changed}}), expected);
  } catch (const CorruptDataError&) {
    SUCCEED();
  }
}

TEST(StoredMappingTest, DecodersOrDigestsDetectAChangedPiece) {
  expect_each_change_to_be_detected(encode_id_piece(Buffer<UserId>{7, 900}), 2, [](const Piece& piece) {
    return digest_ids(piece.first_state, decode_id_piece(piece));
  });
  LabelTable table;
  for (const RuleId rule_id : {4, 70'000}) table.add_rule(1, rule_id);
  expect_each_change_to_be_detected(encode_label_piece(table, 1, 1), 1, [](const Piece& piece) {
    LabelTable decoded;
    return decode_label_piece(piece, 1, decoded);
  });
}

}  // namespace
}  // namespace dfamin
