// Equations: from its birth round on, and while it is open, the values of an output state solve the equation
// of each round with a rule (automaton/certificate.h).
#pragma once

#include "verify/kernels/ancestor_forest.h"
#include "verify/kernels/linear_hash.h"
#include "verify/kernels/rule_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Evaluates the equations of one state at a time, by ascending round.
class EquationCheck {
 public:
  EquationCheck(std::span<const RoundRule> rules, const AncestorForest& forest, const LinearHasher& hasher)
      : rules_(rules), rule_index_(rules), forest_(forest), hasher_(hasher) {}

  /// `targets` has the requirements of target_blocks.h.
  void begin_state(const AncestorNode* state, std::span<const NodeHandle> targets) {
    state_ = state;
    targets_ = targets;
    has_distance_targets_ = false;
    // Its signatures need the result of the round before its birth, and no earlier one.
    next_rule_ = rule_index_.find_first_rule(std::max<Birth>(state->birth, 2) - 2);
    result_round_ = 0;
    result_ = {};
  }

  /// Checks the state's equations up to `round`, in which it must be open, and returns the hash of its result
  /// in that round. `round` must not descend.
  LinearHash hash_result(std::uint32_t round) {
    for (; rule_index_.get_round(next_rule_) <= round; ++next_rule_) evaluate_rule(round);
    return result_round_ == round ? result_ : LinearHash{};
  }

 private:
  /// The blocks of a state before and after a round.
  struct Blocks {
    const AncestorNode* before;
    const AncestorNode* after;
  };

  // These are about the rule `next_rule_`.
  void evaluate_rule(std::uint32_t hashed_round);
  std::uint64_t evaluate_distance(Blocks blocks, bool checks_equation);
  void evaluate_path_hashes(Blocks blocks, bool checks_equation, std::span<std::uint64_t> results) const;
  Blocks find_blocks(const AncestorNode* state) const;
  const Record* find_record(const AncestorNode* block, RecordKind kind, std::uint32_t lane = 0) const;
  std::uint64_t find_value_or_zero(const AncestorNode* block, RecordKind kind) const;

  std::span<const RoundRule> rules_;
  RuleIndex rule_index_;
  const AncestorForest& forest_;
  const LinearHasher& hasher_;

  const AncestorNode* state_ = nullptr;
  std::span<const NodeHandle> targets_;
  bool has_distance_targets_ = false;
  Buffer<NodeHandle> distance_targets_;
  std::uint32_t next_rule_ = 0;
  std::uint32_t result_round_ = 0;
  LinearHash result_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
