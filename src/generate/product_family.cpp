// `product`: the reachable product of literals, a long repeat, sticky flags and a counter.
//
// The literals form one Aho-Corasick automaton. Its *inner* states spell only letters of the repeat's class,
// so they keep matching while the repeat runs: position r of the repeat has those of depth below r. A newline
// after a trigger pattern starts the repeat, sets a flag or advances the counter.
//
// A *context* is a set of flags and a count. Patterns tell the literal states apart, fillers the positions of
// the repeat, and a pattern of its own each flag. The count changes a label only in the flag sets below
// `counted_set_count`. A flag set never decreases, so the counts of each other set are equivalent, and no
// other states are. A *preamble* of labelled copies of the start makes up the exact state count.
#include <algorithm>
#include <bit>
#include <cmath>
#include <tuple>

#include "generate/aho_corasick.h"
#include "generate/families.h"

namespace dfamin {
namespace {

constexpr StateId kCountLimit = 5;
constexpr StateId kMinFlagSetCount = 4;
constexpr StateId kMaxInnerCount = 50'000;
constexpr StateId kMaxOuterCount = 700'000;
constexpr StateId kMaxRepeatBound = 65'535;
/// A smaller context has too few patterns for the triggers, and gets only literals.
constexpr StateId kMinContextSize = 1024;

// The labels of the patterns with a role. Flag f is set by kFirstFlagLabel + 2 f, and shown by the next one.
constexpr Label kRepeatLabel = 1;
constexpr Label kCounterLabel = 2;
constexpr Label kFirstFlagLabel = 3;

constexpr Label kRepeatLabelBit = 1U << 29;
constexpr Label kContextLabelBit = 1U << 30;
constexpr Label kPreambleLabelBit = 1U << 31;

/// How `state_count` divides into factors. A context is `count * flag_set_count + flags`.
struct ProductSizes {
  explicit ProductSizes(const GeneratorOptions& options) {
    if (options.state_count < StateNumber{kCountLimit} * kMinFlagSetCount * kMinContextSize) {
      context_size = to_id(options.state_count);
      return;
    }
    repeat_bound = std::min(options.depth, kMaxRepeatBound);
    const StateId max_context_size = kMaxOuterCount + kMaxInnerCount * std::min<StateId>(repeat_bound, 1000);
    flag_set_count =
        std::max(kMinFlagSetCount, to_id((options.state_count / kCountLimit - 1) / max_context_size + 1));
    context_count = kCountLimit * flag_set_count;
    context_size = to_id(options.state_count / context_count);
    preamble_size = to_id(options.state_count % context_count);
    const double counted_sets = (context_count / options.reduction - flag_set_count) / (kCountLimit - 1);
    counted_set_count = std::lround(std::max(counted_sets, 0.0));
    repeat_budget = context_size - std::min(context_size / 4, kMaxOuterCount);
    inner_count = std::max<StateId>(1, repeat_budget / (repeat_bound + 1));
  }

  StateId context_size = 0;
  StateId flag_set_count = 1;
  StateId counted_set_count = 1;
  StateId context_count = 1;
  StateId preamble_size = 0;
  StateId repeat_bound = 0;   ///< Approximate.
  StateId repeat_budget = 1;  ///< The most states of a context that are inner or within the repeat.
  StateId inner_count = 1;
};

/// Some states of a trie, in breadth-first order.
struct TrieLevels {
  TrieLevels() = default;
  explicit TrieLevels(const DenseRows& trie) : states{0}, starts{0}, indexes(trie.get_row_count()) {
    for (StateId index = 0; index < states.size(); ++index) {
      if (index == starts.back()) starts.push_back(states.size());
      indexes[states[index]] = index;
      std::ranges::copy_if(trie.get_row(states[index]), std::back_inserter(states),
                           [](StateId child) { return child != 0; });
    }
  }

  std::uint32_t get_level_count() const { return starts.size() - 1; }
  StateId count_shallower_states(std::uint32_t depth) const {
    return starts[std::min(depth, get_level_count())];
  }

  std::vector<StateId> states;
  std::vector<StateId> starts;   ///< The index of the first state of each depth, and then the state count.
  std::vector<StateId> indexes;  ///< By state.
};

/// The states of one context with one depth outside the repeat, or with one position in it. They have
/// consecutive numbers.
struct Run {
  std::uint32_t distance;  ///< From the root of context 0.
  std::uint32_t context;
  std::uint32_t band;  ///< The depth, or the greatest depth plus the position.
  StateNumber first_state;
};

class ProductGenerator final : public Generator {
 public:
  explicit ProductGenerator(const GeneratorOptions& options)
      : shape_{options.state_count, options.symbol_count, 0},
        sizes_(options),
        literals_{std::min(options.symbol_count, kMaxMatcherSymbolCount)},
        class_end_(literals_.symbol_count - (literals_.symbol_count + 1) / 4) {
    const std::vector<StateId> patterns = build_literals(RandomStream(options.seed, 0));
    require_table_memory(options, (sizeof(Run) + sizeof(StateNumber)) * count_runs(),
                         "it lists the contexts");
    number_runs(patterns);
  }

  Shape get_shape() const override { return shape_; }
  StateNumber get_minimal_state_count() const override {
    const StateNumber merged_count =
        StateNumber{sizes_.flag_set_count - sizes_.counted_set_count} * (kCountLimit - 1);
    return shape_.state_count - merged_count * sizes_.context_size;
  }

 private:
  /// Returns the state of each pattern, by its label minus 1.
  std::vector<StateId> build_literals(RandomStream random) {
    const std::vector<StateId> inner_patterns =
        insert_patterns(sizes_.inner_count - 1, {.end_letter = class_end_}, random, literals_);
    inner_ = TrieLevels(literals_);
    StateId used_count = sizes_.inner_count;
    while (used_count + inner_.count_shallower_states(last_position_ + 1) <= sizes_.repeat_budget)
      used_count += inner_.count_shallower_states(++last_position_);
    std::vector<StateId> patterns =
        insert_patterns(sizes_.context_size - used_count,
                        {.end_letter = literals_.symbol_count, .min_initial = class_end_}, random, literals_);
    patterns.insert(patterns.end(), inner_patterns.begin(), inner_patterns.end());
    all_ = TrieLevels(literals_);
    depths_.resize(all_.states.size());
    for (std::uint32_t depth = 0; depth < all_.get_level_count(); ++depth) {
      for (StateId index = all_.starts[depth]; index < all_.starts[depth + 1]; ++index)
        depths_[all_.states[index]] = depth;
    }
    finish_aho_corasick(patterns, literals_);
    return patterns;
  }

  std::uint32_t get_band_count() const { return all_.get_level_count() + last_position_; }
  std::size_t count_runs() const { return std::size_t{sizes_.context_count} * get_band_count(); }
  std::size_t get_run_index(std::uint32_t context, std::uint32_t band) const {
    return std::size_t{context} * get_band_count() + band;
  }
  std::uint32_t get_position(std::uint32_t band) const {
    return band < all_.get_level_count() ? 0 : band - all_.get_level_count() + 1;
  }

  /// Orders the runs by their distance from the start, as a breadth-first search does.
  void number_runs(std::span<const StateId> patterns) {
    const auto get_length = [&](Label trigger) { return depths_[patterns[trigger - 1]] + 1; };
    runs_.reserve(count_runs());
    for (std::uint32_t context = 0; context < sizes_.context_count; ++context) {
      std::uint32_t distance = 0;
      if (context >= sizes_.flag_set_count)
        distance = context / sizes_.flag_set_count * get_length(kCounterLabel);
      for (StateId flags = context % sizes_.flag_set_count; flags != 0; flags &= flags - 1)
        distance += get_length(kFirstFlagLabel + 2 * std::countr_zero(flags));
      for (std::uint32_t band = 0; band < get_band_count(); ++band) {
        const std::uint32_t position = get_position(band);
        runs_.push_back(
            {distance + (position == 0 ? band : get_length(kRepeatLabel) + position - 1), context, band, 0});
      }
    }
    std::ranges::sort(runs_, {},
                      [](const Run& run) { return std::tuple(run.distance, run.context, run.band); });
    run_offsets_.resize(runs_.size());
    StateNumber state = sizes_.preamble_size;
    for (Run& run : runs_) {
      const std::uint32_t position = get_position(run.band);
      const StateId first_index = position == 0 ? all_.starts[run.band] : 0;
      run.first_state = state;
      run_offsets_[get_run_index(run.context, run.band)] = state - first_index;
      state +=
          position == 0 ? all_.starts[run.band + 1] - first_index : inner_.count_shallower_states(position);
    }
  }

  StateNumber get_state(std::uint32_t context, std::uint32_t position, StateId literal_state) const {
    const StateNumber* offsets = &run_offsets_[get_run_index(context, 0)];
    return position == 0 ? offsets[depths_[literal_state]] + all_.indexes[literal_state]
                         : offsets[all_.get_level_count() + position - 1] + inner_.indexes[literal_state];
  }

  void fill_rows(StateNumber first_state, DenseRows64& rows) const override {
    auto next_run = std::ranges::upper_bound(runs_, first_state, {}, &Run::first_state);
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      const StateNumber state = first_state + row;
      const std::span<StateNumber> targets = rows.get_row(row);
      if (next_run != runs_.end() && state == next_run->first_state) ++next_run;
      if (state < sizes_.preamble_size) {
        fill_product_row(0, 0, 0, targets);
        targets[kFillerSymbol] = state + 1;
        rows.labels[row] = kPreambleLabelBit | to_id(state);
      } else {
        const Run& run = next_run[-1];
        const std::uint32_t position = get_position(run.band);
        const StateNumber index = state - run_offsets_[get_run_index(run.context, run.band)];
        rows.labels[row] =
            fill_product_row(run.context, position, (position == 0 ? all_ : inner_).states[index], targets);
      }
      repeat_matcher_symbols(targets);
    }
  }

  Label fill_product_row(std::uint32_t context, std::uint32_t position, StateId literal_state,
                         std::span<StateNumber> targets) const {
    const std::span<const StateId> literal_row = literals_.get_row(literal_state);
    const std::uint32_t next_position = position == 0 || position == last_position_ ? 0 : position + 1;
    for (std::uint32_t symbol = 0; symbol < literal_row.size(); ++symbol)
      targets[symbol] = get_state(context, symbol < class_end_ ? next_position : 0, literal_row[symbol]);

    const Label pattern = literals_.labels[literal_state];
    const std::uint32_t flags = context % sizes_.flag_set_count;
    std::uint32_t next_context = context;
    bool shows_context = false;
    if (pattern == kCounterLabel) {
      next_context = (context + sizes_.flag_set_count) % sizes_.context_count;
      shows_context = next_context < context && flags < sizes_.counted_set_count;
    } else if (pattern >= kFirstFlagLabel &&
               (pattern - kFirstFlagLabel) / 2 < std::bit_width(sizes_.flag_set_count - 1)) {
      const std::uint32_t flag_bit = 1U << (pattern - kFirstFlagLabel) / 2;
      const bool is_trigger = (pattern - kFirstFlagLabel) % 2 == 0;
      if (is_trigger && (flags | flag_bit) < sizes_.flag_set_count) next_context += flag_bit & ~flags;
      shows_context = !is_trigger && (flags & flag_bit) != 0;
    }
    targets[kNewlineSymbol] =
        get_state(next_context, pattern == kRepeatLabel && last_position_ > 0 ? 1 : 0, 0);
    return pattern | (shows_context ? kContextLabelBit : 0) |
           (position != 0 && position == last_position_ ? kRepeatLabelBit : 0);
  }

  Shape shape_;
  ProductSizes sizes_;
  DenseRows literals_;
  std::uint32_t class_end_;          ///< The class of the repeat has the lower symbols, except the newline.
  std::uint32_t last_position_ = 0;  ///< Of the repeat. Position 0 is outside it.
  TrieLevels inner_;
  TrieLevels all_;
  std::vector<std::uint32_t> depths_;  ///< By literal state.
  std::vector<Run> runs_;              ///< In order of their states.
  std::vector<StateNumber>
      run_offsets_;  ///< By context and band: a state minus its index in `all_` or `inner_`.
};

}  // namespace

std::unique_ptr<Generator> make_product_generator(const GeneratorOptions& options) {
  return std::make_unique<ProductGenerator>(options);
}

}  // namespace dfamin
