#include <xxhash.h>
#include <zstd.h>

#include "automaton/state_map_writer.h"
#include "base/record_codec.h"
#include "rows/edge_partition.h"
#include "rows/part_writer.h"
#include "tests/automaton/fixtures.h"

namespace dfamin {
namespace {

TEST_F(PartFileTest, ReadsPartsOfMixedFormatsInAnyOrder) {
  for (const std::uint32_t symbol_count : {1, 33, 300}) {
    const Automaton expected = make_automaton(3000, symbol_count);
    write_part("d.dfa", make_table(expected, {0, 1001}));
    write_part("c.dfa.zst", make_table(expected, {1001, 1000}));
    write_part("b.edges", make_edge_list(expected, {2001, 1}, list_edges(expected, {2001, 1})));
    write_part("a.edges.zst", make_edge_list(expected, {2002, 998}, list_edges(expected, {2002, 998})));
    write_part("empty.dfa", make_table(expected, {3000, 0}));
    write_part("empty.edges", make_edge_list(expected, {7, 0}, {}));
    EXPECT_EQ(read_automaton(), expected);
  }
}

std::vector<std::vector<Edge>> list_edge_orders(const std::vector<Edge>& sorted) {
  std::vector<std::vector<Edge>> orders(6, sorted);
  std::ranges::stable_sort(orders[1], {}, [](const Edge& edge) { return edge[1]; });
  std::ranges::shuffle(orders[2], std::mt19937(sorted.size()));
  std::swap(orders[3][sorted.size() / 2], orders[3].back());
  orders[4].push_back(sorted.front());
  orders[5].insert(orders[5].end() - 3000, sorted.end() - 3100, sorted.end() - 2900);
  return orders;
}

TEST_F(PartFileTest, SegmentsDoNotDependOnLayoutOrRecordOrder) {
  const Automaton automaton = make_automaton(5000, 64);
  const StateRange range{77, 4500};
  const auto read_segments = [&](const std::string& name, const ReadOptions& options) {
    std::vector<std::pair<SegmentSummary, Bytes>> segments;
    read_input_segments(open_parts(std::vector{get_path(name)})[0], options, [&](InputSegment segment) {
      segments.emplace_back(segment.summary, std::move(segment.content));
    });
    return segments;
  };
  write_part("a.dfa", make_table(automaton, range));
  const auto expected = read_segments("a.dfa", {});
  ASSERT_EQ(expected.size(), 1);
  EXPECT_EQ(validate_input_segment(expected[0].second, automaton.shape, {}).summary, expected[0].first);
  for (const std::vector<Edge>& edges : list_edge_orders(list_edges(automaton, range))) {
    write_part("a.edges", make_edge_list(automaton, range, edges));
    EXPECT_EQ(read_segments("a.edges", {}), expected);
    EXPECT_EQ(read_segments("a.edges", {.thread_count = 3, .partition_memory_bytes = 100'000}), expected);
  }
}

TEST_F(PartFileTest, ReadsPartThatEndsAtStateLimit) {
  const Shape shape{kMaxStateCount, 1, 0};
  const StateRange range{kMaxStateCount - 40'000, 40'000};
  Words words = make_header_words("DFAEDGES", shape, range);
  words.resize(words.size() + range.row_count, 9);
  for (StateId state = range.get_end_state(); state-- > range.first_state;) {
    words.insert(words.end(), {state, 0, kMaxStateCount - 1});
  }
  write_part("a.edges", words);
  std::vector<InputSegment> segments;
  read_input_segments(open_parts(std::vector{get_path("a.edges")})[0], {},
                      [&](InputSegment segment) { segments.push_back(std::move(segment)); });
  const DenseRows rows{1, Buffer<Label>(range.row_count, 9),
                       Buffer<StateId>(range.row_count, kMaxStateCount - 1)};
  ASSERT_EQ(segments.size(), 1);
  EXPECT_EQ(segments[0].summary, (SegmentSummary{range, 2, 0, 2, checksum_rows(range.first_state, rows)}));
  EXPECT_EQ(validate_input_segment(segments[0].content, shape, {}).summary, segments[0].summary);
}

TEST_F(PartFileTest, PartitionKeepsEveryBitOfTheWidestRecords) {
  const Part part{.shape = {kMaxStateCount, kMaxSymbolCount}, .range = {0, kMaxStateCount}};
  const std::vector<Edge> expected = {{kMaxStateCount - 1, kMaxSymbolCount - 1, kMaxStateCount - 1},
                                      {kMaxStateCount - 2, 0, 1},
                                      {0xFFF00000, 1, 0}};
  EdgePartition partition(part, /*memory_bytes=*/1 << 16);
  Buffer<std::uint64_t> scratch;
  for (const auto [source, symbol, target] : expected)
    partition.add_records(std::array{EdgeRecord{source, symbol, target}}, scratch);
  std::vector<Edge> edges;
  partition.drain_bucket(expected[0][0], [&](std::span<const EdgeRecord> records) {
    for (const auto [source, symbol, target] : records) edges.push_back({source, symbol, target});
  });
  EXPECT_TRUE(std::ranges::is_permutation(edges, expected));
}

TEST_F(PartFileTest, ReadsLongWindowAfterSkippableFrame) {
  const Automaton expected = make_automaton(10, 2);
  const Bytes table = copy_as_bytes(make_table(expected, {0, 10}));
  ByteWriter file;
  file.write_bytes(copy_as_bytes({ZSTD_MAGIC_SKIPPABLE_START, 0, ZSTD_MAGICNUMBER}));
  constexpr std::uint8_t kWindowOf256MiB = (28 - 10) << 3;
  file.write_value(std::array<std::uint8_t, 2>{0, kWindowOf256MiB});
  // The three-byte header of a last, uncompressed block.
  file.write_value<std::uint16_t>(table.size() << 3 | 1);
  file.write_value<std::uint8_t>(0);
  file.write_bytes(table);
  write_bytes("a.dfa.zst", file.take_bytes());
  EXPECT_EQ(read_automaton(), expected);
}

class PartWriterTest : public PartFileTest {
 public:
  std::uint64_t write_range(const std::string& name, StateRange range,
                            std::optional<std::uint64_t> digest = std::nullopt) {
    const std::unique_ptr<PartSink> writer = create_part_writer(get_path(name), automaton.shape, range, 3);
    visit_pieces(store, stored.rows, [&](const Piece& piece) { writer->add_piece(piece); });
    return writer->commit_file(digest);
  }

  Bytes read_bytes(const std::string& name) const { return Bytes(view_as_bytes(read_file(get_path(name)))); }

  Automaton automaton = make_automaton(5000, 55);
  MemoryStore store{/*is_remote=*/true};
  StoredAutomaton stored = store_automaton(store, automaton);
};

TEST_F(PartWriterTest, WritesExactBytesOfRanges) {
  for (const StateRange range : {StateRange{0, 5000}, {1001, 1}, {70, 999}, {5000, 0}}) {
    write_range("a.dfa", range);
    write_range("a.edges", range);
    EXPECT_EQ(read_bytes("a.dfa"), copy_as_bytes(make_table(automaton, range)));
    EXPECT_EQ(read_bytes("a.edges"),
              copy_as_bytes(make_edge_list(automaton, range, list_edges(automaton, range))));
  }
}

TEST_F(PartWriterTest, CompressesAndReportsSpecifiedDigest) {
  const Words table = make_table(automaton, {0, 5000});
  std::uint64_t digest = XXH3_64bits(&table[3], 20);
  for (std::size_t state = 0; state < 5000; ++state) {
    const std::array<std::uint64_t, 2> words = {XXH3_64bits_withSeed(&table[16 + 56 * state], 224, state),
                                                state};
    digest += XXH3_64bits(words.data(), sizeof words);
  }
  EXPECT_EQ(digest_shape(automaton.shape) + digest_rows(automaton.shape, 0, automaton.rows), digest);
  for (const char* name : {"a.dfa.zst", "a.edges.zst"}) {
    EXPECT_EQ(write_range(name, {0, 5000}), digest);
    EXPECT_TRUE(open_parts(std::vector{get_path(name)})[0].format.is_compressed);
    EXPECT_EQ(read_automaton(name), automaton);
  }
}

TEST_F(PartWriterTest, WritesNothingForWrongDigestOrMissingRows) {
  EXPECT_THROW(write_range("a.dfa", {0, 5000}, 1), CorruptDataError);
  EXPECT_THROW(create_part_writer(get_path("a.dfa"), automaton.shape, {0, 5000}, 1)->add_piece({64, 64}),
               CorruptDataError);
  stored.rows.clear();
  EXPECT_THROW(write_range("a.edges.zst", {0, 5000}), CorruptDataError);
  EXPECT_TRUE(std::filesystem::is_empty(get_path()));
}

TEST_F(PartWriterTest, WritesRangeOfStateMap) {
  StateMapWriter writer(get_path("map"), 5, {1, 3});
  writer.add_piece({0, 3, share_bytes(encode_records(copy_as_bytes({0, kNoState, 1}), 1))});
  const std::uint64_t first_digest = digest_state_map(0, std::array{0U, kNoState, 1U});
  EXPECT_THROW(writer.validate_entries(first_digest), CorruptDataError);
  writer.add_piece({3, 2, share_bytes(encode_records(copy_as_bytes({2, 1}), 1))});
  EXPECT_THROW(writer.validate_entries(first_digest), CorruptDataError);
  writer.validate_entries(first_digest + digest_state_map(3, std::array{2U, 1U}));
  writer.take_file()->commit_file();
  EXPECT_EQ(read_bytes("map"), copy_as_bytes({kNoState, 1, 2}));
}

TEST(PartRangeTest, DividesStatesEvenly) {
  EXPECT_EQ(select_part_range("1/3", 10), (StateRange{3, 3}));
  EXPECT_EQ(select_part_range("0/3", 2), (StateRange{0, 0}));
  EXPECT_EQ(select_part_range("399/400", kMaxStateCount).get_end_state(), kMaxStateCount);
  for (const char* selector : {"", "3", "3/3", "0/0", "-1/3", "1/3x", "/3"}) {
    EXPECT_THROW(select_part_range(selector, 10), InvalidInputError) << selector;
  }
}

}  // namespace
}  // namespace dfamin
