#include "refine/rounds/round_log.h"

#include "base/record_codec.h"

namespace dfamin {
namespace {

/// A segment costs a message to each machine of a stripe, so ranks with fewer changes share one.
constexpr std::uint64_t kMinSegmentChangeCount = 1U << 17;
/// The checkpoint is rewritten at each commit, so a list of more segments moves to an index segment.
constexpr std::size_t kMaxListedSegmentCount = 64;

enum PiggybackFlag : std::uint32_t { kCutRequested = 1, kWriteInProgress = 2 };

bool is_pending(const std::future<SegmentRef>& write) {
  return write.valid() && write.wait_for(std::chrono::seconds(0)) == std::future_status::timeout;
}

template <Serializable Record>
std::future<SegmentRef> put_records(SegmentStore& store, std::span<const Record> records) {
  return store.put_segment(encode_records(records), Retention::kScratch);
}

/// Collective. Returns the records that `piggyback` has delivered, or else those that `send_records` returns.
template <Serializable Record>
Buffer<Record> receive_records(const Piggyback& piggyback, auto send_records) {
  if (!piggyback.is_delivered) return send_records();
  Outbox<Record> messages(piggyback.messages.size());
  for (Rank source = 0; source < messages.size(); ++source) {
    ByteReader reader(piggyback.messages[source]);
    read_section(reader, messages[source]);
  }
  return concatenate_messages(std::move(messages));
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

// The messages are the changes of a cut while it regroups, and then its reports.
Piggyback RoundLog::prepare_piggyback() {
  const Shard& shard = context_.shard;
  Piggyback piggyback{.messages = std::vector<Bytes>(cut_ ? shard.rank_count : 0)};
  if (cut_ && (!cut_->regrouped_changes.empty() || is_pending(cut_->changes) || is_pending(cut_->index))) {
    for (Rank rank = 0; rank < cut_->regrouped_changes.size(); ++rank) {
      if (!cut_->regrouped_changes[rank].empty())
        append_section(piggyback.messages[rank], cut_->regrouped_changes[rank]);
    }
    piggyback.flags = kWriteInProgress;
    return piggyback;
  }
  if (cut_) append_section(piggyback.messages[0], Buffer<CutReport>{wait_for_report()});
  if (shard.profile.is_resumable && shard.rank == 0 && context_.sink.poll_checkpoint_timer())
    piggyback.flags = kCutRequested;
  return piggyback;
}

void RoundLog::append_round(const RoundResult& result, const Piggyback& piggyback) {
  const PendingMessages& pending = result.pending;
  const std::uint64_t round_hash = mix_bits(context_.checkpoint.progress.round);
  for (const Change& change : pending.changes)
    digest_ += mix_bits(pack_pair(change.state, change.block) ^ round_hash);
  has_rounds_ = true;
  if (!context_.shard.profile.is_resumable) return;
  if (!pending.all_changes) {
    changes_.append(pending.changes);
    total_change_count_ += result.totals.renumbered_count;
  } else if (context_.shard.rank == mix_bits(cut_count_) % context_.shard.rank_count) {
    changes_.append(*pending.all_changes);
  }
  is_cut_requested_ = is_cut_requested_ || (piggyback.flags & kCutRequested) != 0;
  if (cut_ && (piggyback.flags & kWriteInProgress) == 0) commit_cut(piggyback);
  if (cut_) {
    finish_regrouping(piggyback);
  } else if (is_cut_requested_) {
    start_cut();
  }
}

void RoundLog::flush_rounds() {
  if (cut_) commit_cut({});
  if (!has_rounds_) return;
  start_cut();
  commit_cut({});
}

void RoundLog::start_cut() {
  const Shard& shard = context_.shard;
  Cut& cut = cut_.emplace(Cut{.report = {.digest = std::exchange(digest_, 0)},
                              .is_sparse = total_change_count_ < kMinSegmentChangeCount / 32});
  if (const std::optional<Rank> writing_rank = choose_writing_rank()) {
    cut.regrouped_changes.resize(shard.rank_count);
    cut.regrouped_changes[*writing_rank].swap(changes_);
  } else {
    write_changes(std::exchange(changes_, {}));
  }
  if (shard.rank == 0) {
    cut.checkpoint = context_.checkpoint;
    if (cut.checkpoint.log.size() > kMaxListedSegmentCount) {
      cut.index = put_records<LogSegment>(shard.store, cut.checkpoint.log);
    }
  }
  ++cut_count_;
  total_change_count_ = 0;
  has_rounds_ = false;
  is_cut_requested_ = false;
}

/// If there are few changes, one rank of each group writes those of the group, a different one each time.
std::optional<Rank> RoundLog::choose_writing_rank() const {
  const Shard& shard = context_.shard;
  if (total_change_count_ == 0) return std::nullopt;
  const std::uint64_t group_size = std::min<std::uint64_t>(
      kMinSegmentChangeCount * shard.rank_count / total_change_count_, shard.rank_count);
  if (group_size <= 1) return std::nullopt;
  const std::uint64_t rotation = mix_bits(cut_count_) % group_size;
  return (shard.rank - shard.rank % group_size + rotation) % shard.rank_count;
}

void RoundLog::finish_regrouping(const Piggyback& piggyback) {
  if (cut_->regrouped_changes.empty()) return;
  Outbox<Change> outbox = std::exchange(cut_->regrouped_changes, {});
  write_changes(receive_records<Change>(piggyback, [&] {
    return concatenate_messages(
        exchange_records(context_.shard.communicator, outbox, {.is_sparse = cut_->is_sparse}).messages);
  }));
}

void RoundLog::write_changes(std::span<const Change> changes) {
  if (changes.empty()) return;
  cut_->report.segment.first_state = changes[0].state;
  cut_->changes = put_records(context_.shard.store, changes);
}

const CutReport& RoundLog::wait_for_report() {
  if (cut_->changes.valid()) cut_->report.segment.segment = cut_->changes.get();
  return cut_->report;
}

void RoundLog::commit_cut(const Piggyback& piggyback) {
  const Buffer<CutReport> reports = receive_records<CutReport>(piggyback, [&] {
    finish_regrouping(piggyback);
    return gather_records<CutReport>(context_.shard.communicator, {&wait_for_report(), 1});
  });
  Cut cut = std::move(*cut_);
  cut_.reset();
  if (context_.shard.rank != 0) return;
  assert(reports.size() == context_.shard.rank_count);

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
  context.shard.report_step({"replaying the log"});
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
