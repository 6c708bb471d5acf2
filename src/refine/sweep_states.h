// The per-state arrays that the steps of a sweep round share. A round has these steps:
//
//   1. A closure writes `values`, or a path hash returns a term for each state, or neither runs.
//   2. The sweep makes a key for each touched state.
//   3. The split writes `blocks`, `parent_blocks`, `source_radii` and the local `child_indexes`.
//   4. The certificate and the votes read the outcome. The ghosts are still those of step 1.
//   5. The child indexes travel to the ghosts, and the sources of an expected closure to the regions.
//
// A recovery restores everything except `values` and the flags in kRoundFlags, so a step may carry nothing
// else from one round to the next.
#pragma once

#include "refine/blocks.h"
#include "refine/closure/closure_value.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

enum StateFlag : std::uint8_t {
  /// The state is unreachable, or known to be the only member of its block. A function of the input and the
  /// round alone. Never cleared.
  kIsAlone = 1,
  kIsLeaf = 2,   ///< Implies kIsAlone: the state is unreachable, or its block was born with one member.
  kIsHeavy = 4,  ///< Its block has SizeClass::kHeavy.
  /// Set by the closure: it has raised the value above that of the state's own source, or above 0.
  kHasRisen = 8,
  /// Set by the split: the round before this one renumbered the state.
  kWasRenumbered = 16,
  /// Set or cleared by the split for each touched state: another member adds the records of its subblock to
  /// the certificate. A recovery clears it.
  kIsDuplicate = 32,
  kIsKnownAlone = 32,      ///< A closure of this epoch has told the state's region of kIsAlone.
  kHasClosureRecord = 64,  ///< Temporary, within a closure.
};

/// Cleared before step 1.
inline constexpr std::uint8_t kRoundFlags = kHasRisen | kWasRenumbered;

struct SweepStates {
  bool is_alone(LocalIndex index) const { return (flags[index] & kIsAlone) != 0; }

  IndexedBuffer<LocalIndex, BlockId> blocks;  ///< kNoBlock for an unreachable state.
  /// The block that each of `blocks` split from. kNoBlock for kRootBlock and for an unreachable state.
  /// Empty during steps 1 and 2.
  IndexedBuffer<LocalIndex, BlockId> parent_blocks;
  IndexedBuffer<LocalIndex, std::uint8_t> flags;  ///< Sets of StateFlag.
  /// By slot: the local states, then the ghosts. Their values depend on the ranks and on recoveries, so no
  /// decision may depend on more than which are 0, and which siblings differ.
  Buffer<ChildIndex> child_indexes;
  /// If the last split renumbered a state, the least radius of the members of its block. Otherwise 0.
  IndexedBuffer<LocalIndex, Radius> source_radii;
  /// The solution of the distance equation, including the sources. The closure allocates it. Empty in a round
  /// without a closure, and in step 4. From step 2 on, it has 0 for the states without kHasRisen.
  IndexedBuffer<LocalIndex, ClosureValue> values;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
