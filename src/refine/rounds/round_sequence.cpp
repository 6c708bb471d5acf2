#include "refine/rounds/round_sequence.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

bool RoundSequence::is_stable() const {
  const Progress& progress = context.checkpoint.progress;
  return progress.round > 0 &&
         (progress.block_count == reachable_count ||
          progress.block_count == context.checkpoint.get_first_block(progress.round - 1));
}

void RoundSequence::finish_round(StateCount new_block_count, std::uint64_t update_count, bool is_resumable) {
  Progress& progress = context.checkpoint.progress;
  if (progress.block_count + new_block_count > reachable_count) {
    throw VerificationError(
        fmt::format("corrupt computation: round {} adds {} blocks to {}, for {} reachable states",
                    progress.round, new_block_count, progress.block_count, reachable_count));
  }
  context.checkpoint.block_counts.push_back(progress.block_count += new_block_count);
  ++progress.round;
  context.report_phase(Phase::kRounds);
  log.finish_rounds(update_count, is_resumable);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
