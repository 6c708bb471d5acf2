#pragma once

#include <future>
#include <optional>

#include "refine/context.h"
#include "refine/rounds/round_state.h"

namespace dfamin {

struct CutReport {
  LogSegment segment;  ///< Of size 0 if the rank wrote none.
  std::uint64_t digest;
};

/// What a cut of the log has to send. A round may deliver it within one of its own exchanges.
struct LogMessages {
  Outbox<Change> changes;
  Outbox<CutReport> reports;
  bool is_delivered = false;  ///< The outboxes now hold the received records, by source rank.
};

/// Makes the changes of the rounds durable, off the critical path.
///
/// When rank 0's timer is due, all ranks *cut* the log after the same round and start to store their changes
/// since the last cut. Rounds go on meanwhile. After the first round in which no rank is still writing, rank
/// 0 collects the segments and commits the checkpoint of the cut. Both signals travel as RoundFlags.
class RoundLog {
 public:
  explicit RoundLog(const RefineContext& context) : context_(context) {}

  /// Returns this rank's flags for the next round.
  RoundFlags poll_flags();

  /// After poll_flags, returns the messages that the next round may deliver. Null on all ranks or on none.
  LogMessages* get_messages() { return cut_ ? &cut_->messages : nullptr; }

  /// Collective. Logs this rank's `changes` of the round that `context.checkpoint` has just counted.
  /// `all_changes` has those of all ranks if every rank knows them, and is null otherwise. If
  /// `is_next_round_short`, a new cut leaves its messages to that round.
  void append_round(std::span<const Change> changes, const Buffer<Change>* all_changes,
                    const RoundTotals& totals, bool is_next_round_short);

  /// Collective. Waits until all rounds are durable, and commits them.
  void flush_rounds();

 private:
  struct Cut {
    Checkpoint checkpoint;  ///< On rank 0.
    CutReport report{};
    LogMessages messages;
    bool is_regrouping = false;  ///< The changes are in `messages`.
    bool is_sparse = false;
    std::future<SegmentRef> changes;
    std::future<SegmentRef> index;  ///< On rank 0: a segment that replaces the unindexed part of the log.
  };

  void start_cut();
  void commit_cut();
  std::optional<Rank> choose_writing_rank() const;
  void finish_regrouping();
  void write_changes(std::span<const Change> changes);
  const CutReport& wait_for_report();
  Buffer<CutReport> collect_reports();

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
