#pragma once

#include <future>
#include <optional>

#include "base/hash.h"
#include "refine/certificate/certificate_recorder.h"
#include "refine/partition.h"
#include "refine/rounds/state_changes.h"
#include "refine/split/piggyback.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Makes the updates of the rounds durable, off the critical path.
///
/// When rank 0's timer is due, all ranks *cut* the log after the same round and start to store their updates
/// since the last cut. Rounds go on meanwhile. Once no rank is still writing, rank 0 collects the segments
/// and commits the checkpoint of the cut.
class RoundLog {
 public:
  explicit RoundLog(const RefineContext& context) : context_(context) {}

  void append_updates(std::span<const BlockMemberUpdate> updates);

  /// For `updates` that all ranks have. One of them logs them, so that a cut needs no exchange to regroup.
  void append_shared_updates(std::span<const BlockMemberUpdate> updates) {
    if (context_.shard.rank == mix_bits(cut_count_) % context_.shard.rank_count) append_updates(updates);
  }

  /// For a run of CertificateRecorder::finish_round.
  void append_records(ByteSpan records);

  /// Returns what the next exchange should carry.
  Piggyback prepare_piggyback();
  /// Collective. Follows each call of prepare_piggyback.
  void receive_piggyback(Piggyback piggyback);

  /// Call it on all ranks when `context.checkpoint` has counted the rounds of all updates so far.
  /// `update_count` estimates the updates of all ranks since the last call, except for shared ones.
  void finish_rounds(std::uint64_t update_count, bool allows_cut = true);

  /// Collective. Waits until all finished rounds are durable, and commits them.
  void flush_rounds();

 private:
  struct Cut {
    Checkpoint checkpoint;  ///< On rank 0.
    std::uint64_t digest = 0;
    /// Not empty on any rank while the sections are on their way to the ranks that write them.
    std::vector<Bytes> regrouped_sections;
    bool is_sparse = false;
    std::vector<std::future<SegmentRef>> writes;
    std::vector<LogSegment> segments;  ///< The finished writes.
    std::future<SegmentRef> index;     ///< On rank 0: a segment that replaces Checkpoint::log.
  };

  void encode_updates();
  void write_full_segment();
  std::future<SegmentRef> start_write(Bytes content) const;
  bool is_early_cut_due() const;
  void start_cut();
  Rank choose_group_size() const;
  std::vector<Bytes> regroup_sections();
  void write_regrouped_sections(std::vector<Bytes> messages);
  Bytes wait_for_report();
  std::vector<Bytes> gather_reports();
  void commit_cut(std::span<const Bytes> reports);

  const RefineContext& context_;
  std::uint32_t first_round_ = context_.checkpoint.progress.round;  ///< Not 0 only in a resumed epoch.
  std::uint32_t last_cut_round_ = first_round_;
  std::optional<Cut> cut_;
  std::uint64_t cut_count_ = 0;
  std::uint64_t segment_count_ = 0;
  // Since the last cut. Updates move through the first three in order.
  Buffer<BlockMemberUpdate> updates_;
  Bytes sections_;
  std::vector<std::future<SegmentRef>> writes_;
  std::uint64_t digest_ = 0;
  std::uint64_t update_count_ = 0;
  bool has_rounds_ = false;
  bool is_cut_requested_ = false;
};

/// Collective. Applies the log of `context.checkpoint` to `partition`, in which all reachable states have
/// block 0. The order of the updates does not matter. Gives `recorder` the logged records.
void replay_log(const RefineContext& context, Partition& partition, CertificateRecorder& recorder);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
