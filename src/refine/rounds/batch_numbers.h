#pragma once

#include "refine/rounds/batch_owner.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Maps the provisional numbers of all owners in a round batch to final ones, which ascend by step, and then
/// by owner.
class BatchNumbers {
 public:
  /// `numberings` are by owner.
  BatchNumbers(BlockId first_block, std::size_t step_count, const Outbox<StepNumbering>& numberings);

  /// By step.
  const Buffer<StateId>& get_new_block_counts() const { return new_block_counts_; }

  /// `block` is old or provisional.
  BlockId resolve_block(Rank owner, BlockId block) const;

  /// `assignments` ascend by step.
  void resolve_assignments(Rank owner, std::span<Assignment> assignments) const;

  /// Returns the `moves` of all owners by step.
  std::vector<Buffer<RemainderMove>> resolve_moves(const Outbox<StepRemainderMove>& moves) const;

 private:
  std::size_t find_step(Rank owner, BlockId block, std::size_t min_step) const;

  BlockId first_block_;
  // By owner and step:
  Outbox<StateId> end_blocks_;  ///< The provisional number after the last new block.
  Outbox<StateId> offsets_;

  Buffer<StateId> new_block_counts_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
