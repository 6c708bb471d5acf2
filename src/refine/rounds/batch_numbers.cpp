#include "refine/rounds/batch_numbers.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

BatchNumbers::BatchNumbers(BlockId first_block, std::size_t step_count,
                           const Outbox<StepNumbering>& numberings)
    : first_block_(first_block),
      end_blocks_(numberings.size(), Buffer<StateId>(step_count, 0)),
      offsets_(end_blocks_) {
  for (Rank owner = 0; owner < numberings.size(); ++owner) {
    for (const StepNumbering& numbering : numberings[owner])
      end_blocks_[owner][numbering.step] = numbering.new_block_count;
  }
  StateId next_block = first_block;
  for (std::size_t step = 0; step < step_count; ++step) {
    const StateId step_start = next_block;
    for (Rank owner = 0; owner < end_blocks_.size(); ++owner) {
      const StateId start = step == 0 ? first_block : end_blocks_[owner][step - 1];
      offsets_[owner][step] = next_block - start;
      next_block += end_blocks_[owner][step];
      end_blocks_[owner][step] += start;
    }
    new_block_counts_.push_back(next_block - step_start);
  }
}

BlockId BatchNumbers::resolve_block(Rank owner, BlockId block) const {
  return block < first_block_ ? block : block.add_offset(offsets_[owner][find_step(owner, block, 0)]);
}

void BatchNumbers::resolve_assignments(Rank owner, std::span<Assignment> assignments) const {
  std::size_t step = 0;
  for (Assignment& assignment : assignments) {
    if (!assignment.has_new_block()) continue;
    step = find_step(owner, assignment.get_block(), step);
    assignment.base += offsets_[owner][step];
  }
}

std::vector<Buffer<RemainderMove>> BatchNumbers::resolve_moves(const Outbox<StepRemainderMove>& moves) const {
  std::vector<Buffer<RemainderMove>> resolved(new_block_counts_.size());
  for (Rank owner = 0; owner < moves.size(); ++owner) {
    for (const auto& [step, move] : moves[owner])
      resolved[step].push_back(
          {resolve_block(owner, move.block), move.assignment.add_base(offsets_[owner][step])});
  }
  return resolved;
}

std::size_t BatchNumbers::find_step(Rank owner, BlockId block, std::size_t min_step) const {
  while (block >= end_blocks_[owner][min_step]) ++min_step;
  return min_step;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
