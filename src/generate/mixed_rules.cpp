#include "generate/mixed_rules.h"

#include <algorithm>
#include <array>

namespace dfamin {
namespace {

constexpr std::array<StateId, 6> kMatcherSizes = {3, 7, 18, 41, 97, 230};
constexpr std::uint32_t kMaxMatcherSymbolCount = 48;
constexpr unsigned kKindCount = 4;
/// A rule takes at most this fraction of the states, unless it does so even with the smallest matcher.
constexpr StateId kMinRuleCount = 12;
constexpr unsigned kLengthOctaveCount = 6;
constexpr StateId kMaxShortPeriod = 16;
/// The trigger state and the accepting state.
constexpr StateId kFixedStateCount = 2;

class RulePlanner {
 public:
  RulePlanner(StateId state_count, StateId depth, std::span<const ShortRules> matchers, RandomStream random)
      : state_count_(state_count), depth_(depth), matchers_(matchers), random_(random) {}

  std::vector<LongRule> plan_rules() {
    while (matcher_count_ < matchers_.size() &&
           matchers_[matcher_count_].get_state_count() + kFixedStateCount <= state_count_ / 4) {
      add_rule({.kind = RuleKind::kCounter,
                .matcher_index = matcher_count_++,
                .is_single_line = true,
                .length = 1});
    }
    std::array<StateId, kKindCount> kind_state_counts{};
    while (used_count_ < state_count_) {
      const auto smallest = std::ranges::min_element(kind_state_counts);
      const auto kind = static_cast<RuleKind>(smallest - kind_state_counts.begin());
      *smallest += add_rule(matcher_count_ == 0 ? LongRule{} : draw_rule(kind, *smallest == 0));
    }
    return std::move(rules_);
  }

 private:
  LongRule draw_rule(RuleKind kind, bool has_full_depth) {
    LongRule rule{.kind = kind, .length = depth_};
    if (!has_full_depth) {
      rule.length = std::max<StateId>(1, depth_ >> random_.draw_uniform(kLengthOctaveCount));
      rule.length -= random_.draw_uniform(rule.length / 2 + rule.length % 2);
    }
    rule.is_restarting = random_.draw_uniform(2) == 0;
    rule.is_single_line = random_.draw_uniform(2) == 0;
    rule.period = random_.draw_uniform(4) == 0 ? 1 + random_.draw_uniform(kMaxShortPeriod) : rule.length;
    rule.matcher_index = random_.draw_uniform(matcher_count_);
    while (rule.matcher_index > 0 && count_states(rule) > state_count_ / kMinRuleCount) --rule.matcher_index;
    if (kind == RuleKind::kCounter) {
      rule.length = std::max<StateId>(1, rule.length / (get_matcher(rule).shortest_pattern_length + 1));
    }
    while (count_states(rule) > state_count_ - used_count_) rule.length /= 2;
    return rule;
  }

  const ShortRules& get_matcher(const LongRule& rule) const { return matchers_[rule.matcher_index]; }

  std::uint64_t count_states(const LongRule& rule) const {
    return rule.length == 0 ? 1 : kFixedStateCount + rule.count_body_states(rule.length, get_matcher(rule));
  }

  /// Returns the rule's state count.
  StateId add_rule(LongRule rule) {
    rule.trigger_state = used_count_;
    rules_.push_back(rule);
    used_count_ += count_states(rule);
    return used_count_ - rule.trigger_state;
  }

  StateId state_count_;
  StateId depth_;
  std::span<const ShortRules> matchers_;
  RandomStream random_;
  std::uint8_t matcher_count_ = 0;  ///< The matchers that have an idle rule.
  StateId used_count_ = 0;
  std::vector<LongRule> rules_;
};

}  // namespace

ShortRules::ShortRules(StateId state_count, std::uint32_t symbol_count, std::uint64_t seed)
    : matcher(build_ids_matcher(state_count, state_count, symbol_count, seed)), position_starts{0} {
  const Buffer<Label>& labels = matcher.rows.labels;
  const StateId first_match = std::ranges::find_if(labels, std::identity{}) - labels.begin();
  for (const StateId level_end : matcher.level_ends) {
    if (level_end <= first_match) ++shortest_pattern_length;
    if (level_end < state_count) position_starts.push_back(position_starts.back() + level_end);
  }
}

std::vector<ShortRules> build_short_rules(std::uint32_t symbol_count, std::uint64_t seed) {
  const std::uint32_t matcher_symbol_count = std::clamp(symbol_count * 3 / 4, 4U, kMaxMatcherSymbolCount);
  std::vector<ShortRules> matchers;
  matchers.reserve(kMatcherSizes.size());
  for (const StateId state_count : kMatcherSizes) {
    matchers.emplace_back(state_count, matcher_symbol_count, RandomStream(seed, state_count).draw_bits());
  }
  return matchers;
}

std::uint64_t LongRule::count_body_states(StateId position, const ShortRules& short_rules) const {
  if (kind == RuleKind::kLiteral) return position;
  const std::vector<StateId>& starts = short_rules.position_starts;
  const StateId partial_count =
      kind == RuleKind::kCounter ? 0 : std::min<StateId>(position, starts.size() - 1);
  return starts[partial_count] + std::uint64_t{position - partial_count} * short_rules.get_state_count();
}

LongRule::BodyState LongRule::locate_body_state(StateId body_index, const ShortRules& short_rules) const {
  if (kind == RuleKind::kLiteral) return {body_index, 0};
  const std::vector<StateId>& starts = short_rules.position_starts;
  const StateId partial_count =
      kind == RuleKind::kCounter ? 0 : std::ranges::upper_bound(starts, body_index) - starts.begin() - 1;
  const StateId offset = body_index - starts[partial_count];
  return {partial_count + offset / short_rules.get_state_count(), offset % short_rules.get_state_count()};
}

std::vector<LongRule> plan_long_rules(StateId state_count, StateId depth,
                                      std::span<const ShortRules> matchers, RandomStream random) {
  return RulePlanner(state_count, depth, matchers, random).plan_rules();
}

}  // namespace dfamin
