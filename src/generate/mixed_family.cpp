// `mixed`: long rules of many kinds and lengths, each in a product with short rules (mixed_rules.h).
//
// The trigger states form a trie over the letters, whose root is the start state. The filler symbol leads
// from a trigger state into its body. Only a newline leads from a body back to the start state.
//
// This *core* is minimal. Trigger states and accepting states have unique labels. A body state has a word
// without a newline to its accepting state, which no state of another body reaches that way unless it belongs
// to an idle rule. Within a body, letters run the short rules and so separate different matcher states, and
// the length of that word separates different positions.
//
// The automaton is a sequence of copies of the core, the last of which is a prefix. The copy number counts
// returns to the start state and changes no label, like a rule that another rule subsumes. Each state of the
// core has a transition from a lower one, so all copies are reachable.
#include <algorithm>

#include "generate/aho_corasick.h"
#include "generate/families.h"
#include "generate/mixed_rules.h"

namespace dfamin {
namespace {

/// The core is a sequence of *groups* of rules. All but the last have the same layout, which bounds the
/// memory.
constexpr std::uint64_t kGroupSizePerDepth = 1 << 16;
constexpr Label kFirstRuleLabel = 1U << kPatternLabelBits;

enum class StreamKind : std::uint64_t { kFullGroup, kLastGroup, kText };

/// One long rule, at its position in the core.
struct PlacedRule {
  LongRule rule;
  const ShortRules& short_rules;
  std::uint32_t index;  ///< Among all rules.
  StateNumber body_start;
  StateNumber idle_body_start;

  StateNumber get_position_start(StateId position) const {
    return body_start + rule.count_body_states(position, short_rules);
  }
  StateNumber get_accepting_state() const { return get_position_start(rule.length); }
  StateNumber get_restart_state() const { return rule.is_restarting ? body_start : idle_body_start; }
};

class MixedGenerator final : public Generator {
 public:
  explicit MixedGenerator(const GeneratorOptions& options)
      : shape_{options.state_count, options.symbol_count, 0},
        seed_(options.seed),
        core_size_(reduce_state_count(options.state_count, options.reduction)),
        group_size_(
            to_id(std::min<std::uint64_t>({core_size_, kGroupSizePerDepth * options.depth, kMaxStateCount}))),
        last_group_((core_size_ - 1) / group_size_),
        matchers_(build_short_rules(options.symbol_count, options.seed)),
        full_group_rules_(plan_long_rules(last_group_ == 0 ? 0 : group_size_, options.depth, matchers_,
                                          make_stream(StreamKind::kFullGroup))),
        last_group_rules_(plan_long_rules(to_id(core_size_ - last_group_ * group_size_), options.depth,
                                          matchers_, make_stream(StreamKind::kLastGroup))) {
    require_label_count(
        options, kFirstRuleLabel + 2 * (last_group_ * full_group_rules_.size() + last_group_rules_.size()));
  }

  Shape get_shape() const override { return shape_; }
  StateNumber get_minimal_state_count() const override { return core_size_; }

 private:
  RandomStream make_stream(StreamKind kind, StateNumber key = 0) const {
    return {seed_, static_cast<std::uint64_t>(kind), key};
  }

  const std::vector<LongRule>& get_rules(StateNumber group) const {
    return group == last_group_ ? last_group_rules_ : full_group_rules_;
  }

  PlacedRule find_rule(StateNumber core_state) const {
    const StateNumber group = core_state / group_size_;
    const StateNumber group_start = group * group_size_;
    const std::vector<LongRule>& rules = get_rules(group);
    const auto rule =
        std::ranges::upper_bound(rules, core_state - group_start, {}, &LongRule::trigger_state) - 1;
    return {.rule = *rule,
            .short_rules = matchers_[rule->matcher_index],
            .index = to_id(group * full_group_rules_.size() + (rule - rules.begin())),
            .body_start = group_start + rule->trigger_state + 1,
            .idle_body_start = group_start + rules[rule->matcher_index].trigger_state + 1};
  }

  /// Returns the start state if there is no such rule.
  StateNumber get_trigger_state(std::uint64_t rule_index) const {
    const StateNumber group =
        last_group_ == 0 ? 0 : std::min<std::uint64_t>(rule_index / full_group_rules_.size(), last_group_);
    const std::uint64_t index = rule_index - group * full_group_rules_.size();
    return index < get_rules(group).size() ? group * group_size_ + get_rules(group)[index].trigger_state : 0;
  }

  void fill_rows(StateNumber first_state, DenseRows64& rows) const override {
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      const StateNumber core_state = (first_state + row) % core_size_;
      const StateNumber copy_start = first_state + row - core_state;
      const StateNumber remaining_count = shape_.state_count - copy_start;
      const StateNumber next_copy_start = remaining_count > core_size_ ? copy_start + core_size_ : 0;
      rows.labels[row] = fill_core_row(core_state, rows.get_row(row));
      for (StateNumber& target : rows.get_row(row)) {
        target = target == 0 ? next_copy_start : target + (target < remaining_count ? copy_start : 0);
      }
    }
  }

  Label fill_core_row(StateNumber core_state, std::span<StateNumber> targets) const {
    const PlacedRule placed = find_rule(core_state);
    if (core_state < placed.body_start) {
      fill_trigger_row(placed, targets);
      return kFirstRuleLabel + 2 * placed.index;
    }
    if (core_state == placed.get_accepting_state()) {
      fill_core_row(placed.get_restart_state(), targets);
      return kFirstRuleLabel + 2 * placed.index + 1;
    }
    auto [position, matcher_state] =
        placed.rule.locate_body_state(to_id(core_state - placed.body_start), placed.short_rules);
    if (placed.rule.kind == RuleKind::kLiteral) {
      matcher_state = match_literal_prefix(placed, position);
      fill_matcher_row(placed, matcher_state, placed.idle_body_start, targets);
      targets[kNewlineSymbol] = 0;
      targets[draw_literal_symbol(placed, position)] = core_state + 1;
    } else if (placed.rule.kind == RuleKind::kCounter) {
      fill_counter_row(placed, position, matcher_state, targets);
    } else {
      fill_offset_or_repeat_row(placed, position, matcher_state, targets);
    }
    return placed.short_rules.matcher.rows.labels[matcher_state];
  }

  void fill_trigger_row(const PlacedRule& placed, std::span<StateNumber> targets) const {
    targets[kFillerSymbol] = placed.rule.length == 0 ? 0 : placed.body_start;
    targets[kNewlineSymbol] = 0;
    std::uint64_t child = std::uint64_t{placed.index} * (targets.size() - kFirstLetter);
    for (StateNumber& target : targets.subspan(kFirstLetter)) target = get_trigger_state(++child);
  }

  /// Runs the short rules, into the position whose states begin at `position_start`.
  static void fill_matcher_row(const PlacedRule& placed, StateId matcher_state, StateNumber position_start,
                               std::span<StateNumber> targets) {
    std::ranges::fill(targets, position_start);
    const std::span<const StateId> matcher_row = placed.short_rules.matcher.rows.get_row(matcher_state);
    std::ranges::transform(matcher_row, targets.begin(),
                           [&](StateId target) { return position_start + target; });
  }

  static void fill_counter_row(const PlacedRule& placed, StateId position, StateId matcher_state,
                               std::span<StateNumber> targets) {
    fill_matcher_row(placed, matcher_state, placed.get_position_start(position), targets);
    if (placed.rule.is_single_line) targets[kNewlineSymbol] = 0;
    if (placed.short_rules.matcher.rows.labels[matcher_state] != 0) {
      targets[kFillerSymbol] = placed.get_position_start(position + 1);
    }
  }

  /// At the last position, only the filler symbol matches. The class of a repeat is the matcher's alphabet
  /// without the newline.
  static void fill_offset_or_repeat_row(const PlacedRule& placed, StateId position, StateId matcher_state,
                                        std::span<StateNumber> targets) {
    const StateNumber next_start = placed.get_position_start(position + 1);
    const bool is_last = position + 1 == placed.rule.length;
    fill_matcher_row(placed, matcher_state, is_last ? placed.idle_body_start : next_start, targets);
    targets[kFillerSymbol] = next_start;
    if (placed.rule.kind == RuleKind::kOffset) return;
    targets[kNewlineSymbol] = 0;
    std::ranges::fill(targets.subspan(placed.short_rules.matcher.rows.symbol_count),
                      placed.get_restart_state());
  }

  /// Returns any symbol but the newline.
  std::uint32_t draw_literal_symbol(const PlacedRule& placed, StateId position) const {
    RandomStream random = make_stream(StreamKind::kText, placed.body_start + position % placed.rule.period);
    const std::uint32_t symbol = kNewlineSymbol + random.draw_uniform(shape_.symbol_count - kNewlineSymbol);
    return symbol == kNewlineSymbol ? kFillerSymbol : symbol;
  }

  /// Returns the matcher's state after the first `length` symbols of a literal.
  StateId match_literal_prefix(const PlacedRule& placed, StateId length) const {
    const StateId suffix_length = std::min(length, to_id(placed.short_rules.matcher.level_ends.size()));
    StateId matcher_state = 0;
    for (StateId position = length - suffix_length; position < length; ++position) {
      matcher_state = placed.short_rules.get_target(matcher_state, draw_literal_symbol(placed, position));
    }
    return matcher_state;
  }

  Shape shape_;
  std::uint64_t seed_;
  StateNumber core_size_;
  StateId group_size_;
  StateNumber last_group_;
  std::vector<ShortRules> matchers_;
  std::vector<LongRule> full_group_rules_;
  std::vector<LongRule> last_group_rules_;
};

}  // namespace

std::unique_ptr<Generator> make_mixed_generator(const GeneratorOptions& options) {
  return std::make_unique<MixedGenerator>(options);
}

}  // namespace dfamin
