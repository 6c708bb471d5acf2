#include "automaton/equivalence.h"

#include <numeric>

namespace dfamin {
namespace {

class DisjointSets {
 public:
  explicit DisjointSets(std::size_t element_count) : parents_(element_count) {
    std::iota(parents_.begin(), parents_.end(), std::size_t{0});
  }

  /// Returns false if the elements are already in one set.
  bool merge_sets(std::size_t first, std::size_t second) {
    const std::size_t first_root = find_root(first);
    const std::size_t second_root = find_root(second);
    parents_[first_root] = second_root;
    return first_root != second_root;
  }

 private:
  std::size_t find_root(std::size_t element) {
    while (parents_[element] != element) {
      parents_[element] = parents_[parents_[element]];
      element = parents_[element];
    }
    return element;
  }

  std::vector<std::size_t> parents_;
};

/// The states that one word leads to. The word is that of the pair at `parent_index`, then `symbol`.
struct StatePair {
  std::uint32_t left = 0;
  std::uint32_t right = 0;
  std::size_t parent_index = 0;
  std::uint32_t symbol = 0;
};

std::vector<std::uint32_t> trace_word(const std::vector<StatePair>& pairs, std::size_t index) {
  std::vector<std::uint32_t> symbols;
  for (; index != 0; index = pairs[index].parent_index) symbols.push_back(pairs[index].symbol);
  std::ranges::reverse(symbols);
  return symbols;
}

}  // namespace

std::optional<DistinguishingWord> find_distinguishing_word(const Automaton32& left,
                                                           const Automaton32& right) {
  const std::size_t right_offset = left.shape.state_count;
  DisjointSets sets(right_offset + right.shape.state_count);
  std::vector<StatePair> pairs;
  const auto enqueue_pair = [&](const StatePair& pair) {
    if (sets.merge_sets(pair.left, right_offset + pair.right)) pairs.push_back(pair);
  };
  enqueue_pair({static_cast<std::uint32_t>(left.shape.start_state),
                static_cast<std::uint32_t>(right.shape.start_state)});
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    const StatePair pair = pairs[index];
    if (left.rows.labels[pair.left] != right.rows.labels[pair.right]) {
      return DistinguishingWord{trace_word(pairs, index), left.rows.labels[pair.left],
                                right.rows.labels[pair.right]};
    }
    for (std::uint32_t symbol = 0; symbol < left.shape.symbol_count; ++symbol) {
      enqueue_pair(
          {left.rows.get_row(pair.left)[symbol], right.rows.get_row(pair.right)[symbol], index, symbol});
    }
  }
  return std::nullopt;
}

}  // namespace dfamin
