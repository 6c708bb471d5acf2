// The step "number" of an exchange round: each owner numbers the subblocks of its blocks.
#pragma once

#include "refine/rounds/round_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct SizedRemainderMove {
  RemainderMove move;
  StateCount weighted_size;
};

/// All bases are relative to the first new block of this rank.
struct OwnerNumbering {
  Numbering numbering;
  Buffer<SizedRemainderMove> remainder_moves;
  std::vector<Buffer<NumberingDecision>> decisions;  ///< For each slice, one per tally.
};

/// Decides on the tallies of `slices`, and updates the sizes in the block table.
///
/// Collective if `is_spread`. The tallies of heavy blocks then travel to their owners, and the decisions come
/// back, in two exchanges.
OwnerNumbering number_owned_blocks(const RoundScope& scope, std::span<const KeyGroups> slices,
                                   bool is_spread);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
