// The form of a round that touches few states: keys travel up a tree, rank 0 splits and numbers the blocks,
// and the changes travel down to every rank. That is one traversal in place of two exchanges. It takes one
// more if rank 0 lacks the size of a touched block, and one more if a remainder is renumbered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "refine/rounds/round_state.h"

namespace dfamin {

class TreeRound {
 public:
  explicit TreeRound(RoundState& state) : state_(state) {}

  /// Whether the round after one with `totals` is likely to be faster on the tree.
  bool is_profitable(const RoundTotals& totals) const;

  /// Collective. Applies the round's assignments, and also does the work of propagate_changes. Returns
  /// nothing, and has no effect, if some rank has touched too many states.
  std::optional<RoundTotals> split_blocks(RoundFlags flags);

  /// The changes of all ranks in the last round on the tree.
  const Buffer<Change>& get_changes() const { return changes_; }

  /// Must be called after each round of another form.
  void invalidate_sizes() { cached_sizes_.clear(); }

 private:
  struct Requests;
  struct Outcome;

  Bytes encode_request(RoundFlags flags) const;
  Bytes encode_reply(const Requests& requests, std::span<const Tally> tallies);
  Buffer<BlockId> find_uncached_blocks(std::span<const Tally> tallies) const;
  void fetch_sizes(std::span<const BlockId> blocks);
  Outcome decide_round(const Requests& requests, std::span<const Tally> tallies);
  void apply_outcome(Outcome& outcome);
  void enter_blocks(const Outcome& outcome);

  RoundState& state_;
  Buffer<Change> changes_;
  absl::flat_hash_map<BlockId, StateId> cached_sizes_;  ///< On rank 0.
};

}  // namespace dfamin
