#include "refine/sweep_split/sweep_split.h"

#include <numeric>

#include "refine/split/sections.h"
#include "refine/sweep_split/announced_blocks.h"
#include "refine/sweep_split/block_numbers.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// So few keys of all ranks have replies and announcements that suit ExchangeOptions::is_sparse.
constexpr std::uint64_t kMaxSparseKeyCount = 1U << 12;

/// kRefusalCount counts the ranks that have too much for announced_blocks.h.
enum Counter : std::size_t { kTouchedCount, kKeyCount, kRefusalCount, kPiggybackFlags, kRenumberedSize = 0 };

/// What a rank keeps of the keys that it received in one exchange.
struct ReceivedBatch {
  SliceRange slices;
  Outbox<std::uint32_t> section_sizes;  ///< By source.
  StoredBuffer<std::uint32_t> key_subblocks;
  StoredBuffer<SweepSubblock> subblocks;
  StoredBuffer<HeavySubblock> heavy_subblocks;
};

struct NumberedSubblock {
  SweepAssignment assignment;
  Rank source;  ///< Of the least member, until its key is answered.
};

/// The messages of an exchange, and a reader for each.
struct Inbox {
  Delivery<std::byte> delivery;
  std::vector<ByteReader> readers{delivery.messages.begin(), delivery.messages.end()};
};

/// Appends `trailer`, and then its size as a varint whose bytes are reversed.
void append_trailer(Bytes& message, ByteSpan trailer) {
  Bytes size;
  append_varint(size, trailer.size());
  std::ranges::reverse(size);
  message.reserve(message.size() + trailer.size() + size.size());
  message.append(trailer);
  message.append(size);
}

/// The inverse of append_trailer. An empty `message` has an empty trailer. Throws CorruptDataError.
Bytes take_trailer(Bytes& message) {
  if (message.empty()) return {};
  Bytes last_bytes(ByteSpan(message).last(std::min(message.size(), kMaxVarint32Size)));
  std::ranges::reverse(last_bytes);
  ByteReader reader(last_bytes);
  const std::size_t size = read_varint(reader);
  const std::size_t end = message.size() - last_bytes.size() + reader.get_remaining().size();
  if (size > end) throw CorruptDataError("message is shorter than its trailer");
  Bytes trailer(ByteSpan(message).subspan(end - size, size));
  message.resize(end - size);
  return trailer;
}

class SweepSplit {
 public:
  SweepSplit(const Shard& shard, const RefineOptions& options, KeyPages& keys, BlockTable& block_table,
             SpillStore& store)
      : shard_(shard), options_(options), keys_(keys), block_table_(block_table), store_(store) {}

  SweepTotals run_split(BlockId next_block, RoundLog& log) {
    const std::uint32_t slice_count = keys_.get_slice_count();
    const std::uint32_t batch_count = choose_batch_count();
    allows_announcements_ = batch_count == 1 && announcement_limit_ != 0;
    for (std::uint32_t batch = 0; batch < batch_count; ++batch) {
      receive_keys({slice_count * batch / batch_count, slice_count * (batch + 1) / batch_count},
                   batch == 0 ? &log : nullptr);
    }
    if (totals_.touched_count == 0) return totals_;
    Inbox requests = send_requests(log);
    if (allows_announcements_) {
      apply_announcements(requests, next_block);
      return totals_;
    }
    number_subblocks(std::move(requests), next_block);
    for (ReceivedBatch& batch : batches_) answer_keys(batch, &batch == &batches_.back() ? &log : nullptr);
    return totals_;
  }

 private:
  /// Collective.
  std::uint32_t choose_batch_count() const {
    if (keys_.get_slice_count() == 1) return 1;
    const std::uint64_t max_key_count =
        std::ranges::max(exchange_summaries(shard_.communicator, {keys_.get_key_count()}))[0];
    return narrow_cast(std::min<std::uint64_t>(max_key_count / (options_.batch_record_count + 1) + 1,
                                               keys_.get_slice_count()));
  }

  /// Collective. Omits the messages that have only the one byte of each of `empty_section_count` sections. If
  /// `log` is not null, its piggyback follows the messages.
  Inbox exchange_sections(std::vector<Bytes> messages, std::size_t empty_section_count,
                          ExchangeOptions options, RoundLog* log = nullptr) const {
    for (Bytes& message : messages) {
      if (message.size() == empty_section_count) message = {};
    }
    if (log == nullptr) return {shard_.communicator.exchange_bytes(std::move(messages), 0, options)};

    Piggyback piggyback = log->prepare_piggyback();
    for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
      if (!messages[rank].empty() || !piggyback.messages[rank].empty())
        append_trailer(messages[rank], piggyback.messages[rank]);
    }
    options.summary[kPiggybackFlags] = piggyback.flags;
    Delivery<std::byte> delivery = shard_.communicator.exchange_bytes(std::move(messages), 0, options);
    for (Rank rank = 0; rank < shard_.rank_count; ++rank) {
      piggyback.messages[rank] = take_trailer(delivery.messages[rank]);
      piggyback.flags |= get_low_bits(delivery.summaries[rank][kPiggybackFlags]);
    }
    piggyback.is_delivered = true;
    log->receive_piggyback(std::move(piggyback));
    return {std::move(delivery)};
  }

  /// Collective.
  void receive_keys(SliceRange slices, RoundLog* log) {
    const std::optional<Buffer<StateId>> heavy_blocks =
        allows_announcements_ ? keys_.list_heavy_blocks() : std::nullopt;
    Outbox<StateId> owned_blocks(shard_.rank_count);
    for (const StateId block : heavy_blocks.value_or(Buffer<StateId>()))
      owned_blocks[block_table_.get_layout().locate_block(BlockId(block)).rank].push_back(block);
    std::vector<Bytes> messages = encode_sections(owned_blocks);
    keys_.append_messages(slices, messages);
    Inbox inbox = exchange_sections(
        std::move(messages), 1,
        {.summary = {keys_.get_touched_count(), keys_.get_key_count(), heavy_blocks ? 0U : 1U}}, log);
    totals_.touched_count = to_id(sum_summaries(inbox.delivery.summaries, kTouchedCount));
    total_key_count_ = sum_summaries(inbox.delivery.summaries, kKeyCount);
    allows_announcements_ = sum_summaries(inbox.delivery.summaries, kRefusalCount) == 0;
    heavy_blocks_ = concatenate_messages(read_sections<StateId>(inbox));
    sort_distinct_keys(heavy_blocks_);

    SubblockFinder finder(block_table_.get_sizes());
    Outbox<std::uint32_t> section_sizes(shard_.rank_count);
    for (Rank source = 0; source < shard_.rank_count; ++source) {
      while (!inbox.readers[source].get_remaining().empty()) {
        const std::span<SweepKey> keys = codec_.read_keys(inbox.readers[source], source);
        section_sizes[source].push_back(narrow_cast(keys.size()));
        finder.add_keys(keys);
      }
      inbox.delivery.messages[source] = {};
    }
    FoundSubblocks found = std::move(finder).find_subblocks(heavy_tallies_);
    light_renumbered_size_ += found.renumbered_size;
    numbers_.add_candidates(found.subblocks);
    if (allows_announcements_) candidates_ = list_candidates(found);
    batches_.push_back({slices, std::move(section_sizes), store_.store_values(std::move(found.key_subblocks)),
                        store_.store_values(std::move(found.subblocks)),
                        store_.store_values(std::move(found.heavy_subblocks))});
  }

  /// Returns nothing if this rank has too much to announce.
  std::optional<Buffer<Candidate>> list_candidates(const FoundSubblocks& found) const {
    // Few keys of all ranks may well have one receiver.
    const std::size_t total_limit = announcement_limit_ * shard_.rank_count;
    const std::size_t limit = total_key_count_ <= total_limit ? total_limit : announcement_limit_;
    if (numbers_.get_candidate_count() > limit || heavy_blocks_.size() > limit) return std::nullopt;
    Buffer<Candidate> candidates;
    const HeavySubblock* next_heavy = found.heavy_subblocks.begin();
    for (std::uint32_t index = 0; index < found.subblocks.size(); ++index) {
      const SweepSubblock& subblock = found.subblocks[index];
      if (subblock.child_index == 0) continue;
      const bool is_heavy = next_heavy != found.heavy_subblocks.end() && next_heavy->index == index;
      candidates.push_back({subblock.first_state, subblock.weighted_size,
                            is_heavy ? heavy_tallies_.get_block(next_heavy++->position) : kNoBlock});
    }
    return candidates;
  }

  template <typename Record>
  std::vector<Bytes> encode_sections(const Outbox<Record>& outbox) const {
    std::vector<Bytes> messages(shard_.rank_count);
    for (Rank rank = 0; rank < shard_.rank_count; ++rank)
      codec_.append_records<Record>(messages[rank], rank, outbox[rank]);
    return messages;
  }

  template <typename Record>
  Outbox<Record> read_sections(Inbox& inbox) const {
    Outbox<Record> records(shard_.rank_count);
    for (Rank rank = 0; rank < shard_.rank_count; ++rank)
      codec_.read_records(inbox.readers[rank], rank, records[rank]);
    return records;
  }

  /// Collective. A rank with few candidates also announces those, and sends its assignments, in case that all
  /// ranks have few.
  Inbox send_requests(RoundLog& log) {
    std::vector<Bytes> messages =
        encode_sections(heavy_tallies_.list_tallies(block_table_.get_layout(), shard_.rank_count));
    numbers_.append_requests(messages);
    Bytes announcement;
    if (candidates_) {
      announcement = encode_announcement(*candidates_, heavy_blocks_, block_table_);
      Buffer<NumberedSubblock> subblocks = assign_candidates(batches_[0]);
      append_assignments(batches_[0], subblocks, messages);
    }
    Inbox inbox = exchange_sections(std::move(messages), 2,
                                    {.summary = {0, 0, candidates_ ? 0U : 1U},
                                     .is_sparse = total_key_count_ <= kMaxSparseKeyCount,
                                     .announcement = announcement},
                                    allows_announcements_ ? &log : nullptr);
    allows_announcements_ = sum_summaries(inbox.delivery.summaries, kRefusalCount) == 0;
    return inbox;
  }

  void apply_announcements(Inbox& inbox, BlockId next_block) {
    const SliceRange slices = batches_[0].slices;
    batches_.clear();
    const AnnouncedBlocks blocks(shard_, options_, inbox.delivery.announcements, next_block, block_table_);
    totals_.new_block_count = blocks.get_new_block_count();
    totals_.renumbered_size = blocks.get_renumbered_size();
    read_sections<HeavyTally>(inbox);
    for (ByteReader& reader : inbox.readers) read_optional_bytes(reader);  // The requests.
    keys_.read_replies(slices, inbox.readers, [&](Rank receiver, std::span<SweepAssignment> assignments) {
      blocks.complete_assignments(receiver, assignments);
    });
  }

  /// Collective.
  void number_subblocks(Inbox requests, BlockId next_block) {
    const HeavyOutcome outcome =
        decide_heavy_blocks(read_sections<HeavyTally>(requests),
                            [&](BlockId block) -> StateId& { return block_table_.get_size(block); });
    std::vector<Bytes> messages = encode_sections(outcome.decisions);
    const Bytes announcement = numbers_.answer_requests(requests.readers, outcome.retained_states, messages);
    requests = {};
    Inbox replies = exchange_sections(
        std::move(messages), 2,
        {.summary = {light_renumbered_size_ + outcome.renumbered_size}, .announcement = announcement});
    heavy_tallies_.set_decisions(block_table_.get_layout(), read_sections<HeavyDecision>(replies));
    totals_.new_block_count =
        numbers_.read_replies(replies.readers, replies.delivery.announcements, next_block);
    totals_.renumbered_size = to_id(sum_summaries(replies.delivery.summaries, kRenumberedSize));
  }

  /// `block` is unused if `child_index` is 0.
  NumberedSubblock assign_block(const SweepSubblock& subblock, StateId block, ChildIndex child_index) const {
    if (child_index == 0) return {assign_old_block(subblock.weighted_size), subblock.source};
    const SizeClass size_class = classify_new_block(subblock.weighted_size, options_.heavy_block_size);
    const Radius radius = totals_.renumbered_size < keys_.get_radius_limit() ? subblock.radius : 0;
    return {{block, child_index, radius, static_cast<std::uint8_t>(size_class), 0}, subblock.source};
  }

  /// Returns the assignments that AnnouncedBlocks completes.
  Buffer<NumberedSubblock> assign_candidates(const ReceivedBatch& batch) const {
    Buffer<SweepSubblock> storage;
    const std::span<const SweepSubblock> subblocks = batch.subblocks.view_values(storage);
    Buffer<NumberedSubblock> numbered(subblocks.size());
    StateId candidate = 0;
    std::ranges::transform(subblocks, numbered.begin(), [&](const SweepSubblock& subblock) {
      return assign_block(subblock, subblock.child_index != 0 ? candidate++ : 0, subblock.child_index);
    });
    return numbered;
  }

  /// Also lists the sizes of the new blocks that can split.
  Buffer<NumberedSubblock> assign_subblocks(ReceivedBatch& batch, Outbox<BlockMemberCount>& member_counts) {
    const Buffer<SweepSubblock> subblocks = batch.subblocks.take_values();
    const Buffer<HeavySubblock> heavy_subblocks = batch.heavy_subblocks.take_values();
    const HeavySubblock* next_heavy = heavy_subblocks.begin();
    Buffer<NumberedSubblock> numbered(subblocks.size());
    for (std::uint32_t index = 0; index < subblocks.size(); ++index) {
      const SweepSubblock& subblock = subblocks[index];
      BlockId block = kRootBlock;
      ChildIndex child_index = subblock.child_index;
      if (child_index != 0) {
        block = numbers_.take_block(subblock);
        if (next_heavy != heavy_subblocks.end() && next_heavy->index == index)
          child_index = heavy_tallies_.get_child_index(next_heavy++->position);
      }
      numbered[index] = assign_block(subblock, block, child_index);
      if (child_index != 0 && can_split(static_cast<SizeClass>(numbered[index].assignment.size_class)))
        block_table_.announce_members(block, 0, subblock.weighted_size, member_counts);
    }
    return numbered;
  }

  /// A source's keys arrive in the order of their states, so its first key of a subblock has its least
  /// member.
  void append_assignments(const ReceivedBatch& batch, std::span<NumberedSubblock> subblocks,
                          std::span<Bytes> messages) {
    Buffer<std::uint32_t> storage;
    const std::span<const std::uint32_t> key_subblocks = batch.key_subblocks.view_values(storage);
    std::size_t key = 0;
    Buffer<SweepAssignment> section;
    for (Rank source = 0; source < shard_.rank_count; ++source) {
      const Buffer<std::uint32_t>& sizes = batch.section_sizes[source];
      if (codec_.is_local(source)) {
        messages[source].reserve(messages[source].size() + 1 +
                                 std::reduce(sizes.begin(), sizes.end(), std::size_t{0}) *
                                     sizeof(SweepAssignment));
      }
      for (const std::uint32_t key_count : sizes) {
        section.resize(key_count);
        for (SweepAssignment& assignment : section) {
          prefetch_to_l2(
              &subblocks[key_subblocks[std::min(key + kPrefetchDistance, key_subblocks.size() - 1)]]);
          NumberedSubblock& subblock = subblocks[key_subblocks[key++]];
          const bool is_duplicate = subblock.source != source;
          assignment = subblock.assignment;
          assignment.is_duplicate = static_cast<std::uint8_t>(is_duplicate);
          subblock.source = select_value(is_duplicate, subblock.source, kNoRank);
        }
        codec_.append_assignments(messages[source], source, section);
      }
    }
  }

  /// Collective.
  void answer_keys(ReceivedBatch& batch, RoundLog* log) {
    Outbox<BlockMemberCount> member_counts(shard_.rank_count);
    Buffer<NumberedSubblock> subblocks = assign_subblocks(batch, member_counts);
    std::vector<Bytes> messages = encode_sections(std::exchange(member_counts, {}));
    append_assignments(batch, subblocks, messages);
    subblocks = {};
    batch.key_subblocks = {};

    Inbox inbox = exchange_sections(std::move(messages), 1, {}, log);
    for (const Buffer<BlockMemberCount>& message : read_sections<BlockMemberCount>(inbox))
      block_table_.add_blocks(message);
    keys_.read_replies(batch.slices, inbox.readers, [](Rank, std::span<SweepAssignment>) {});
  }

  const Shard& shard_;
  const RefineOptions& options_;
  KeyPages& keys_;
  BlockTable& block_table_;
  SpillStore& store_;
  SectionCodec codec_{shard_, keys_.get_hash()};
  HeavyTallies heavy_tallies_;
  BlockNumbers numbers_{shard_, codec_};
  std::vector<ReceivedBatch> batches_;
  std::size_t announcement_limit_ = choose_announcement_limit(shard_, options_);
  bool allows_announcements_ = false;  ///< No rank has refused so far. Equal on all ranks.
  Buffer<StateId> heavy_blocks_;       ///< The touched ones of this owner, if `allows_announcements_`.
  std::optional<Buffer<Candidate>> candidates_;  ///< If this rank announces them.
  std::uint64_t total_key_count_ = 0;
  StateCount light_renumbered_size_ = 0;
  SweepTotals totals_;
};

}  // namespace

SweepTotals split_sweep_keys(const Shard& shard, const RefineOptions& options, KeyPages& keys,
                             BlockTable& block_table, SpillStore& store, BlockId next_block, RoundLog& log) {
  return SweepSplit(shard, options, keys, block_table, store).run_split(next_block, log);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
