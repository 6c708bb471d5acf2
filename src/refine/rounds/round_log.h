#pragma once

#include <future>
#include <optional>

#include "refine/context.h"
#include "refine/partition.h"
#include "refine/rounds/piggyback.h"
#include "refine/rounds/round_plan.h"

namespace dfamin {

struct CutReport {
  LogSegment segment;  ///< Of size 0 if the rank wrote none.
  std::uint64_t digest;
};

/// Makes the changes of the rounds durable, off the critical path.
///
/// When rank 0's timer is due, all ranks *cut* the log after the same round and start to store their changes
/// since the last cut. Rounds go on meanwhile. After the first round in which no rank is still writing, rank
/// 0 collects the segments and commits the checkpoint of the cut. All of this rides on the rounds where it
/// can.
class RoundLog {
 public:
  explicit RoundLog(const RefineContext& context) : context_(context) {}

  /// Returns what the next round should carry.
  Piggyback prepare_piggyback();

  /// Collective. Logs the round that carried `piggyback`, which `context.checkpoint` has just counted.
  void append_round(const RoundResult& result, const Piggyback& piggyback);

  /// Collective. Waits until all rounds are durable, and commits them.
  void flush_rounds();

 private:
  struct Cut {
    Checkpoint checkpoint;  ///< On rank 0.
    CutReport report{};
    /// Not empty on any rank while the changes are on their way to the ranks that write them.
    Outbox<Change> regrouped_changes;
    bool is_sparse = false;
    std::future<SegmentRef> changes;
    std::future<SegmentRef> index;  ///< On rank 0: a segment that replaces the unindexed subblock of the log.
  };

  void start_cut();
  void commit_cut(const Piggyback& piggyback);
  std::optional<Rank> choose_writing_rank() const;
  void finish_regrouping(const Piggyback& piggyback);
  void write_changes(std::span<const Change> changes);
  const CutReport& wait_for_report();

  const RefineContext& context_;
  std::optional<Cut> cut_;
  std::uint64_t cut_count_ = 0;
  // Since the last cut:
  Buffer<Change> changes_;
  std::uint64_t digest_ = 0;
  std::uint64_t total_change_count_ = 0;  ///< Of all ranks, except from `all_changes`.
  bool has_rounds_ = false;
  bool is_cut_requested_ = false;
};

/// Collective. Applies the log of `context.checkpoint` to `partition`, in which all reachable states have
/// block 0. Blocks only increase, so the order of the changes does not matter.
void replay_log(const RefineContext& context, Partition& partition);

}  // namespace dfamin
