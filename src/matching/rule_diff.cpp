// A rule is reported once any prefix matches it. So it has changed if and only if a payload leads to a pair
// of states of which exactly one has the rule, and no proper prefix leads to a state that has it. The simple
// algorithm is one breadth-first search of the pairs for each rule, which does not go on from a pair with it.
//
// One unrestricted search comes first. A rule that differs in no pair is unchanged. If the path to its first
// differing pair has no match of it, that path is the answer. Only the other rules need their own search.
#include "matching/rule_diff.h"

#include <fmt/core.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "base/units.h"

namespace dfamin {
namespace {

using StatePair = std::pair<StateNumber, StateNumber>;

/// The lowest byte with these symbols.
struct JointSymbol {
  std::uint32_t old_symbol;
  std::uint32_t new_symbol;
  std::uint8_t byte;
};

std::vector<JointSymbol> list_joint_symbols(const ByteClasses& old_classes, const ByteClasses& new_classes) {
  std::vector<JointSymbol> symbols;
  boost::unordered_flat_set<std::pair<std::uint32_t, std::uint32_t>> known_symbols;
  for (std::size_t byte = 0; byte < old_classes.size(); ++byte) {
    const std::optional<std::uint32_t>& old_symbol = old_classes[byte];
    const std::optional<std::uint32_t>& new_symbol = new_classes[byte];
    if (old_symbol && new_symbol) {
      if (known_symbols.emplace(*old_symbol, *new_symbol).second)
        symbols.push_back({*old_symbol, *new_symbol, static_cast<std::uint8_t>(byte)});
    } else if (old_symbol || new_symbol) {
      throw InvalidInputError(
          fmt::format("byte {} has a symbol only in {}; give byte classes that cover the same bytes", byte,
                      old_symbol ? "OLD" : "NEW"));
    }
  }
  return symbols;
}

/// A breadth-first search. Pairs are indexed in the order of their payloads: by length, then by bytes.
class PairSearch {
 public:
  PairSearch(const Matcher& old_matcher, const Matcher& new_matcher, std::uint64_t memory_limit_bytes)
      : old_(old_matcher),
        new_(new_matcher),
        symbols_(list_joint_symbols(old_.get_byte_classes(), new_.get_byte_classes())),
        memory_limit_bytes_(memory_limit_bytes) {}

  void restart_search() {
    nodes_.clear();
    known_pairs_ = {};
    add_pair({{old_.get_start_state(), new_.get_start_state()}});
  }

  std::size_t get_pair_count() const { return nodes_.size(); }

  void expand_pair(std::size_t index) {
    const auto [old_state, new_state] = nodes_[index].states;
    successors_.clear();
    for (const auto& [old_symbol, new_symbol, byte] : symbols_) {
      const StatePair targets{old_.get_target(old_state, old_symbol), new_.get_target(new_state, new_symbol)};
      if (!successors_.empty() && successors_.back().states == targets) continue;
      successors_.push_back({targets, index, byte});
    }
    for (const Node& node : successors_) add_pair(node);
  }

  std::span<const RuleId> get_old_rules(std::size_t index) const {
    return old_.get_rules(nodes_[index].states.first);
  }
  std::span<const RuleId> get_new_rules(std::size_t index) const {
    return new_.get_rules(nodes_[index].states.second);
  }

  /// Returns in how many states of the pair `rule_id` matches.
  int count_matches(std::size_t index, RuleId rule_id) const {
    return static_cast<int>(std::ranges::binary_search(get_old_rules(index), rule_id)) +
           static_cast<int>(std::ranges::binary_search(get_new_rules(index), rule_id));
  }

  /// Requires that one state of the pair has `rule_id`. Returns nothing if an earlier pair on its path has
  /// it.
  std::optional<ChangedRule> trace_change(std::size_t index, RuleId rule_id) const {
    ChangedRule change{rule_id, "", std::ranges::binary_search(get_new_rules(index), rule_id)};
    while (index != 0) {
      change.payload.push_back(static_cast<char>(nodes_[index].byte));
      index = nodes_[index].parent_index;
      if (count_matches(index, rule_id) > 0) return std::nullopt;
    }
    std::ranges::reverse(change.payload);
    return change;
  }

 private:
  struct Node {
    StatePair states;
    std::uint64_t parent_index : 56 = 0;
    std::uint64_t byte : 8 = 0;
  };

  /// A node, and its share of the set while that grows and has both arrays.
  static constexpr std::uint64_t kBytesPerPair = sizeof(Node) + 3 * (sizeof(StatePair) + 1) * 8 / 7;

  void add_pair(const Node& node) {
    if (!known_pairs_.insert(node.states).second) return;
    if (nodes_.size() >= memory_limit_bytes_ / kBytesPerPair) {
      throw OutOfMemoryError(
          fmt::format("out of memory: payloads reach over {} pairs of states, which fill {}; "
                      "minimize both first, or use more memory",
                      format_count(nodes_.size()), format_bytes(static_cast<double>(memory_limit_bytes_))));
    }
    nodes_.push_back(node);
  }

  const Matcher& old_;
  const Matcher& new_;
  std::vector<JointSymbol> symbols_;
  std::uint64_t memory_limit_bytes_;
  std::deque<Node> nodes_;
  boost::unordered_flat_set<StatePair> known_pairs_;
  std::vector<Node> successors_;
};

/// Returns each rule that differs in any pair, with the first such pair.
boost::unordered_flat_map<RuleId, std::size_t> find_first_differences(PairSearch& search) {
  boost::unordered_flat_map<RuleId, std::size_t> first_indexes;
  std::vector<RuleId> differing_rules;
  search.restart_search();
  for (std::size_t index = 0; index < search.get_pair_count(); ++index) {
    differing_rules.clear();
    std::ranges::set_symmetric_difference(search.get_old_rules(index), search.get_new_rules(index),
                                          std::back_inserter(differing_rules));
    for (const RuleId rule_id : differing_rules) first_indexes.try_emplace(rule_id, index);
    search.expand_pair(index);
  }
  return first_indexes;
}

std::optional<ChangedRule> search_rule(PairSearch& search, RuleId rule_id) {
  search.restart_search();
  for (std::size_t index = 0; index < search.get_pair_count(); ++index) {
    const int match_count = search.count_matches(index, rule_id);
    if (match_count == 1) return search.trace_change(index, rule_id);
    if (match_count == 0) search.expand_pair(index);
  }
  return std::nullopt;
}

}  // namespace

std::vector<ChangedRule> find_changed_rules(const Matcher& old_matcher, const Matcher& new_matcher,
                                            std::uint64_t memory_limit_bytes) {
  PairSearch search(old_matcher, new_matcher, memory_limit_bytes);
  std::vector<ChangedRule> changes;
  std::vector<RuleId> undecided_rules;
  for (const auto& [rule_id, index] : find_first_differences(search)) {
    if (std::optional change = search.trace_change(index, rule_id)) {
      changes.push_back(std::move(*change));
    } else {
      undecided_rules.push_back(rule_id);
    }
  }
  for (const RuleId rule_id : undecided_rules) {
    if (std::optional change = search_rule(search, rule_id)) changes.push_back(std::move(*change));
  }
  std::ranges::sort(changes, {}, &ChangedRule::rule_id);
  return changes;
}

}  // namespace dfamin
