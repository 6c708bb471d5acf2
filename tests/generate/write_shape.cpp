// Writes an automaton of a shape that `dfamin generate` lacks to standard output, as a table part.
// Usage: write_shape STATE_COUNT SYMBOL_COUNT STRUCTURE DEPTH FILL NUMBERING SEED
// The structure defines the labels and the symbols 0 and 1, and the fill all other symbols. Both, and the
// numbering, are indexes into the enumerations below.
#include <algorithm>
#include <array>
#include <iostream>
#include <numeric>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"

namespace dfamin {
namespace {

enum class Structure : std::uint8_t { kTree, kChains, kCounter, kCycles, kLayers };
enum class Fill : std::uint8_t { kConstant, kSink, kHot, kRandom, kShared, kCopy };
enum class Numbering : std::uint8_t { kNative, kReversed, kShuffled };

struct ShapeParameters {
  std::uint64_t state_count;
  std::uint64_t symbol_count;
  Structure structure;
  std::uint64_t depth;
  Fill fill;
  Numbering numbering;
  std::uint64_t seed;
};

/// Returns the label of `state`, and its targets on the symbols 0 and 1, modulo the state count.
std::array<std::uint64_t, 3> make_row_head(const ShapeParameters& shape, std::uint64_t state,
                                           std::uint64_t hash) {
  const std::uint64_t width = shape.state_count / shape.depth + 1;
  const bool is_last_level = state + width >= shape.state_count;
  switch (shape.structure) {
    case Structure::kTree:
      return {hash % 256, 2 * state + 1, 2 * state + 2};
    case Structure::kChains:  // Numbered level by level. Each round splits one state from each chain.
      return {2 * (state % width) + (is_last_level ? 1 : 0), is_last_level ? state : state + width,
              (state + 1) % width};
    case Structure::kCounter: {  // A cycle of trees.
      const std::uint64_t root = state - state % width;
      const std::uint64_t child = 2 * (state - root) + 1;
      return {hash % 256, root + std::min(child, width), root + (child + 1 < width ? child + 1 : 0)};
    }
    case Structure::kCycles:  // With periodic labels, so that few blocks remain.
      return {state / width % 55 == 0 ? 1U : 0U, is_last_level ? state % width : state + width,
              state < width ? (state + 1) % width : 0};
    case Structure::kLayers:
      return {is_last_level ? 1 + hash % 256 : 0, is_last_level ? (state + 1) % width : state + width,
              state - state % width + width + hash % width};
  }
  return {};
}

std::uint64_t make_fill_target(const ShapeParameters& shape, std::uint64_t row_hash, std::uint64_t symbol,
                               std::uint64_t first_target) {
  const std::uint64_t hash = mix_bits(row_hash + symbol);
  switch (shape.fill) {
    case Fill::kConstant:
      return 0;
    case Fill::kSink:
      return hash % 10 < 3 ? 1 : 0;
    case Fill::kHot:  // Each row has 8 of the first 1,000 states.
      return mix_bits(row_hash ^ hash % 8) % 1000;
    case Fill::kRandom:
      return hash;
    case Fill::kShared:  // All targets differ, and all but one are those of the other rows.
      return symbol == row_hash % shape.symbol_count ? hash : symbol;
    case Fill::kCopy:
      return hash % 4 == 0 ? first_target : 0;
  }
  return 0;
}

void write_values(const auto& values) {
  const auto bytes = std::as_bytes(std::span(values));
  std::cout.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

void write_table(const ShapeParameters& shape) {
  std::vector<std::uint32_t> states(shape.state_count);
  std::iota(states.begin(), states.end(), 0);
  if (shape.numbering == Numbering::kReversed) std::ranges::reverse(states);
  if (shape.numbering == Numbering::kShuffled) std::ranges::shuffle(states, std::mt19937_64(shape.seed));
  std::vector<std::uint32_t> numbers(states.size());
  for (std::uint32_t number = 0; number < states.size(); ++number) numbers[states[number]] = number;

  std::cout << "DFATABLE";
  write_values(std::array<std::uint64_t, 7>{1 | shape.symbol_count << 32, shape.state_count, numbers[0], 0,
                                            shape.state_count});
  std::vector<std::uint32_t> row(1 + shape.symbol_count);
  for (const std::uint32_t state : states) {
    const std::uint64_t hash = mix_bits(shape.seed << 32 | state);
    const std::array<std::uint64_t, 3> head = make_row_head(shape, state, hash);
    row[0] = head[0];
    for (std::uint64_t symbol = 0; symbol < shape.symbol_count; ++symbol) {
      const std::uint64_t target =
          symbol < 2 ? head[1 + symbol] : make_fill_target(shape, hash, symbol, head[1]);
      row[1 + symbol] = numbers[target < shape.state_count ? target : target % shape.state_count];
    }
    write_values(row);
  }
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) {
  using namespace dfamin;
  std::array<std::uint64_t, 7> values{};
  if (argc != 1 + std::ssize(values)) return 2;
  std::transform(argv + 1, argv + argc, values.begin(),
                 [](const char* text) { return std::strtoull(text, nullptr, 10); });
  std::ios::sync_with_stdio(false);
  write_table({values[0], values[1], static_cast<Structure>(values[2]), values[3],
               static_cast<Fill>(values[4]), static_cast<Numbering>(values[5]), values[6]});
  return std::cout.flush() ? 0 : 1;
}
