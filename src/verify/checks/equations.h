// Equations: from its birth round on, and while it is open, the values of an output state solve the equation
// of each round with a rule (automaton/certificate.h).
#pragma once

#include "verify/kernels/linear_hash.h"
#include "verify/kernels/marked_targets.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// An output state that is open in the rounds below `end_round`.
struct OpenState {
  std::uint32_t node_index;
  std::uint32_t end_round;
};

/// Evaluates the equations of one window of rows at a time. The numbers of rules and of targets with a
/// distance are unpredictable, so each step is one loop over a list for the whole window.
class EquationCheck {
 public:
  EquationCheck(std::span<const RoundRule> rules, const AncestorForest& forest, const LinearHasher& hasher)
      : rules_(rules), rule_index_(rules), forest_(forest), hasher_(hasher) {}

  /// Checks the equations of `states`, each of which has a row of `window`.
  void check_window(const RowWindow<NodeHandle>& window, std::span<const OpenState> states);

  /// Returns the hash of the result of the state `row_index` of that window. It must be open in `round`,
  /// which must not precede its get_first_signature_round.
  LinearHash get_result(std::uint32_t row_index, std::uint32_t round) const {
    if (rules_.empty()) return {};
    const std::uint32_t rule = rule_index_.find_first_rule(round);
    const auto has_rule = static_cast<std::size_t>(rule_index_.get_round(rule) == round);
    return results_[rows_[row_index].get_slot(rule) & -has_rule];
  }

 private:
  /// A state of the window, and the rules that are evaluated for it.
  struct Row {
    /// Returns an index of `results_`.
    std::size_t get_slot(std::uint32_t rule) const { return first_slot + (rule - first_rule); }

    std::uint32_t node_index;
    std::uint32_t first_rule;
    std::uint32_t end_rule;
    RuleMask record_rules;
    std::size_t first_slot;
  };

  struct Equation {
    std::uint32_t row_index;
    std::uint32_t rule;
  };

  /// The nodes of a state's blocks before and after a round.
  struct Blocks {
    std::uint32_t before;
    std::uint32_t after;
  };

  /// The last successor value of a lane. Most rows inherit its target.
  struct Successor {
    std::uint32_t rule = UINT32_MAX;
    std::uint32_t lane = 0;
    NodeHandle target = 0;
    std::uint64_t value = 0;
  };

  void list_equations(std::span<const OpenState> states);
  void find_greatest_distances(const RowWindow<NodeHandle>& window);
  void evaluate_distance(Equation equation, Blocks blocks);
  void select_equations();
  void hash_successor_values(Equation equation, const RowWindow<NodeHandle>& window);
  void check_path_hashes(Equation equation, const RowWindow<NodeHandle>& window);
  std::uint64_t find_successor_value(Equation equation, std::uint32_t lane,
                                     const RowWindow<NodeHandle>& window);
  std::uint64_t find_addend(Equation equation) const;
  Blocks find_blocks(std::uint32_t node_index, std::uint32_t rule) const;

  std::span<const RoundRule> rules_;
  RuleIndex rule_index_;
  const AncestorForest& forest_;
  const LinearHasher& hasher_;

  Buffer<Row> rows_;
  Buffer<Equation> equations_;           ///< By slot, from 1 on.
  Buffer<Equation> distance_equations_;  ///< Those in which a distance may not be 0.
  Buffer<Equation> path_equations_;
  Buffer<Equation> recorded_path_equations_;  ///< Those in which the state may have a value.
  std::array<Successor, 256> successors_;
  Buffer<MarkedTarget> distance_targets_;
  Buffer<Blocks> blocks_;  ///< Of one step. Two short loops overlap more of their dependent reads than one.
  Buffer<std::uint64_t> greatest_distances_;  ///< Of the targets, by slot.
  Buffer<LinearHash> results_;                ///< By slot. The first stands for a round without a rule.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
