// The row code on a few thousand rows of automata with up to 2^40 states.
#include <gmock/gmock.h>

#include <random>

#include "base/memory_store.h"
#include "rows/dispatch.h"
#include "rows/input_segments.h"
#include "rows/part_pieces.h"
#include "rows/part_writer.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/row_order.h"
#include "rows/window_assembler.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

static_assert(kIdWidth == IdWidth::k64);
constexpr StateNumber kBit32 = StateNumber{1} << 32;
constexpr StateNumber kRowCount = 10'000;

/// Each row is the previous one with two new targets, one of which differs from an old one only in bit 32.
DenseRows make_rows(const Shape& shape, StateNumber first_state, std::size_t row_count) {
  DenseRows rows;
  rows.resize_rows(row_count, shape.symbol_count);
  for (std::size_t row = 0; row < row_count; ++row) {
    const StateNumber state = first_state + row;
    const std::span<StateId> targets = rows.get_row(row);
    rows.labels[row] = state % 3 == 0 ? UINT32_MAX : 0;
    for (std::size_t symbol = 0; symbol < targets.size(); ++symbol)
      targets[symbol] = mix_bits(state / 16 + symbol / 2) % shape.state_count;
    targets[mix_bits(state) % targets.size()] = shape.state_count - 1;
    targets[state % targets.size()] = (targets[state % targets.size()] ^ kBit32) % shape.state_count;
  }
  return rows;
}

class WideRowsTest : public testing::TestWithParam<std::tuple<StateNumber, std::uint32_t>> {
 public:
  Part write_part(const std::string& name) {
    const std::string path = directory.get_path() / name;
    const std::unique_ptr<PartSink> writer = get_row_operations(shape).create_part_writer(
        path, shape, range, /*thread_count=*/2, nullptr, DigestFormula::kCurrent, {});
    for (StateNumber row = 0; row < range.row_count; row += 1000) {
      writer->add_rows(1000, [&](StateNumber first_state, DenseRows& chunk) {
        chunk = make_rows(shape, first_state, chunk.get_row_count());
      });
    }
    EXPECT_EQ(writer->commit_file(), digest_shape(shape) + digest_rows(shape, range.first_state, rows));
    return open_parts({&path, 1})[0];
  }

  const Shape shape{std::get<0>(GetParam()), std::get<1>(GetParam()), std::get<0>(GetParam()) - 1};
  const StateRange range{std::min(shape.state_count - kRowCount,
                                  shape.state_count / kBit32 * kBit32 / 2 + kBit32 / 2 - kRowCount / 2),
                         kRowCount};
  const DenseRows rows = make_rows(shape, range.first_state, range.row_count);
  TemporaryDirectory directory;
};

INSTANTIATE_TEST_SUITE_P(Shapes, WideRowsTest,
                         testing::Combine(testing::Values(kBit32 - 2, kBit32 - 1, kBit32 + 5000, kBit32 << 8),
                                          testing::Values(1U, 7U, 64U, 130U)));

TEST_P(WideRowsTest, CodecsKeepAllBits) {
  const DenseRows chunk = rows.copy_rows(0, 3000);
  for (const bool compress : {false, true}) {
    PackedRows packed;
    pack_rows(chunk, packed, compress);
    const Bytes encoded = encode_rows(packed, compress);
    DenseRows actual;
    decode_rows(encoded, shape.symbol_count, packed);
    unpack_rows(packed, actual);
    EXPECT_TRUE(actual == chunk);
    PackedRows heads;
    decode_row_heads(encoded, shape.symbol_count, heads);
    EXPECT_TRUE(heads.labels == chunk.labels);
  }
}

TEST_P(WideRowsTest, SortsRowsIntoPermutedPieces) {
  RowSet set(shape.symbol_count);
  set.append_rows(list_states(range.first_state, range.row_count), rows);
  const RowOrder order = RowOrder::fit_sample(rows);
  const RowIndexes sorted = order.sort_rows(set);
  EXPECT_TRUE(std::ranges::is_sorted(
      sorted, [&](std::uint32_t left, std::uint32_t right) { return order.is_less(set, left, set, right); }));
  RowSetCodec codec(shape);
  for (const std::span<const std::uint32_t> indexes : codec.split_into_pieces(sorted)) {
    RowSet expected(shape.symbol_count);
    for (const std::uint32_t index : indexes) expected.append_row(set, index);
    const RowSet& actual =
        codec.unpack_piece({0, indexes.size(), share_bytes(codec.encode_piece(set, indexes))});
    EXPECT_TRUE(actual.states == expected.states && actual.rows == expected.rows);
  }
}

TEST_P(WideRowsTest, PartsKeepAllBits) {
  for (const char* name : {"a.dfa", "a.edges", "a.dfa.zst", "a.edges.zst"}) {
    const Part part = write_part(name);
    EXPECT_EQ(part.format.id_width, shape.state_count == kBit32 - 2 ? IdWidth::k32 : IdWidth::k64);
    EXPECT_EQ(part.shape, shape);
    // The 64-bit reader also takes version 1.
    StateNumber next_state = range.first_state;
    read_wide_rows(part, {2}, [&](StateNumber first_state, const DenseRows& chunk) {
      EXPECT_EQ(first_state, std::exchange(next_state, next_state + chunk.get_row_count()));
      EXPECT_TRUE(chunk == rows.copy_rows(first_state - range.first_state, chunk.get_row_count())) << name;
    });
    EXPECT_EQ(next_state, range.get_end_state());
  }
}

TEST_P(WideRowsTest, SegmentsPassValidationAndBecomeTheSamePart) {
  const RowOperations& operations = get_row_operations(shape);
  const Part part = write_part("a.edges");
  const std::string copy_path = directory.get_path() / "copy.edges";
  const std::unique_ptr<PartSink> copy = create_part_writer(copy_path, shape, range, /*thread_count=*/1);
  MemoryStore store;
  Dataset dataset;
  std::uint64_t checksum = 0;
  std::uint64_t digest = 0;
  // Too little memory to sort, so the pieces are in order.
  operations.read_input_segments(part, {}, [&](InputSegment segment) {
    const ValidSegment valid =
        operations.validate_input_segment(segment.content, shape, {}, DigestFormula::kCurrent);
    EXPECT_EQ(valid.summary, segment.summary);
    checksum += valid.summary.checksum;
    digest += valid.digest;
    dataset.push_back({store.put_segment(std::move(segment.content), Retention::kInput).get(),
                       valid.summary.range.first_state, valid.summary.range.get_end_state(),
                       valid.summary.piece_count});
  });
  EXPECT_EQ(checksum, checksum_rows(range.first_state, rows));
  EXPECT_EQ(digest, digest_rows(shape, range.first_state, rows));
  visit_pieces(store, dataset, [&](const Piece& piece) { copy->add_piece(piece); });
  copy->commit_file(digest_shape(shape) + digest);
  EXPECT_TRUE(read_file(copy_path) == read_file(part.path));
}

TEST(RowWidthTest, BothWidthsMakeTheSameSegmentsOfASmallAutomaton) {
  const Shape shape{kRowCount, 20};
  const Part part{"table",
                  shape,
                  {0, kRowCount},
                  {},
                  std::make_shared<DenseRows32>(convert_rows<std::uint32_t>(make_rows(shape, 0, kRowCount)))};
  const auto encode_part = [&](const RowOperations& operations) {
    Bytes bytes;
    operations.read_input_segments(part, {},
                                   [&](const InputSegment& segment) { bytes.append(segment.content); });
    return bytes;
  };
  EXPECT_TRUE(encode_part(get_row_operations<IdWidth::k32>()) ==
              encode_part(get_row_operations<IdWidth::k64>()));
}

TEST(RowWidthTest, SmallAutomatonRejectsAHighTarget) {
  const Shape shape{2, 1};
  PackedRows packed;
  pack_rows({1, {0, 0}, {0, kBit32 + 1}}, packed);
  SegmentBuilder builder;
  builder.add_piece(0, 2, encode_rows(packed, /*compress=*/true));
  const Bytes segment = builder.take_segment();
  for (const RowOperations* operations :
       {&get_row_operations<IdWidth::k32>(), &get_row_operations<IdWidth::k64>()})
    EXPECT_THROW(operations->validate_input_segment(segment, shape, {}, DigestFormula::kCurrent),
                 CorruptDataError);
}

TEST(RowWidthTest, WindowsCoverTheLargestAutomaton) {
  const Shape shape{kMaxStateCount, 64};
  const OutputWindows windows = OutputWindows::choose_windows(shape, /*part_count=*/400);
  for (const StateNumber state : {StateNumber{0}, kBit32 - 1, kBit32, kMaxStateCount - 1}) {
    const StateRange window = windows.extend_range({state, 1});
    EXPECT_TRUE(window.contains_state(state));
    EXPECT_LE(window.row_count, kMaxStateCount / windows.get_count() + 1);
  }
  EXPECT_THROW(OutputWindows(shape, UINT32_MAX), CorruptDataError);
  EXPECT_EQ(select_part_range("4294967294/4294967295", kMaxStateCount).get_end_state(), kMaxStateCount);
}

TEST(RowWidthTest, NarrowingIsChecked) {
  EXPECT_EQ(narrow_cast(kBit32 - 1), UINT32_MAX);
  EXPECT_THROW(narrow_cast(kBit32), std::overflow_error);
  EXPECT_THROW(narrow_cast(-1), std::overflow_error);
}

}  // namespace
}  // namespace dfamin
