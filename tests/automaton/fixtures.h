// Test automata, and part files that are built word by word, independently of PartWriter.
#pragma once

#include <gmock/gmock.h>

#include <random>

#include "automaton/zstd_frame.h"
#include "base/file.h"
#include "base/memory_store.h"
#include "rows/input_segments.h"
#include "rows/row_digest.h"
#include "rows/stored_automaton.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {

/// Each row is a recent row with up to `mutation_count` runs of symbols redirected. 0 gives random rows.
inline Automaton make_automaton(StateId state_count, std::uint32_t symbol_count,
                                unsigned mutation_count = 3) {
  std::mt19937 random(state_count + symbol_count);
  Automaton automaton{{state_count, symbol_count, state_count / 2}};
  DenseRows& rows = automaton.rows;
  rows.resize_rows(state_count, symbol_count);
  for (Label& label : rows.labels) label = random() % 4 == 0 ? ~(random() % 3) : 0;
  for (StateId& target : rows.targets) target = random() % state_count;
  for (StateId state = 1; state < state_count && mutation_count > 0; ++state) {
    const std::span<StateId> row = rows.get_row(state);
    std::ranges::copy(rows.get_row(state - 1 - random() % std::min(state, 20U)), row.begin());
    for (unsigned remaining = random() % (mutation_count + 1); remaining > 0; --remaining) {
      const std::size_t first = random() % symbol_count;
      std::fill_n(&row[first], std::min(1 + random() % 4, symbol_count - first), random() % state_count);
    }
  }
  return automaton;
}

using Words = std::vector<std::uint32_t>;
using Edge = std::array<std::uint32_t, 3>;

inline Words make_header_words(std::string_view magic, const Shape& shape, StateRange range) {
  Words words(kPartHeaderSize / sizeof(std::uint32_t));
  std::memcpy(words.data(), magic.data(), magic.size());
  words[2] = 1;
  words[3] = shape.symbol_count;
  const std::array numbers{shape.state_count, shape.start_state, range.first_state, range.row_count};
  std::memcpy(&words[4], numbers.data(), sizeof numbers);
  return words;
}

inline Words make_table(const Automaton& automaton, StateRange range) {
  Words words = make_header_words("DFATABLE", automaton.shape, range);
  for (StateId state = range.first_state; state < range.get_end_state(); ++state) {
    words.push_back(automaton.rows.labels[state]);
    std::ranges::copy(automaton.rows.get_row(state), std::back_inserter(words));
  }
  return words;
}

inline std::vector<Edge> list_edges(const Automaton& automaton, StateRange range) {
  std::vector<Edge> edges;
  for (StateId state = range.first_state; state < range.get_end_state(); ++state) {
    std::uint32_t symbol = 0;
    for (const StateId target : automaton.rows.get_row(state)) edges.push_back({state, symbol++, target});
  }
  return edges;
}

inline Words make_edge_list(const Automaton& automaton, StateRange range, const std::vector<Edge>& edges) {
  Words words = make_header_words("DFAEDGES", automaton.shape, range);
  std::copy_n(automaton.rows.labels.begin() + range.first_state, range.row_count, std::back_inserter(words));
  for (const Edge& edge : edges) words.insert(words.end(), edge.begin(), edge.end());
  return words;
}

inline Bytes copy_as_bytes(const Words& words) { return Bytes(std::as_bytes(std::span(words))); }

/// Frames end inside headers, rows and records.
inline Bytes compress_in_frames(ByteSpan bytes) {
  Bytes frames;
  for (std::size_t frame_size = 13; !bytes.empty(); frame_size *= 7) {
    const ByteSpan content = bytes.first(std::min(frame_size, bytes.size()));
    compress_frame(content, 1, frames);
    bytes = bytes.subspan(content.size());
  }
  return frames;
}

class PartFileTest : public testing::Test {
 protected:
  std::string get_path(const std::string& name = "") const { return directory_.get_path() / name; }

  void write_bytes(const std::string& name, ByteSpan bytes) const {
    File(get_path(name), O_CREAT | O_TRUNC | O_WRONLY).write_at(0, bytes);
  }

  void write_part(const std::string& name, const Words& words) const {
    write_bytes(name,
                name.ends_with(".zst") ? compress_in_frames(copy_as_bytes(words)) : copy_as_bytes(words));
  }

  /// Reads the file `name`, or all written parts, and checks the transition checksum.
  Automaton read_automaton(const std::string& name = "",
                           const ReadOptions& options = {.thread_count = 4}) const {
    std::vector<std::string> paths;
    for (const auto& entry : std::filesystem::directory_iterator(get_path())) paths.push_back(entry.path());
    std::ranges::sort(paths);
    const std::vector<Part> parts = open_parts(name.empty() ? paths : std::vector{get_path(name)});
    validate_coverage(parts);
    MemoryStore store;
    const StoredInput input = store_parts(store, parts, options);
    Automaton automaton = load_automaton(store, input.automaton);
    EXPECT_EQ(input.checksum, checksum_rows(0, automaton.rows));
    return automaton;
  }

 private:
  TemporaryDirectory directory_;
};

}  // namespace dfamin
