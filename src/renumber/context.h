#pragma once

#include "automaton/row_set.h"
#include "shard/state_mapping.h"

namespace dfamin::renumber {

/// What every step of one rank works with. The batch sizes change no result.
struct Context {
  const Shard& shard;
  std::size_t batch_row_count;    ///< A rank expands about this many rows at once.
  std::size_t batch_state_count;  ///< A rank looks up at most this many states in one exchange.
};

/// Collective. Replaces the targets of `pieces` by their values in `mapping`.
inline void map_targets(const StateMapping& mapping, std::span<PackedRowSet> pieces) {
  Buffer<StateId> targets;
  for (const PackedRowSet& piece : pieces) targets.append(piece.rows.patch_targets);
  mapping.map_states(targets);
  for (const StateId* target = targets.data(); PackedRowSet & piece : pieces) {
    std::copy_n(target, piece.rows.patch_targets.size(), piece.rows.patch_targets.data());
    target += piece.rows.patch_targets.size();
  }
}

}  // namespace dfamin::renumber
