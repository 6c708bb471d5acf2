// The step "number" of an exchange round: each owner numbers the subblocks of its blocks.
#pragma once

#include "refine/split/split_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct SizedRemainderMove {
  RemainderMove move;
  StateCount weighted_size;
};

/// The KeyGroups of one slice, and the decisions about them, until the rank replies.
struct StoredGroups {
  StoredGroups(KeyGroups groups, SpillStore& store);

  /// Returns the groups, and the assignment of each of their subblocks as by assign_subblocks.
  std::pair<KeyGroups, Buffer<Assignment>> take_assignments(StateCount heavy_block_size);

  Buffer<std::uint32_t> key_counts;
  std::size_t omitted_block_count;
  Buffer<std::uint32_t> heavy_indexes;         ///< KeyGroups::heavy_tallies.
  Buffer<Tally> heavy_tallies;                 ///< Copies of the tallies at `heavy_indexes`.
  Buffer<NumberingDecision> spread_decisions;  ///< If not empty, they replace those at `heavy_indexes`.
  StoredBuffer<Tally> tallies;
  StoredBuffer<Subblock> subblocks;
  StoredBuffer<std::uint32_t> key_subblocks;
  StoredBuffer<NumberingDecision> decisions;  ///< By tally.
};

/// All bases are relative to the first new block of this rank.
struct OwnerNumbering {
  Numbering numbering;
  Buffer<SizedRemainderMove> remainder_moves;
};

/// Decides on the tallies of `slices`, and updates the sizes in the block table.
///
/// Collective if `is_spread`. The tallies of heavy blocks then travel to their owners, and the decisions come
/// back, in two exchanges.
OwnerNumbering number_owned_blocks(const SplitScope& scope, std::span<StoredGroups> slices, bool is_spread);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
