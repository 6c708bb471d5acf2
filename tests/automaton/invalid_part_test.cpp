#include "tests/automaton/fixtures.h"

namespace dfamin {
namespace {

constexpr StateRange kAllStates{0, 300};
constexpr std::size_t kHeaderWords = 16;
constexpr std::size_t kRowWords = 4;

class InvalidPartTest : public PartFileTest {
 public:
  void expect_error(const std::string& name, const std::string& message) const {
    EXPECT_THAT([&] { read_automaton(name); },
                testing::ThrowsMessage<InvalidInputError>(testing::HasSubstr(name + message)));
  }

  /// Checks the plain and the compressed form of the file.
  void expect_rejection(const Words& words, const std::string& message) const {
    for (const char* name : {"part", "part.zst"}) {
      write_part(name, words);
      expect_error(name, ": " + message);
    }
  }

  Words append_edge(const Edge& edge) const {
    Words words = edge_list;
    words.insert(words.end(), edge.begin(), edge.end());
    return words;
  }

  Automaton automaton = make_automaton(kAllStates.row_count, kRowWords - 1);
  Words table = make_table(automaton, kAllStates);
  std::vector<Edge> edges = list_edges(automaton, kAllStates);
  Words edge_list = make_edge_list(automaton, kAllStates, edges);
};

Words replace_word(Words words, std::size_t index, std::uint32_t value) {
  words.at(index) = value;
  return words;
}

Words resize_words(Words words, std::size_t size) {
  words.resize(size);
  return words;
}

TEST_F(InvalidPartTest, RejectsHeaderFields) {
  expect_rejection(resize_words(table, 10), "header is truncated");
  expect_rejection(replace_word(table, 0, 0), "not a part file");
  expect_rejection(replace_word(table, 2, 3), "version is 3");
  expect_rejection(replace_word(table, 3, 0), "symbol_count is 0");
  expect_rejection(replace_word(table, 3, 4097), "symbol_count is 4097");
  expect_rejection(replace_word(table, 4, 0), "state_count is 0");
  expect_rejection(replace_word(table, 4, kNoState), "state_count is 4294967295");
  expect_rejection(replace_word(table, 6, 300), "start_state is 300");
  expect_rejection(replace_word(table, 8, 1), "row_count is 300");
  expect_rejection(replace_word(table, 9, 1), "first_state is 4294967296");
  expect_rejection(replace_word(table, 15, 1), "reserved");
}

TEST_F(InvalidPartTest, RejectsHugeHeaderWithoutContent) {
  for (const char* magic : {"DFATABLE", "DFAEDGES"}) {
    expect_rejection(make_header_words(magic, {kMaxStateCount, kMaxSymbolCount, 0}, {0, kMaxStateCount}),
                     "state 0: file is truncated");
  }
}

TEST_F(InvalidPartTest, RejectsTableContent) {
  expect_rejection(resize_words(table, kHeaderWords + 200 * kRowWords + 1), "state 200: file is truncated");
  expect_rejection(resize_words(table, table.size() + 1), "state 300: file has data after");
  expect_rejection(replace_word(table, kHeaderWords + 123 * kRowWords + 3, 300),
                   "state 123: target on symbol 2 is 300");
}

TEST_F(InvalidPartTest, RejectsEdgeListContent) {
  expect_rejection(resize_words(edge_list, kHeaderWords + 17), "state 17: file is truncated");
  expect_rejection(resize_words(edge_list, edge_list.size() - 10), "state 298: file is truncated");
  expect_rejection(resize_words(edge_list, edge_list.size() - 3),
                   "state 299: missing transition on symbol 2");
  expect_rejection(replace_word(edge_list, edge_list.size() - 1, kNoState), "state 299: target on symbol 2");
  expect_rejection(append_edge({300, 0, 0}), "state 300: source is outside");
  expect_rejection(append_edge({5, 3, 0}), "state 5: symbol is 3");
  expect_rejection(append_edge({0, 1, (edges[1][2] + 1) % 300}),
                   "state 0: conflicting transitions on symbol 1");
  edges[301] = edges[300];
  expect_rejection(make_edge_list(automaton, kAllStates, edges), "state 100: missing transition on symbol 1");
}

TEST_F(InvalidPartTest, RejectsRepeatedRowInSortedEdgeList) {
  std::copy_n(&edges[300], 3, &edges[303]);
  expect_rejection(make_edge_list(automaton, kAllStates, edges), "state 101: missing transition on symbol 0");
  edges[305][2] = (edges[305][2] + 1) % 300;
  expect_rejection(make_edge_list(automaton, kAllStates, edges),
                   "state 100: conflicting transitions on symbol 2");
}

TEST_F(InvalidPartTest, RejectsDamageToEndOfZstdStream) {
  for (const Words& words : {table, edge_list}) {
    Bytes frames = compress_in_frames(copy_as_bytes(words));
    write_bytes("part", {frames.data(), frames.size() - 1});
    expect_error("part", ": state ");
    frames.back() ^= std::byte{1};
    write_bytes("part", frames);
    expect_error("part", ": zstd stream is corrupt");
  }
}

TEST_F(InvalidPartTest, RejectsPartsThatDoNotFormOneAutomaton) {
  expect_error("", "no input file");
  expect_error("absent.dfa", ": No such file");
  write_part("a.dfa", make_table(automaton, {0, 100}));
  expect_error("", "a.dfa: state 100: gap");
  write_part("b.dfa", make_table(automaton, {101, 199}));
  expect_error("", "b.dfa: state 100: gap");
  write_part("b.dfa", make_table(automaton, {99, 201}));
  expect_error("", "b.dfa: state 99: part overlaps " + get_path("a.dfa"));
  write_part("b.dfa", replace_word(make_table(automaton, {100, 200}), 6, 0));
  expect_error("", "b.dfa: header has state_count 300, symbol_count 3, start_state 0");
}

}  // namespace
}  // namespace dfamin
