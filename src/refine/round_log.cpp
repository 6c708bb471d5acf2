#include "refine/round_log.h"

#include "base/record_codec.h"

namespace dfamin {
namespace {

/// A segment costs a message to each machine of a stripe, so ranks with fewer changes share one.
constexpr std::uint64_t kMinSegmentChangeCount = 1U << 17;
/// The checkpoint is rewritten at each commit, so a list of more segments moves to an index segment.
constexpr std::size_t kMaxListedSegmentCount = 64;

struct CutReport {
  LogSegment segment;  ///< Of size 0 if the rank wrote none.
  std::uint64_t digest;
};

bool is_pending(const std::future<SegmentRef>& write) {
  return write.valid() && write.wait_for(std::chrono::seconds(0)) == std::future_status::timeout;
}

template <Serializable Record>
std::future<SegmentRef> put_records(SegmentStore& store, std::span<const Record> records) {
  return store.put_segment(encode_records(std::as_bytes(records), sizeof(Record) / sizeof(std::uint32_t)),
                           Retention::kScratch);
}

std::vector<SharedBytes> read_segments(SegmentStore& store, std::span<const SegmentRef> segments) {
  std::vector<SegmentRange> ranges;
  for (const SegmentRef& segment : segments) ranges.push_back({segment, 0, segment.size});
  return store.read_ranges(ranges);
}

/// Returns the log segments that this rank replays.
Buffer<SegmentRef> assign_segments(const RefineContext& context) {
  const Shard& shard = context.shard;
  Outbox<SegmentRef> outbox(shard.rank_count);
  const auto assign_to_owners = [&](std::span<const LogSegment> segments) {
    for (const LogSegment& entry : segments) {
      outbox[shard.placement.locate_state(entry.first_state).rank].push_back(entry.segment);
    }
  };
  assign_to_owners(context.checkpoint.log);
  for (const SharedBytes& index : read_segments(shard.store, context.checkpoint.log_indexes)) {
    assign_to_owners(decode_records(index.bytes).reinterpret_as<LogSegment>());
  }
  return std::move(exchange_records(shard.communicator, outbox).messages[0]);
}

void replay_change(Member& member, BlockId block) {
  if (block > member.block) {
    member.parent_block = std::exchange(member.block, block);
  } else {
    member.parent_block = std::max(member.parent_block, block);
  }
}

}  // namespace

RoundFlags RoundLog::poll_flags() {
  if (cut_ && (is_pending(cut_->changes) || is_pending(cut_->index))) return kWriteInProgress;
  return context_.is_resumable && context_.shard.rank == 0 && context_.sink.poll_checkpoint_timer()
             ? kCutRequested
             : 0;
}

void RoundLog::append_round(std::span<const Change> changes, const RoundTotals& totals) {
  const std::uint64_t round_hash = mix_bits(context_.checkpoint.progress.round);
  for (const Change& change : changes)
    digest_ += mix_bits(pack_pair(change.state, change.block) ^ round_hash);
  has_rounds_ = true;
  if (!context_.is_resumable) return;
  changes_.append(changes);
  total_change_count_ += totals.renumbered_count;
  is_cut_requested_ = is_cut_requested_ || (totals.flags & kCutRequested) != 0;
  if (cut_ && (totals.flags & kWriteInProgress) == 0) commit_cut();
  if (!cut_ && is_cut_requested_) start_cut();
}

void RoundLog::flush_rounds() {
  if (cut_) commit_cut();
  if (!has_rounds_) return;
  start_cut();
  commit_cut();
}

void RoundLog::start_cut() {
  const Shard& shard = context_.shard;
  regroup_changes();
  Cut& cut = cut_.emplace(Cut{.digest = std::exchange(digest_, 0)});
  if (!changes_.empty()) {
    cut.first_state = changes_[0].state;
    cut.changes = put_records<Change>(shard.store, changes_);
  }
  if (shard.rank == 0) {
    cut.checkpoint = context_.checkpoint;
    if (cut.checkpoint.log.size() > kMaxListedSegmentCount) {
      cut.index = put_records<LogSegment>(shard.store, cut.checkpoint.log);
    }
  }
  changes_ = {};
  total_change_count_ = 0;
  has_rounds_ = false;
  is_cut_requested_ = false;
}

/// If there are few changes, moves those of each group of ranks to one of them, a different one each time.
void RoundLog::regroup_changes() {
  const Shard& shard = context_.shard;
  if (total_change_count_ == 0) return;
  const std::uint64_t group_size = std::min<std::uint64_t>(
      kMinSegmentChangeCount * shard.rank_count / total_change_count_, shard.rank_count);
  if (group_size <= 1) return;
  const std::uint64_t rotation = mix_bits(context_.checkpoint.progress.round) % group_size;
  Outbox<Change> outbox(shard.rank_count);
  outbox[(shard.rank - shard.rank % group_size + rotation) % shard.rank_count].swap(changes_);
  const ExchangeOptions options{.is_sparse = total_change_count_ < kMinSegmentChangeCount / 32};
  for (const Buffer<Change>& message : exchange_records(shard.communicator, outbox, options).messages) {
    changes_.append(message);
  }
}

void RoundLog::commit_cut() {
  Cut cut = std::move(*cut_);
  cut_.reset();
  const CutReport own_report{{cut.changes.valid() ? cut.changes.get() : SegmentRef{}, cut.first_state},
                             cut.digest};
  const Buffer<CutReport> reports = gather_records<CutReport>(context_.shard.communicator, {&own_report, 1});
  if (context_.shard.rank != 0) return;

  Checkpoint& current = context_.checkpoint;
  if (cut.index.valid()) {
    current.log_indexes.push_back(cut.index.get());
    current.log.clear();
  }
  for (const CutReport& report : reports) {
    if (report.segment.segment.size != 0) current.log.push_back(report.segment);
    current.progress.numbering_digest += report.digest;
  }
  cut.checkpoint.log = current.log;
  cut.checkpoint.log_indexes = current.log_indexes;
  cut.checkpoint.progress.numbering_digest = current.progress.numbering_digest;
  context_.sink.commit_checkpoint(cut.checkpoint);
}

void replay_log(const RefineContext& context, Partition& partition) {
  const Shard& shard = context.shard;
  std::vector<SharedBytes> segments = read_segments(shard.store, assign_segments(context));
  Outbox<Change> outbox(shard.rank_count);
  for (bool has_more = true; has_more;) {
    for (std::size_t count = 0; !segments.empty() && count < context.options.batch_record_count;
         segments.pop_back()) {
      const Buffer<Change> changes = decode_records(segments.back().bytes).reinterpret_as<Change>();
      for (const Change& change : changes)
        outbox[shard.placement.locate_state(change.state).rank].push_back(change);
      count += changes.size();
    }
    const Delivery<Change> delivery =
        exchange_records(shard.communicator, outbox, {.summary = {segments.empty() ? 0U : 1U}});
    for (const Buffer<Change>& message : delivery.messages) {
      for (const Change& change : message) {
        replay_change(partition[shard.placement.locate_state(change.state).index], change.block);
      }
    }
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

}  // namespace dfamin
