#include "generate/aho_corasick.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace dfamin {
namespace {

// These constants are fitted to the content strings of a public rule set (journal/ids-generator.md).
constexpr StateId kMinStatesPerPattern = 8;
constexpr std::uint32_t kVocabularySize = 30'000;
constexpr std::uint32_t kMinWordLength = 2;
constexpr std::uint32_t kMaxWordLength = 8;
/// The longest pattern adds about this many times the mean number of states.
constexpr double kMaxRelativeLength = 36;

/// An endless text of words with Zipf-distributed frequencies. Shared words give the patterns common prefixes
/// and deep failure links.
class TextSource {
 public:
  TextSource(RandomStream& random, std::uint32_t symbol_count)
      : random_(random), letter_count_(symbol_count - kFirstLetter), vocabulary_seed_(random.draw_bits()) {}

  void start_word() {
    word_ = RandomStream(vocabulary_seed_, random_.draw_zipf(kVocabularySize));
    remaining_length_ = kMinWordLength + word_.draw_uniform(kMaxWordLength - kMinWordLength + 1);
  }

  std::uint32_t draw_letter() {
    if (remaining_length_ == 0) start_word();
    --remaining_length_;
    // Nested draws skew the letter frequencies.
    return kFirstLetter + word_.draw_uniform(1 + word_.draw_uniform(1 + word_.draw_uniform(letter_count_)));
  }

 private:
  RandomStream& random_;
  std::uint32_t letter_count_;
  std::uint64_t vocabulary_seed_;
  RandomStream word_{0, 0};
  std::uint32_t remaining_length_ = 0;
};

/// Returns how many states each pattern adds to the trie: positive, heavy-tailed, and `total` in sum.
std::vector<StateId> draw_suffix_lengths(StateId total, RandomStream& random) {
  constexpr std::uint32_t kResolution = 1U << 20;
  const StateId pattern_count =
      std::min(kMaxPatternCount, (total + kMinStatesPerPattern - 1) / kMinStatesPerPattern);
  std::vector<std::uint64_t> weights(pattern_count);
  for (std::uint64_t& weight : weights) {
    const double lomax_sample = std::sqrt(kResolution / (1.0 + random.draw_uniform(kResolution))) - 1;
    weight = 1 + static_cast<std::uint64_t>(std::min(lomax_sample, kMaxRelativeLength) * kResolution);
  }
  std::uint64_t remaining_weight = std::reduce(weights.begin(), weights.end());
  StateId remaining_count = total - pattern_count;
  std::vector<StateId> lengths;
  for (const std::uint64_t weight : weights) {
    const StateId extra_count = (remaining_count * weight + remaining_weight / 2) / remaining_weight;
    lengths.push_back(1 + extra_count);
    remaining_count -= extra_count;
    remaining_weight -= weight;
  }
  return lengths;
}

/// Takes each missing target and label from the state's failure state (Aho and Corasick, 1975).
void add_failure_transitions(DenseRows& table) {
  struct QueueEntry {
    StateId state;
    StateId failure_state;
  };
  std::vector<QueueEntry> queue;
  for (const StateId child : table.get_row(0)) {
    if (child != 0) queue.push_back({child, 0});
  }
  for (std::size_t head = 0; head < queue.size(); ++head) {
    const auto [state, failure_state] = queue[head];
    if (table.labels[state] == 0) table.labels[state] = table.labels[failure_state];
    const std::span<StateId> row = table.get_row(state);
    const std::span<const StateId> failure_row = table.get_row(failure_state);
    for (std::size_t symbol = 0; symbol < row.size(); ++symbol) {
      if (row[symbol] == 0) {
        row[symbol] = failure_row[symbol];
      } else {
        queue.push_back({row[symbol], failure_row[symbol]});
      }
    }
  }
}

}  // namespace

std::vector<StateId> insert_patterns(StateId state_count, PatternLetters letters, RandomStream& random,
                                     DenseRows& trie) {
  StateId next_state = std::max<StateId>(trie.get_row_count(), 1);
  const std::size_t old_target_count = trie.targets.size();
  trie.labels.assign(next_state + state_count, 0);
  trie.targets.resize(trie.labels.size() * trie.symbol_count);
  std::fill(trie.targets.begin() + old_target_count, trie.targets.end(), 0);
  TextSource text(random, letters.end_letter);
  std::vector<StateId> pattern_states;
  for (const StateId suffix_length : draw_suffix_lengths(state_count, random)) {
    text.start_word();
    StateId state = 0;
    for (const StateId end_state = next_state + suffix_length; next_state < end_state;) {
      std::uint32_t letter = text.draw_letter();
      if (state == 0 && letter < letters.min_initial)
        letter = letters.min_initial + letter % (letters.end_letter - letters.min_initial);
      StateId& child = trie.get_row(state)[letter];
      if (child == 0) child = next_state++;
      state = child;
    }
    pattern_states.push_back(state);
  }
  return pattern_states;
}

void finish_aho_corasick(std::span<const StateId> pattern_states, DenseRows& trie) {
  for (Label label = 1; const StateId state : pattern_states) trie.labels[state] = label++;
  add_failure_transitions(trie);
}

std::vector<StateId> build_aho_corasick(StateId state_count, RandomStream& random, DenseRows& table) {
  std::vector<StateId> pattern_states =
      insert_patterns(state_count - 1, {.end_letter = table.symbol_count}, random, table);
  finish_aho_corasick(pattern_states, table);
  return pattern_states;
}

void repeat_matcher_symbols(std::span<StateNumber> targets) {
  for (std::size_t symbol = kMaxMatcherSymbolCount; symbol < targets.size(); ++symbol)
    targets[symbol] = targets[symbol - kMaxMatcherSymbolCount];
}

}  // namespace dfamin
