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
#include "automaton/trace.h"

namespace dfamin {

enum class JumpRule : std::uint32_t { kDistance, kPathHash };

inline constexpr std::uint64_t kPathHashModulus = (std::uint64_t{1} << 61) - 1;
/// A primitive root, so the equation of a cycle has one solution.
inline constexpr std::uint64_t kPathHashMultiplier = 0x124BA4B3B91364E;

/// The part of one state in the jump of round r.
///
/// The *parameters* of a state are `parameter`, `source_tag` and, if the state is fixed, `value`. They must
/// be equal among all states with the same block_{r-1}. The `value` of any other state, an *active* one, must
/// solve the equation of the jump's rule:
///
///  - kDistance: a value is a length in its high half and a tag in its low half. It is the greatest of 0; of
///    the length `parameter` with the tag `source_tag`, unless that tag is 0; and of the values of the
///    targets whose length exceeds `parameter`, each with its length reduced by 1.
///  - kPathHash: the value is `parameter` + kPathHashMultiplier * (the value of the target on the jump's
///    `symbol`), modulo kPathHashModulus.
///
/// Each equation has one solution, in which equivalent states have equal values.
struct JumpRecord {
  static constexpr std::uint32_t kFixed = std::numeric_limits<std::uint32_t>::max();

  std::uint32_t parameter = kFixed;
  std::uint32_t source_tag = 0;
  std::uint64_t value = 0;

  bool is_active() const { return parameter != kFixed; }
};

struct JumpCertificate {
  std::uint32_t round = 0;  ///< At least 1. A round has at most one jump.
  JumpRule rule = JumpRule::kDistance;
  std::uint32_t symbol = 0;  ///< Of kPathHash.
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
  Dataset lineage;    ///< A Lineage (rows/lineage.h) per output state.
  /// A SearchDepth per input state: 0 for the start, and each other reachable state has a reachable
  /// predecessor of lower depth. Empty if the state numbers, with the start lowest, have that property.
  Dataset search_depths;
  std::vector<JumpCertificate> jumps;
  TraceCertificate traces;  ///< Round 0 splits by them too.
};

}  // namespace dfamin
