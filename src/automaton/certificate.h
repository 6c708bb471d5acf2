// What the refinement hands to the verifier. The verifier trusts none of it.
//
// Round 0 splits the root block by label. Round r > 0 splits each block by the blocks that the targets of its
// members had after round r - 1 and, in a jump round, also by the members' jump values. Each output state is
// one block. block_t(x) is the nearest ancestor of x, itself included, that was born in round t or before.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "automaton/dataset.h"

namespace dfamin {

/// The origin of one output state.
struct Lineage {
  StateId parent = kNoState;      ///< The output state whose block it split from; kNoState for the root.
  std::uint32_t birth_round = 0;  ///< Ignored for the root, which is older than round 0.
};

enum class JumpRule : std::uint32_t { kDistance, kWitness };

inline constexpr std::uint32_t kInfiniteLength = std::numeric_limits<std::uint32_t>::max();

/// The part of one state in the jump of round r.
///
/// The *parameters* of a state are its `role` and, if it is not active, its `tag`. They must be equal among
/// all states with the same block_{r-1}. A state that is not active has `length` 0. The *value* of an active
/// state x is (`length`, `tag`), and must solve an equation whose solution is unique:
///
///  - kDistance: the lexicographic minimum of (length(y) + 1, tag(y)) over the targets y of x that are
///    terminal, or active with a finite length.
///  - kWitness: with y the target of x on the symbol `role`, (length(y) + 1, tag(y) * kWitnessMultiplier +
///    `block` of x) modulo 2^32, if y is terminal, or active with a finite length. `block` is a parameter
///    too.
///
/// If there is no such y, or the length would be at least the jump's `cutoff`, the value is
/// (kInfiniteLength, 0). Equivalent states therefore have equal values.
struct JumpRecord {
  static constexpr std::uint32_t kExcluded = 0xFFFF;
  static constexpr std::uint32_t kTerminal = 0xFFFE;

  std::uint32_t role = kExcluded;  ///< kExcluded, kTerminal, or active: the witness symbol (0 for kDistance).
  std::uint32_t block = 0;         ///< Nonzero only in active states of kWitness.
  std::uint32_t length = 0;
  std::uint32_t tag = 0;

  bool is_active() const { return role < kTerminal; }
};

inline constexpr std::uint32_t kWitnessMultiplier = 0x9E3779B5;

struct JumpCertificate {
  std::uint32_t round = 0;  ///< At least 1. A round has at most one jump.
  JumpRule rule = JumpRule::kDistance;
  std::uint32_t cutoff = kInfiniteLength;
  /// A JumpRecord per *input* state. An output state has the record of its smallest member.
  Dataset records;
};

/// The result of a refinement, with its proof. Columns are encoded by encode_records.
///
/// `output.rows` and `lineage` have exactly one piece for each input chunk that contains the smallest member
/// of some output state, and that piece holds those output states. So the owner of an input chunk can
/// compare most input rows with output rows without communication.
struct Quotient {
  StoredAutomaton output;
  Dataset state_map;  ///< A StateId per input state; kNoState if it is unreachable.
  Dataset lineage;    ///< A Lineage per output state.
  /// A 32-bit search depth per input state: 0 for the start, and each other reachable state has a reachable
  /// predecessor of lower depth. Empty if the state numbers, with the start lowest, have that property.
  Dataset search_depths;
  std::vector<JumpCertificate> jumps;
};

}  // namespace dfamin
