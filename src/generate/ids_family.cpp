// `ids`: the product of an IdsMatcher and a set of *contexts*, computed row by row.
//
// A context is a set of flags and a line number. Flag f belongs to the rule `PATTERN_2f\n.*PATTERN_2f+1`: the
// first pattern sets it, and it changes the label of the second, so different flags are never equivalent. The
// sets are the integers below `flag_set_count`. The line number counts newlines and changes no label, like
// the counter of a rule that another rule subsumes; it provides the whole part of the reduction.
//
// The product's size is a multiple of the context count. A *preamble* makes up the remainder: copies of the
// start state, linked by the filler symbol. The first few have labels of their own, like anchored rules.
#include <algorithm>
#include <bit>
#include <tuple>

#include "generate/aho_corasick.h"
#include "generate/families.h"
#include "generate/ids_matcher.h"

namespace dfamin {
namespace {

constexpr StateId kMaxMatcherSize = 1'000'000;
/// Levels of the matcher are merged into bands of at least this many states (journal/ids-generator.md).
constexpr StateId kMinBandSize = 16384;
constexpr Label kDotStarLabelBit = 1U << 30;
constexpr Label kAnchoredLabelBit = 1U << 31;

/// How `state_count` and the minimal state count divide into factors.
struct IdsSizes {
  explicit IdsSizes(const GeneratorOptions& options)
      : line_count(to_id(std::min(options.state_count, static_cast<StateNumber>(options.reduction)))),
        flag_set_count(to_id((options.state_count / line_count - 1) / kMaxMatcherSize + 1)),
        context_count(line_count * flag_set_count),
        matcher_size(to_id(options.state_count / context_count)),
        preamble_size(to_id(options.state_count % context_count)) {
    const StateNumber requested_count = reduce_state_count(options.state_count, options.reduction);
    minimal_matcher_size = to_id(std::min<StateNumber>(matcher_size, requested_count / flag_set_count));
    anchored_count = to_id(std::min<StateNumber>(preamble_size, requested_count - count_product_states()));
  }

  /// Of the minimal automaton.
  StateNumber count_product_states() const { return StateNumber{minimal_matcher_size} * flag_set_count; }

  StateId line_count;
  StateId flag_set_count;
  StateId context_count;  ///< A context is `line * flag_set_count + flags`.
  StateId matcher_size;
  StateId preamble_size;
  StateId minimal_matcher_size;
  StateId anchored_count;  ///< The preamble states with a label; the others are equivalent to the root.
};

/// The states of one band in one context. They have consecutive numbers.
struct Run {
  std::uint32_t level;  ///< The distance of its first state from the root.
  std::uint32_t context;
  std::uint32_t band;
  StateNumber end_state;
};

class IdsGenerator final : public Generator {
 public:
  explicit IdsGenerator(const GeneratorOptions& options)
      : shape_{options.state_count, options.symbol_count, 0},
        sizes_(options),
        flag_count_(std::bit_width(sizes_.flag_set_count - 1)),
        matcher_(build_ids_matcher(sizes_.matcher_size, sizes_.minimal_matcher_size,
                                   std::min(options.symbol_count, kMaxMatcherSymbolCount), options.seed)) {
    divide_into_bands();
    require_table_memory(options, (sizeof(Run) + sizeof(StateNumber)) * count_runs(),
                         "it lists the contexts");
    number_runs();
  }

  Shape get_shape() const override { return shape_; }
  StateNumber get_minimal_state_count() const override {
    return sizes_.count_product_states() + sizes_.anchored_count;
  }

 private:
  std::uint32_t get_level(StateId matcher_state) const {
    return std::ranges::upper_bound(matcher_.level_ends, matcher_state) - matcher_.level_ends.begin();
  }
  std::uint32_t get_band_count() const { return band_starts_.size() - 1; }
  std::size_t count_runs() const { return std::size_t{sizes_.context_count} * get_band_count(); }
  StateNumber get_state(std::uint32_t context, StateId matcher_state) const {
    return matcher_state + run_offsets_[context * get_band_count() + bands_[matcher_state]];
  }

  void divide_into_bands() {
    for (const StateId level_end : matcher_.level_ends) {
      if (level_end - band_starts_.back() < kMinBandSize && level_end < sizes_.matcher_size) continue;
      bands_.resize(level_end, get_band_count());
      band_starts_.push_back(level_end);
    }
  }

  /// Returns the length of a word that leads from the root to the root of each context.
  std::vector<std::uint32_t> compute_context_levels() const {
    std::vector<std::uint32_t> levels(sizes_.context_count);
    const Buffer<Label>& labels = matcher_.rows.labels;
    for (std::uint32_t flag = 0; flag < flag_count_; ++flag) {
      const std::uint32_t length = get_level(std::ranges::find(labels, 2 * flag + 1) - labels.begin()) + 1;
      for (StateId flags = 1U << flag; flags < std::min(2U << flag, sizes_.flag_set_count); ++flags) {
        levels[flags] = levels[flags - (1U << flag)] + length;
      }
    }
    for (StateId context = sizes_.flag_set_count; context < sizes_.context_count; ++context) {
      levels[context] = levels[context - sizes_.flag_set_count] + 1;
    }
    return levels;
  }

  /// Orders the runs as a breadth-first search discovers them, which interleaves the contexts.
  void number_runs() {
    const std::vector<std::uint32_t> context_levels = compute_context_levels();
    runs_.reserve(count_runs());
    for (std::uint32_t context = 0; context < sizes_.context_count; ++context) {
      for (std::uint32_t band = 0; band < get_band_count(); ++band) {
        runs_.push_back({context_levels[context] + get_level(band_starts_[band]), context, band, 0});
      }
    }
    std::ranges::sort(runs_, {}, [](const Run& run) { return std::tuple(run.level, run.context); });
    run_offsets_.resize(runs_.size());
    StateNumber state = sizes_.preamble_size;
    for (Run& run : runs_) {
      run_offsets_[run.context * get_band_count() + run.band] = state - band_starts_[run.band];
      state += band_starts_[run.band + 1] - band_starts_[run.band];
      run.end_state = state;
    }
  }

  void fill_rows(StateNumber first_state, DenseRows64& rows) const override {
    auto run = std::ranges::upper_bound(runs_, first_state, {}, &Run::end_state);
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      const StateNumber state = first_state + row;
      const std::span<StateNumber> targets = rows.get_row(row);
      if (state == run->end_state) ++run;
      rows.labels[row] =
          state < sizes_.preamble_size
              ? fill_preamble_row(to_id(state), targets)
              : fill_product_row(run->context, band_starts_[run->band + 1] - to_id(run->end_state - state),
                                 targets);
      repeat_matcher_symbols(targets);
    }
  }

  Label fill_preamble_row(StateId state, std::span<StateNumber> targets) const {
    fill_product_row(0, 0, targets);
    targets[kFillerSymbol] = state + 1;
    return state < sizes_.anchored_count ? kAnchoredLabelBit | state : 0;
  }

  Label fill_product_row(std::uint32_t context, StateId matcher_state, std::span<StateNumber> targets) const {
    const std::span<const StateId> matcher_row = matcher_.rows.get_row(matcher_state);
    std::ranges::transform(matcher_row, targets.begin(),
                           [&](StateId target) { return get_state(context, target); });

    const Label label = matcher_.rows.labels[matcher_state];
    const std::uint32_t pattern = label % (1U << kPatternLabelBits) - 1;
    const std::uint32_t flag_bit = pattern < 2 * flag_count_ ? 1U << (pattern / 2) : 0;
    const std::uint32_t flags = context % sizes_.flag_set_count;
    const bool is_first_pattern = pattern % 2 == 0;
    if (flag_bit != 0 && is_first_pattern && (flags | flag_bit) < sizes_.flag_set_count) {
      targets[kNewlineSymbol] = get_state(context - flags + (flags | flag_bit), matcher_row[kNewlineSymbol]);
    } else if (label == 0) {
      const std::uint32_t next_line_context = (context + sizes_.flag_set_count) % sizes_.context_count;
      targets[kNewlineSymbol] = get_state(next_line_context, matcher_row[kNewlineSymbol]);
    }
    return !is_first_pattern && (flags & flag_bit) != 0 ? label | kDotStarLabelBit : label;
  }

  Shape shape_;
  IdsSizes sizes_;
  std::uint32_t flag_count_;
  IdsMatcher matcher_;
  std::vector<StateId> band_starts_{0};   ///< The first matcher state of each band, and then `matcher_size`.
  std::vector<std::uint16_t> bands_;      ///< The band of each matcher state.
  std::vector<Run> runs_;                 ///< In order of their states.
  std::vector<StateNumber> run_offsets_;  ///< By context and band: a state minus its matcher state.
};

}  // namespace

std::unique_ptr<Generator> make_ids_generator(const GeneratorOptions& options) {
  return std::make_unique<IdsGenerator>(options);
}

}  // namespace dfamin
