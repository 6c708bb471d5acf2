#pragma once

#include <future>
#include <optional>

#include "refine/context.h"
#include "refine/round_state.h"

namespace dfamin {

/// Makes the changes of the rounds durable, off the critical path.
///
/// When rank 0's timer is due, all ranks *cut* the log after the same round and start to store their changes
/// since the last cut. Rounds go on meanwhile. After the first round in which no rank is still writing, rank
/// 0 gathers the segments and commits the checkpoint of the cut. Both signals travel as RoundFlags.
class RoundLog {
 public:
  explicit RoundLog(const RefineContext& context) : context_(context) {}

  /// Returns this rank's flags for the next round.
  RoundFlags poll_flags();

  /// Collective. Logs this rank's `changes` of the round that `context.checkpoint` has just counted.
  void append_round(std::span<const Change> changes, const RoundTotals& totals);

  /// Collective. Waits until all rounds are durable, and commits them.
  void flush_rounds();

 private:
  struct Cut {
    Checkpoint checkpoint;  ///< On rank 0.
    std::uint64_t digest = 0;
    StateId first_state = 0;
    std::future<SegmentRef> changes;
    std::future<SegmentRef> index;  ///< On rank 0: a segment that replaces the unindexed part of the log.
  };

  void start_cut();
  void commit_cut();
  void regroup_changes();

  const RefineContext& context_;
  std::optional<Cut> cut_;
  // Since the last cut:
  Buffer<Change> changes_;
  std::uint64_t digest_ = 0;
  std::uint64_t total_change_count_ = 0;
  bool has_rounds_ = false;
  bool is_cut_requested_ = false;
};

/// Collective. Applies the log of `context.checkpoint` to `partition`, in which all reachable states have
/// block 0. Blocks only increase, so the order of the changes does not matter.
void replay_log(const RefineContext& context, Partition& partition);

}  // namespace dfamin
