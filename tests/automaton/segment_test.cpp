#include "base/record_codec.h"
#include "rows/row_codec.h"
#include "tests/automaton/fixtures.h"

namespace dfamin {
namespace {

TEST(DatasetTest, RoundTripsColumnOfSeveralSegments) {
  constexpr StateId kPieceSize = 4096;
  Buffer<std::uint64_t> expected(std::size_t{150} * kPieceSize);
  for (std::size_t index = 0; index < expected.size(); ++index) expected[index] = mix_bits(index);
  MemoryStore store;
  DatasetWriter writer(store, Retention::kScratch);
  for (StateId first = 0; first < expected.size(); first += kPieceSize) {
    writer.add_piece(first, kPieceSize,
                     encode_records(std::as_bytes(std::span(&expected[first], kPieceSize)), 2));
  }
  Dataset column = writer.take_segments();
  ASSERT_EQ(column.size(), 2);
  EXPECT_EQ(column[0].end_state, column[1].first_state);
  EXPECT_TRUE(writer.take_segments().empty());
  std::swap(column[0], column[1]);
  EXPECT_EQ(load_column<std::uint64_t>(store, column), expected);
  column.pop_back();
  EXPECT_THROW(load_column<std::uint64_t>(store, column), CorruptDataError);
}

TEST(DatasetTest, StartsASegmentBeforeALargePiece) {
  MemoryStore store;
  DatasetWriter writer(store, Retention::kScratch);
  writer.add_piece(0, 1, Bytes(3 << 20, std::byte{0}));
  writer.add_piece(1, 1, Bytes(14 << 20, std::byte{0}));
  EXPECT_EQ(writer.take_segments().size(), 2);
}

/// Every piece encodes two rows, whatever its directory entry says.
Bytes make_segment(const std::vector<StateRange>& ranges, StateId target = 0) {
  PackedRows packed;
  pack_rows({1, {0, 0}, {0, target}}, packed);
  SegmentBuilder builder;
  for (const StateRange range : ranges)
    builder.add_piece(range.first_state, range.row_count, encode_rows(packed, true));
  return builder.take_segment();
}

constexpr Shape kShape{301, 1, 0};
static_assert(get_chunk_bits(kShape) == 2);

TEST(InputSegmentTest, RejectsInvalidPieces) {
  EXPECT_EQ(validate_input_segment(make_segment({{2, 2}, {4, 2}}, 300), kShape, {}).summary.range,
            (StateRange{2, 4}));
  for (const Bytes& segment :
       {make_segment({}), make_segment({{0, 2}, {4, 2}}), make_segment({{3, 2}}), make_segment({{300, 2}}),
        make_segment({{0, 3}}), make_segment({{0, 2}}, 301)}) {
    EXPECT_THROW(validate_input_segment(segment, kShape, {}), CorruptDataError);
  }
}

TEST(InputSegmentTest, RejectsEveryTruncation) {
  const Bytes segment = make_segment({{2, 2}, {4, 2}});
  for (std::size_t size = 0; size < segment.size(); ++size) {
    EXPECT_THROW(validate_input_segment({segment.data(), size}, kShape, {}), CorruptDataError) << size;
  }
}

}  // namespace
}  // namespace dfamin
