// What the refinement hands to the verifier. The verifier trusts none of it. docs/design/verification.md has
// the proofs.
//
// Round 0 splits the root block by label. Round t > 0 splits each block by the blocks that the targets of its
// members had after round t - 1 and, if the round has a RoundRule, also by the members' result_t. Each output
// state is one block. block_t(x) is the nearest ancestor of x, itself included, that was born in round t or
// before.
//
// A state is *open* in round t if it or one of its children is born in round t or later. Any other state is
// the only member of its block_{t-1}, and its values need not solve an equation.
//
// Records are sparse, and belong to blocks: all members read the record of the state that names the block.
// In round t, a state x has
//  - the source(x), floor(x) and addend(x) of block_{t-1}(x), which are 0 by default;
//  - the value(x, l) of block_t(x) in each lane l, which may be absent. kDistance has only lane 0.
//
// JumpRule::kDistance. A distance has a length in its high half, and a tag in its low half.
//
//     distance(x) = max(source(x), value(x, 0) if present)
//     result_t(x) = max(source(x), distance(y) - kDistanceLengthUnit for each target y of x whose distance
//                       has a length above floor(x))
//
// If x is open, distance(x) = result_t(x), unless both have length 0.
//
// JumpRule::kPathHash.
//
//     symbol(x, l)          = lanes[l].symbol, or addend(x) % symbol_count if that is kAddendSymbol
//     successor_value(x, l) = value(target of x on symbol(x, l), lanes[l].next_lane)
//     result_t(x)           = the tuple of successor_value(x, l) for all lanes l
//
// If x is open, each successor_value(x, l) is present, and each value(x, l) that is present equals
// (addend(x) + kPathHashMultiplier * successor_value(x, l)) % kPathHashModulus.
//
// A child of round r has its parent's label, block_{r-2} of each target, and result_{r-1}. The subblocks of
// a split of round r differ in block_{r-1} of a target, or in result_r.
#pragma once

#include <cstdint>
#include <vector>

#include "automaton/dataset.h"

namespace dfamin {

enum class JumpRule : std::uint32_t { kDistance, kPathHash };

inline constexpr std::uint64_t kPathHashModulus = (std::uint64_t{1} << 61) - 1;
/// A primitive root, so the equation of a cycle has one solution.
inline constexpr std::uint64_t kPathHashMultiplier = 0x124BA4B3B91364E;

inline constexpr std::uint64_t kDistanceLengthUnit = std::uint64_t{1} << 32;
inline constexpr std::uint32_t kMaxLaneCount = 32;
/// As a PathLane::symbol, it gives each block a symbol of its own.
inline constexpr std::uint32_t kAddendSymbol = UINT32_MAX;
/// A state has at most this many ancestors: one for each round in which the remainder of a block always
/// retains its number, and then one for each halving of the block.
inline constexpr std::uint32_t kMaxLineageDepth = 128;

/// One of the simultaneous hashes of a round. A word is a cycle of lanes.
struct PathLane {
  bool operator==(const PathLane&) const = default;

  std::uint32_t symbol = 0;
  std::uint32_t next_lane = 0;
};

/// The equation of one round.
struct RoundRule {
  bool operator==(const RoundRule&) const = default;

  std::uint32_t round = 0;  ///< At least 1.
  JumpRule rule = JumpRule::kDistance;
  std::vector<PathLane> lanes;  ///< 1 to kMaxLaneCount for kPathHash, and otherwise none.
};

enum class RecordKind : std::uint16_t {
  kSource,  ///< Of kDistance.
  kFloor,   ///< Of kDistance.
  kAddend,  ///< Of kPathHash. Less than kPathHashModulus.
  kValue,   ///< Less than kPathHashModulus for kPathHash.
};

/// A record of an output state. Those of one state ascend strictly by (round, kind, lane).
struct CertificateRecord {
  bool operator==(const CertificateRecord&) const = default;

  std::uint32_t round = 0;
  RecordKind kind = RecordKind::kValue;
  std::uint16_t lane = 0;  ///< 0 unless it is a kValue of kPathHash.
  std::uint64_t value = 0;
};

/// The result of a refinement, with its proof. Columns are encoded by encode_records.
///
/// `output.rows`, `lineage` and `records` have exactly one piece for each input chunk that contains the
/// smallest member of some output state, and that piece holds those output states. So the owner of an input
/// chunk can compare most input rows with output rows without communication.
struct Quotient {
  StoredAutomaton output;
  Dataset state_map;  ///< A StateId per input state; kNoState if it is unreachable.
  Dataset lineage;    ///< A Lineage (rows/lineage.h) per output state.
  /// A SearchDepth per input state: 0 for the start, and each other reachable state has a reachable
  /// predecessor of lower depth. Empty if the state numbers, with the start lowest, have that property.
  Dataset search_depths;
  std::vector<RoundRule> rules;  ///< By strictly ascending round. Any other round has result_t = 0.
  Dataset records;               ///< See automaton/record_piece.h. Empty if `rules` is.
};

}  // namespace dfamin
