#include "rows/row_codec.h"
#include "rows/row_order.h"
#include "rows/window_assembler.h"
#include "tests/automaton/fixtures.h"

namespace dfamin {
namespace {

RowSet make_row_set(const Automaton& automaton) {
  RowSet set(automaton.shape.symbol_count);
  set.append_rows(list_indexes(automaton.rows.get_row_count()), automaton.rows);
  return set;
}

TEST(RowOrderTest, SortsAndSplitsLikeAComparisonSort) {
  for (const std::uint32_t symbol_count : {1, 5, 64, 130}) {
    const RowSet set = make_row_set(make_automaton(3000, symbol_count));
    for (const RowOrder& order : {RowOrder::fit_sample(set.rows), RowOrder()}) {
      RowIndexes expected = list_indexes(set.get_row_count());
      std::ranges::stable_sort(expected, {}, [&](std::uint32_t row) {
        Words key;
        for (const std::uint32_t symbol : order.get_symbols()) key.push_back(set.rows.get_row(row)[symbol]);
        return key;
      });
      EXPECT_EQ(order.sort_rows(set), expected);
      RowIndexes concatenated;
      for (const RowIndexes& bucket : Splitters::divide_sample(order, set, 6).assign_buckets(set)) {
        EXPECT_EQ(bucket.size(), 500);
        concatenated.append(order.sort_rows(set, bucket));
      }
      EXPECT_EQ(concatenated, expected);
    }
  }
}

TEST(RowOrderTest, PutsSymbolsWithFewTargetsFirst) {
  EXPECT_THAT(RowOrder::fit_sample({3, {0, 0, 0}, {1, 7, 4, 2, 7, 4, 3, 7, 5}}).get_symbols(),
              testing::ElementsAre(1, 2, 0));
}

TEST(PermutedPieceTest, RoundTripsAndRejectsInvalidPieces) {
  const Automaton automaton = make_automaton(3000, 20);
  const RowIndexes rows{2999, 5, 6, 1000, 4};
  for (const bool compress : {false, true}) {
    RowSetCodec codec(automaton.shape, compress);
    const Bytes encoded = codec.encode_piece(make_row_set(automaton), rows);
    const RowSet decoded = codec.unpack_piece({0, 5, {.bytes = encoded}});
    ASSERT_EQ(decoded.states, rows);
    for (std::size_t row = 0; row < rows.size(); ++row)
      EXPECT_TRUE(decoded.rows.copy_rows(row, 1) == automaton.rows.copy_rows(rows[row], 1));

    EXPECT_THROW(codec.decode_piece({0, 4, {.bytes = encoded}}), CorruptDataError);
    EXPECT_THROW(RowSetCodec({2999, 20}).decode_piece({0, 5, {.bytes = encoded}}), CorruptDataError);
    for (std::size_t size = 0; size < encoded.size(); ++size)
      EXPECT_THROW(codec.decode_piece({0, 5, {.bytes = {encoded.data(), size}}}), CorruptDataError) << size;
  }
}

TEST(PermutedPieceTest, CompressesRepeatedAndNearbyTargets) {
  constexpr StateId kRowCount = 4001;
  const Shape shape{kMaxStateCount, 8};
  // Each target is in one of 500 ranges of `range_size` states. A hit takes its offset and two bytes at most.
  for (const auto& [range_size, max_bits_per_target] : {std::pair{1U, 17U}, {64, 24}, {1U << 23, 33}}) {
    RowSet set(shape.symbol_count);
    set.states = list_indexes(kRowCount);
    set.rows.labels.assign(kRowCount, 0);
    for (std::uint32_t index = 0; index < kRowCount * shape.symbol_count; ++index)
      set.rows.targets.push_back(mix_bits(mix_bits(index) % 500) % (kMaxStateCount - range_size) +
                                 mix_bits(~index) % range_size);
    RowSetCodec codec(shape);
    const Bytes encoded = codec.encode_piece(set, set.states);
    EXPECT_LE(8 * encoded.size(), max_bits_per_target * set.rows.targets.size()) << range_size;
    EXPECT_TRUE(codec.unpack_piece({0, kRowCount, {.bytes = encoded}}).rows == set.rows) << range_size;
  }
}

TEST(OrderedPieceTest, CompressesNearbyTargetsAsAPermutedOneDoes) {
  constexpr StateId kRowCount = 4001;
  const Shape shape{kMaxStateCount, 8};
  DenseRows rows{shape.symbol_count, Buffer<Label>(kRowCount, 0)};
  for (std::uint32_t index = 0; index < kRowCount * shape.symbol_count; ++index)
    rows.targets.push_back(mix_bits(mix_bits(index) % 500) % (kMaxStateCount - 64) + mix_bits(~index) % 64);
  PackedRows packed;
  pack_rows(rows, packed);
  const Bytes encoded = encode_rows(packed, /*compress=*/true);
  EXPECT_LE(encoded.size(), 3 * rows.targets.size());
  EXPECT_TRUE(RowSetCodec(shape).unpack_piece({0, kRowCount, {.bytes = encoded}}).rows == rows);
}

TEST(WindowAssemblerTest, RestoresAnyRangeAndDigestsTheOtherRows) {
  const Automaton automaton = make_automaton(5000, 7);
  const RowSet set = make_row_set(automaton);
  const OutputWindows windows(automaton.shape, 37);
  const StateId window_size = windows.get_first_state(1);
  RowSetCodec codec(automaton.shape, /*compress=*/true, windows.get_count());
  for (const StateRange range : {StateRange{0, 5000}, {1, 2}, {window_size - 1, 700}, {4999, 1}, {300, 0}}) {
    RowSet actual(7);
    WindowAssembler assembler(automaton.shape, range, 3, [&](StateId row_count, const auto& produce) {
      const StateId first_state = range.first_state + actual.get_row_count();
      // Each call becomes a zstd frame, so its size must not depend on the windows.
      EXPECT_EQ(row_count, std::min(StateNumber{1} << get_chunk_bits(automaton.shape),
                                    range.get_end_state() - first_state));
      DenseRows rows;
      rows.resize_rows(row_count, 7);
      produce(first_state, rows);
      actual.append_rows(list_states(first_state, row_count), rows);
    });
    const StateRange positions = windows.extend_range(range);
    for (StateId position = positions.first_state; position < positions.get_end_state();) {
      RowIndexes rows = list_states(position, windows.extend_range({position, 1}).row_count);
      std::ranges::shuffle(rows, std::mt19937(position));
      for (const std::span<const std::uint32_t> piece : codec.split_into_pieces(rows)) {
        assembler.add_piece(
            {position, static_cast<StateId>(piece.size()), share_bytes(codec.encode_piece(set, piece))});
        position += piece.size();
      }
    }
    EXPECT_TRUE(actual.rows == automaton.rows.copy_rows(range.first_state, range.row_count));
    EXPECT_EQ(digest_rows(automaton.shape, range.first_state, actual.rows) + assembler.get_skipped_digest(),
              digest_rows(automaton.shape, positions.first_state,
                          automaton.rows.copy_rows(positions.first_state, positions.row_count)));
  }
  WindowAssembler assembler(automaton.shape, {0, 5000}, 1, nullptr);
  EXPECT_THROW(assembler.add_piece({0, 1, share_bytes(codec.encode_piece(set, RowIndexes{window_size}))}),
               CorruptDataError);
  const Bytes other_window_count = RowSetCodec(automaton.shape).encode_piece(set, RowIndexes{0});
  EXPECT_THROW(assembler.add_piece({0, 1, {.bytes = other_window_count}}), CorruptDataError);
}

TEST(OutputWindowsTest, AlignWithThePartsOfTheNodesWithinTheirSizeLimit) {
  const Shape shape{1'941'746'001, 64};
  for (const auto& [part_count, expected_count] :
       {std::pair{1U, 309U}, {40, 320}, {400, 400}, {1000, 1000}}) {
    const OutputWindows windows = OutputWindows::choose_windows(shape, part_count);
    EXPECT_EQ(windows.get_count(), expected_count);
    for (std::uint32_t index = 0; index < part_count; ++index) {
      const StateRange part =
          select_part_range(std::to_string(index) + "/" + std::to_string(part_count), shape.state_count);
      EXPECT_EQ(windows.extend_range(part), part);
    }
  }
  EXPECT_EQ(OutputWindows::choose_windows({5000, 64}, 1000).get_count(), 32);
  EXPECT_EQ(OutputWindows::choose_windows({3, 64}, 2).get_count(), 3);
  EXPECT_THROW(OutputWindows(shape, 308), CorruptDataError);
  EXPECT_THROW(OutputWindows({3, 64}, 4), CorruptDataError);
}

/// Reads a part that has the first rows of an automaton of kMinSortedStateCount states.
class PieceSorterTest : public PartFileTest {
 protected:
  static constexpr StateId kRowCount = 130'000;
  static constexpr StateRange kRange{77, kRowCount - 77};

  /// Returns the number of permuted pieces.
  std::size_t check_segments(Automaton automaton) {
    automaton.shape.state_count = kMinSortedStateCount;
    write_part("a.dfa", make_table(automaton, kRange));
    const auto read_segments = [&](unsigned thread_count) {
      std::vector<std::pair<SegmentSummary, Bytes>> segments;
      read_input_segments(
          open_parts(std::vector{get_path("a.dfa")})[0],
          {.thread_count = thread_count, .sort_memory_bytes = 6 << 20},
          [&](InputSegment segment) { segments.emplace_back(segment.summary, std::move(segment.content)); });
      return segments;
    };
    const auto segments = read_segments(1);
    EXPECT_TRUE(read_segments(3) == segments);
    StateId end_state = kRange.first_state;
    std::uint64_t digest = 0;
    std::size_t permuted_piece_count = 0;
    for (const auto& [summary, content] : segments) {
      const ValidSegment valid = validate_input_segment(content, automaton.shape, {});
      EXPECT_EQ(valid.summary, summary);
      EXPECT_EQ(std::exchange(end_state, summary.range.get_end_state()), summary.range.first_state);
      digest += valid.digest;
      permuted_piece_count += summary.permuted_piece_count;
    }
    EXPECT_EQ(digest, digest_rows(automaton.shape, kRange.first_state,
                                  automaton.rows.copy_rows(kRange.first_state, kRange.row_count)));
    return permuted_piece_count;
  }
};

TEST_F(PieceSorterTest, SortsScatteredCopiesOfRows) {
  Automaton automaton = make_automaton(kRowCount, 32, /*mutation_count=*/0);
  constexpr StateId kDistinctRowCount = 5000;
  for (StateId state = kDistinctRowCount; state < kRowCount; ++state)
    std::ranges::copy(automaton.rows.get_row(mix_bits(state) % kDistinctRowCount),
                      automaton.rows.get_row(state).data());
  EXPECT_GT(check_segments(automaton), 10);
}

TEST_F(PieceSorterTest, KeepsTheOrderOfSimilarRowsAndOfRandomRows) {
  EXPECT_EQ(check_segments(make_automaton(kRowCount, 32)), 0);
  EXPECT_EQ(check_segments(make_automaton(kRowCount, 32, /*mutation_count=*/0)), 0);
}

}  // namespace
}  // namespace dfamin
