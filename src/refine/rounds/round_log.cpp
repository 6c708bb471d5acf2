#include "refine/rounds/round_log.h"

#include "base/sort.h"
#include "base/trailing_bytes.h"
#include "refine/split/sections.h"
#include "shard/range_reader.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A segment costs a message to each machine of a stripe, so ranks with fewer changes share one.
constexpr std::uint64_t kMinSegmentUpdateCount = 1U << 17;
constexpr std::size_t kSectionUpdateCount = 1U << 14;
/// A rank stores this many bytes without waiting for a cut.
constexpr std::size_t kFullSegmentBytes = 8 << 20;
/// The checkpoint is rewritten at each commit, so a list of more segments moves to an index segment.
constexpr std::size_t kMaxListedSegmentCount = 64;

/// The first byte of a section.
enum class SectionKind : std::uint8_t { kUpdates, kRecords };

enum PiggybackFlag : std::uint32_t { kCutRequested = 1, kWriteInProgress = 2 };

bool is_pending(const std::future<SegmentRef>& write) {
  return write.valid() && write.wait_for(std::chrono::seconds(0)) == std::future_status::timeout;
}

std::vector<SegmentRange> list_ranges(std::span<const SegmentRef> segments) {
  std::vector<SegmentRange> ranges;
  for (const SegmentRef& segment : segments) ranges.push_back({segment, 0, segment.size});
  return ranges;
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
  for (const SharedBytes& index : shard.store.read_ranges(list_ranges(context.checkpoint.log_indexes))) {
    assign_to_owners(decode_records(index.bytes).reinterpret_as<LogSegment>());
  }
  return std::move(exchange_records(shard.communicator, outbox).messages[0]);
}

/// Reads log segments by sections, because a whole segment can exceed a batch many times.
class SectionReader {
 public:
  SectionReader(SegmentStore& store, std::span<const SegmentRef> segments, std::size_t read_bytes)
      : segments_(store, list_ranges(segments), 2 * read_bytes), unread_count_(segments.size()) {}

  bool has_more() const { return unread_count_ != 0 || !sections_.get_remaining().empty(); }

  /// Sets `updates` to those of the next section, or passes its records to `recorder`.
  void read_next(Buffer<BlockMemberUpdate>& updates, CertificateRecorder& recorder) {
    if (sections_.get_remaining().empty()) {
      segment_ = {};
      segment_ = segments_.read_next();
      sections_ = ByteReader(segment_.bytes);
      --unread_count_;
    }
    if (sections_.read_value<SectionKind>() == SectionKind::kUpdates) return read_section(sections_, updates);
    updates.clear();
    recorder.restore_records(read_sized_bytes(sections_));
  }

 private:
  RangeReader segments_;
  std::size_t unread_count_;
  SharedBytes segment_;
  ByteReader sections_{ByteSpan()};
};

/// A state's block only increases, and within one block its size class only decreases.
void replay_update(StateBlock& member, const BlockMemberUpdate& update) {
  if (update.block > member.block) {
    member.parent_block = std::exchange(member.block, update.block);
    member.size_class = update.size_class;
  } else if (update.block == member.block) {
    member.size_class = std::min(member.size_class, update.size_class);
  } else {
    member.parent_block = std::max(member.parent_block, update.block);
  }
}

}  // namespace

void RoundLog::append_updates(std::span<const BlockMemberUpdate> updates) {
  for (const BlockMemberUpdate& update : updates) digest_ += mix_bits(fold_pair(update.state, update.block));
  if (!context_.shard.profile.is_resumable) return;
  updates_.append(updates);
  if (updates_.size() >= kSectionUpdateCount) encode_updates();
  write_full_segment();
}

void RoundLog::append_records(ByteSpan records) {
  if (!context_.shard.profile.is_resumable) return;
  sections_.push_back(static_cast<std::byte>(SectionKind::kRecords));
  append_sized_bytes(sections_, records);
  write_full_segment();
}

void RoundLog::write_full_segment() {
  if (sections_.size() >= kFullSegmentBytes) writes_.push_back(start_write(std::move(sections_)));
}

// The messages are the sections of a cut while it regroups, and then its reports.
Piggyback RoundLog::prepare_piggyback() {
  const Shard& shard = context_.shard;
  if (cut_ && !cut_->regrouped_sections.empty()) return {kWriteInProgress, cut_->regrouped_sections};
  Piggyback piggyback{.messages = std::vector<Bytes>(shard.rank_count)};
  if (cut_ && (is_pending(cut_->index) || std::ranges::any_of(cut_->writes, is_pending))) {
    piggyback.flags = kWriteInProgress;
    return piggyback;
  }
  if (cut_) piggyback.messages[0] = wait_for_report();
  if (shard.profile.is_resumable && shard.rank == 0 && context_.sink.poll_checkpoint_timer())
    piggyback.flags = kCutRequested;
  return piggyback;
}

void RoundLog::receive_piggyback(Piggyback piggyback) {
  is_cut_requested_ = is_cut_requested_ || (piggyback.flags & kCutRequested) != 0;
  if (!cut_) return;
  if ((piggyback.flags & kWriteInProgress) == 0) {
    commit_cut(piggyback.is_delivered ? std::move(piggyback.messages) : gather_reports());
  } else if (!cut_->regrouped_sections.empty()) {
    write_regrouped_sections(piggyback.is_delivered ? std::move(piggyback.messages) : regroup_sections());
  }
}

void RoundLog::finish_rounds(std::uint64_t update_count, bool allows_cut) {
  has_rounds_ = true;
  update_count_ += update_count;
  if ((is_cut_requested_ || is_early_cut_due()) && !cut_ && allows_cut) start_cut();
}

/// The fault that follows a recovery may come before the timer is due twice. Equal on all ranks.
bool RoundLog::is_early_cut_due() const {
  constexpr std::uint32_t kEarlyRoundCount = 256;
  constexpr std::uint32_t kRoundsPerEarlyCut = 32;
  const std::uint32_t round = context_.checkpoint.progress.round;
  return first_round_ != 0 && round - first_round_ <= kEarlyRoundCount &&
         round - last_cut_round_ >= kRoundsPerEarlyCut;
}

void RoundLog::flush_rounds() {
  const auto finish_cut = [&] {
    if (!cut_->regrouped_sections.empty()) write_regrouped_sections(regroup_sections());
    commit_cut(gather_reports());
  };
  if (cut_) finish_cut();
  if (!has_rounds_) return;
  start_cut();
  finish_cut();
}

void RoundLog::encode_updates() {
  if (updates_.empty()) return;
  sections_.push_back(static_cast<std::byte>(SectionKind::kUpdates));
  append_section(sections_, updates_);
  updates_.clear();
}

std::future<SegmentRef> RoundLog::start_write(Bytes content) const {
  return context_.shard.store.put_segment(std::move(content), Retention::kScratch);
}

void RoundLog::start_cut() {
  const Shard& shard = context_.shard;
  encode_updates();
  Cut& cut = cut_.emplace(Cut{.digest = std::exchange(digest_, 0),
                              .is_sparse = update_count_ < kMinSegmentUpdateCount / 32,
                              .writes = std::exchange(writes_, {})});
  // If there are few changes, one rank of each group writes those of the group, a different one each time.
  if (const Rank group_size = choose_group_size(); group_size > 1) {
    const Rank rotation = mix_bits(cut_count_) % group_size;
    cut.regrouped_sections.resize(shard.rank_count);
    if (sections_.size() <= kFullSegmentBytes / group_size)
      cut.regrouped_sections[(shard.rank - shard.rank % group_size + rotation) % shard.rank_count].swap(
          sections_);
  }
  if (!sections_.empty()) cut.writes.push_back(start_write(std::move(sections_)));
  if (shard.rank == 0) {
    cut.checkpoint = context_.checkpoint;
    if (cut.checkpoint.log.size() > kMaxListedSegmentCount)
      cut.index = start_write(encode_records(cut.checkpoint.log));
  }
  ++cut_count_;
  last_cut_round_ = context_.checkpoint.progress.round;
  update_count_ = 0;
  has_rounds_ = false;
  is_cut_requested_ = false;
}

Rank RoundLog::choose_group_size() const {
  const std::uint64_t rank_count = context_.shard.rank_count;
  if (update_count_ == 0 || !context_.shard.profile.is_resumable) return 1;
  return narrow_cast(std::min(kMinSegmentUpdateCount * rank_count / update_count_, rank_count));
}

std::vector<Bytes> RoundLog::regroup_sections() {
  return context_.shard.communicator
      .exchange_bytes(cut_->regrouped_sections, 0, {.is_sparse = cut_->is_sparse})
      .messages;
}

void RoundLog::write_regrouped_sections(std::vector<Bytes> messages) {
  cut_->regrouped_sections.clear();
  Bytes sections = concatenate_messages(std::move(messages));
  if (!sections.empty()) cut_->writes.push_back(start_write(std::move(sections)));
}

/// Returns the digest and the segments of this rank.
Bytes RoundLog::wait_for_report() {
  const std::vector<Chunk>& chunks = context_.shard.chunks;
  for (std::future<SegmentRef>& write : std::exchange(cut_->writes, {}))
    cut_->segments.push_back(
        {write.get(), chunks.empty() ? 0 : chunks[mix_bits(++segment_count_) % chunks.size()].first_state});
  ByteWriter writer;
  writer.write_value(cut_->digest);
  writer.write_array(cut_->segments);
  return writer.take_bytes();
}

std::vector<Bytes> RoundLog::gather_reports() {
  return context_.shard.communicator.gather_bytes(wait_for_report());
}

void RoundLog::commit_cut(std::span<const Bytes> reports) {
  Cut cut = std::move(*cut_);
  cut_.reset();
  if (context_.shard.rank != 0) return;

  Checkpoint& current = context_.checkpoint;
  if (cut.index.valid()) {
    current.log_indexes.push_back(cut.index.get());
    current.log.clear();
  }
  for (const Bytes& report : reports) {
    ByteReader reader(report);
    current.progress.numbering_digest += reader.read_value<std::uint64_t>();
    std::ranges::copy(reader.read_array<Buffer<LogSegment>>(), std::back_inserter(current.log));
    reject_trailing_bytes(reader, "report of log segments");
  }
  cut.checkpoint.log = current.log;
  cut.checkpoint.log_indexes = current.log_indexes;
  cut.checkpoint.progress.numbering_digest = current.progress.numbering_digest;
  context_.sink.commit_checkpoint(cut.checkpoint);
}

void replay_log(const RefineContext& context, Partition& partition, CertificateRecorder& recorder) {
  constexpr std::uint64_t kEncodedUpdateBytes = 4;
  context.shard.report_step({"replaying the log"});
  const Shard& shard = context.shard;
  SectionReader reader(shard.store, assign_segments(context),
                       kEncodedUpdateBytes * context.options.batch_record_count);
  for (bool has_more = true; has_more;) {
    Outbox<BlockMemberUpdate> outbox(shard.rank_count);
    Buffer<BlockMemberUpdate> updates;
    for (std::size_t count = 0; reader.has_more() && count < context.options.batch_record_count;
         count += updates.size()) {
      reader.read_next(updates, recorder);
      for (const BlockMemberUpdate& update : updates)
        outbox[shard.placement.locate_state(update.state).rank].push_back(update);
    }
    const Delivery<BlockMemberUpdate> delivery =
        exchange_records(shard.communicator, outbox, {.summary = {reader.has_more() ? 1U : 0U}});
    for (const Buffer<BlockMemberUpdate>& message : delivery.messages) {
      for (const BlockMemberUpdate& update : message)
        replay_update(partition[shard.placement.locate_state(update.state).index], update);
    }
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
