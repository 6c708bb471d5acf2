#include "verify/kernels/distinct_keys.h"

#include <hwy/contrib/sort/vqsort.h>

#include "shard/distributed_array.h"
#include "shard/range_reader.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

using Key = DistinctKeys::Key;

constexpr std::size_t kKeysPerSegment = (4 << 20) / sizeof(Key);
/// A key's *fingerprint* is its lowest bits: enough that 1.5% to 3% of the keys of a rank share theirs.
constexpr unsigned kSpareFingerprintBits = 5;
constexpr unsigned kMaxFingerprintBits = 31;
constexpr unsigned kIndexBits = 64 - kMaxFingerprintBits;

Rank choose_rank(const Shard& shard, Key key) {
  return shard.placement.get_shares().find_owner(key.hi >> 32, 32);
}

bool are_equal(Key left, Key right) { return left.lo == right.lo && left.hi == right.hi; }

/// Returns the indexes, in each of `messages`, of the fingerprints that occur more than once in all of them.
Outbox<std::uint64_t> find_repetitions(const Outbox<std::uint32_t>& messages, unsigned fingerprint_bits) {
  struct Word {
    std::uint32_t seen_once;
    std::uint32_t seen_twice;
  };
  Buffer<Word> words((std::size_t{1} << fingerprint_bits) / 32, {});
  const auto visit_fingerprints = [&](std::span<const std::uint32_t> message, auto visit) {
    for (std::size_t index = 0; index < message.size(); ++index) {
      prefetch_to_l2(&words[message[std::min(index + 3 * kPrefetchDistance, message.size() - 1)] / 32]);
      visit(index, words[message[index] / 32], 1U << message[index] % 32);
    }
  };
  for (const Buffer<std::uint32_t>& message : messages) {
    visit_fingerprints(message, [](std::size_t /*index*/, Word& word, std::uint32_t bit) {
      word = {word.seen_once | bit, word.seen_twice | (word.seen_once & bit)};
    });
  }
  Outbox<std::uint64_t> indexes(messages.size());
  for (Rank rank = 0; rank < messages.size(); ++rank) {
    visit_fingerprints(messages[rank], [&](std::size_t index, Word word, std::uint32_t bit) {
      if ((word.seen_twice & bit) != 0) indexes[rank].push_back(index);
    });
  }
  return indexes;
}

/// Collective. Returns whether this rank has found a duplicate among the `keys` of all ranks. Each key has a
/// rank. The ranks first compare fingerprints, and then the whole keys that share theirs. Adds the keys of
/// all ranks to `compared_sum`.
bool search_keys(const Shard& shard, std::span<const Key> keys, unsigned fingerprint_bits,
                 std::uint64_t& compared_sum) {
  if (keys.size() >> kIndexBits != 0) throw_narrowing_error(keys.size(), std::uint64_t{1} << kIndexBits);
  Outbox<std::uint64_t> entries(shard.rank_count);  // A fingerprint above the index of its key.
  for (Buffer<std::uint64_t>& rank_entries : entries)
    rank_entries.reserve(keys.size() / shard.rank_count * 9 / 8);
  std::uint64_t own_sum = 0;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    own_sum += DistinctKeys::fold_key(keys[index]);
    const std::uint64_t fingerprint = keys[index].lo & ((1U << fingerprint_bits) - 1);
    entries[choose_rank(shard, keys[index])].push_back(fingerprint << kIndexBits | index);
  }
  const auto get_entry_key = [&](std::uint64_t entry) {
    return keys[entry & ((std::uint64_t{1} << kIndexBits) - 1)];
  };
  const auto have_equal_keys = [&](std::uint64_t left, std::uint64_t right) {
    return (left ^ right) >> kIndexBits == 0 && are_equal(get_entry_key(left), get_entry_key(right));
  };

  const hwy::Sorter sort;
  bool has_equal = false;
  Outbox<std::uint32_t> messages;
  for (Buffer<std::uint64_t>& rank_entries : entries) {
    if (!shares_arrays(shard)) {
      // Sorted fingerprints compress, and a frequent key is found before it floods its rank.
      sort(rank_entries.data(), rank_entries.size(), hwy::SortAscending());
      has_equal |= std::ranges::adjacent_find(rank_entries, have_equal_keys) != rank_entries.end();
      if (has_equal) rank_entries.clear();
    }
    std::ranges::transform(rank_entries, messages.emplace_back(rank_entries.size()).begin(),
                           [](std::uint64_t entry) { return entry >> kIndexBits; });
  }
  Outbox<std::uint64_t> indexes =
      find_repetitions(exchange_records(shard.communicator, messages).messages, fingerprint_bits);
  indexes = exchange_records(shard.communicator, indexes).messages;

  Outbox<Key> outbox(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    for (const std::uint64_t index : indexes[rank])
      outbox[rank].push_back(get_entry_key(entries[rank][index]));
  }
  Delivery<Key> delivery = exchange_records(shard.communicator, outbox, {.summary = {own_sum}});
  compared_sum += sum_summaries(delivery.summaries, 0);
  Buffer<Key> received = concatenate_messages(std::move(delivery.messages));
  sort(received.data(), received.size(), hwy::SortAscending());
  return has_equal || std::ranges::adjacent_find(received, are_equal) != received.end();
}

}  // namespace

DistinctKeys::DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments,
                           std::size_t max_memory_bytes)
    : shard_(shard),
      segments_(segments),
      earlier_segment_count_(segments.size()),
      spare_bytes_(max_memory_bytes),
      // The last keys of all buckets take at most a byte for each state.
      block_key_count_(
          std::clamp<std::size_t>(std::bit_floor(shard.local_state_count / kBucketCount / sizeof(Key)),
                                  ScratchRecord::kPageBytes / sizeof(Key), kKeysPerSegment / 4)),
      scratch_writer_(shard.memory.scratch_space, "signatures") {}

void DistinctKeys::Block::append_keys(Buffer<Key>& destination) const {
  destination.append(keys);
  if (spilled) destination.append(spilled->read_bytes().reinterpret_as<Key>());
}

void DistinctKeys::end_block(Bucket& bucket) {
  if (bucket.last_keys.empty()) return;
  bucket.key_count += bucket.last_keys.size();
  const ByteSpan bytes = std::as_bytes(std::span(bucket.last_keys));
  Block& block = bucket.blocks.emplace_back();
  if (bytes.size() > spare_bytes_) block.spilled = scratch_writer_.append_record(bytes);
  if (block.spilled) return bucket.last_keys.clear();
  spare_bytes_ -= std::min(spare_bytes_, bytes.size());
  block.keys = std::move(bucket.last_keys);
  block.keys.shrink_to_fit();
  bucket.last_keys.reserve(block.keys.size());
}

void DistinctKeys::restore_keys() {
  std::vector<SegmentRange> ranges;
  for (std::size_t index = 0; index < earlier_segment_count_; ++index) {
    if (shard_.placement.get_shares().find_item_owner(index, earlier_segment_count_) == shard_.rank)
      ranges.push_back({segments_[index], 0, segments_[index].size});
  }
  RangeReader reader(shard_.store, ranges, /*batch_bytes=*/kKeysPerSegment * sizeof(Key));
  for (std::size_t count = 0; count < ranges.size(); ++count) {
    for (const Key key : Bytes(reader.read_next().bytes).reinterpret_as<Key>()) add_key(key);
  }
}

void DistinctKeys::save_keys() {
  // The copies of more writes would need more memory than a batch.
  constexpr std::size_t kMaxPendingCount = 4;
  std::deque<std::future<SegmentRef>> writes;
  Buffer<SegmentRef> segments;
  Buffer<Key> unsaved;
  const auto write_segment = [&](std::size_t max_pending_count) {
    if (!unsaved.empty()) {
      writes.push_back(shard_.store.put_segment(std::exchange(unsaved, {}).reinterpret_as<std::byte>(),
                                                Retention::kScratch));
    }
    for (; writes.size() > max_pending_count; writes.pop_front()) segments.push_back(writes.front().get());
  };
  for (Bucket& bucket : buckets_) {
    end_block(bucket);
    while (bucket.saved_block_count < bucket.blocks.size()) {
      bucket.blocks[bucket.saved_block_count++].append_keys(unsaved);
      if (unsaved.size() >= kKeysPerSegment) write_segment(kMaxPendingCount);
    }
  }
  write_segment(/*max_pending_count=*/0);
  std::ranges::copy(gather_records<SegmentRef>(shard_.communicator, segments), std::back_inserter(segments_));
}

bool DistinctKeys::has_duplicate(std::uint64_t total_count, std::size_t slice_count) {
  restore_keys();
  slice_count = std::min(std::bit_ceil(slice_count), kBucketCount);
  const unsigned fingerprint_bits =
      std::min<unsigned>(get_bit_width(total_count / slice_count / shard_.rank_count) + kSpareFingerprintBits,
                         kMaxFingerprintBits);
  bool has_equal = false;
  Buffer<Key> keys;
  for (std::span<Bucket> remaining = buckets_; !remaining.empty();) {
    const std::span<Bucket> slice = remaining.first(kBucketCount / slice_count);
    remaining = remaining.subspan(slice.size());
    std::size_t key_count = 0;
    for (const Bucket& bucket : slice) key_count += bucket.key_count + bucket.last_keys.size();
    keys.clear();
    keys.reserve(key_count);
    for (Bucket& bucket : slice) {
      for (Block& block : bucket.blocks) std::exchange(block, {}).append_keys(keys);
      keys.append(std::exchange(bucket, {}).last_keys);
    }
    has_equal |= search_keys(shard_, keys, fingerprint_bits, compared_sum_);
  }
  return has_equal;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
