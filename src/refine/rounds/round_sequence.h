#pragma once

#include "refine/rounds/round_log.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Counts and logs the rounds of one epoch, whichever kind runs them.
struct RoundSequence {
  /// Whether the rounds are over.
  bool is_stable() const;

  /// Whether they are over once the current round has added `new_block_count` blocks.
  bool is_last_round(StateCount new_block_count) const {
    return new_block_count == 0 || get_next_block() + new_block_count == reachable_count;
  }

  /// The number of the current round.
  std::uint32_t get_round() const { return context.checkpoint.progress.round; }

  /// The number of the next new block.
  BlockId get_next_block() const { return BlockId(context.checkpoint.progress.block_count); }

  /// Logs the certificate records of the current round. Call it on all ranks after the split.
  void finish_records(CertificateRecorder::GetBlock get_block) {
    recorder.finish_round(get_block, [&](ByteSpan run) { log.append_records(run); });
  }

  /// Call it on all ranks when `log` has the updates of the current round, and the checkpoint has all else
  /// that the next round needs. `update_count` is for RoundLog::finish_rounds. Unless `is_resumable`, the
  /// round is committed only with a later one.
  void finish_round(StateCount new_block_count, std::uint64_t update_count, bool is_resumable = true);

  const RefineContext& context;
  CertificateRecorder& recorder;
  StateCount reachable_count;
  RoundLog log{context};
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
