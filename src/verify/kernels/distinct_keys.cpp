#include "verify/kernels/distinct_keys.h"

#include <hwy/contrib/sort/vqsort.h>

#include "shard/lookup.h"
#include "shard/range_reader.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

using Key = DistinctKeys::Key;

constexpr std::size_t kKeysPerSegment = (4 << 20) / sizeof(Key);
/// A key's *fingerprint* is its lowest bits: enough that 1.5% to 3% of the keys of a rank share theirs.
constexpr unsigned kSpareFingerprintBits = 5;
/// For a bucket, and an index among two subblocks per state.
constexpr unsigned kIndexBits = 4 + std::numeric_limits<LocalCount>::digits + 1;
constexpr unsigned kMaxFingerprintBits = 64 - kIndexBits;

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

}  // namespace

DistinctKeys::DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments, std::size_t expected_count)
    : shard_(shard), segments_(segments) {
  for (Bucket& bucket : buckets_) bucket.keys.reserve(expected_count / kBucketCount * 65 / 64);
  std::vector<SegmentRange> ranges;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (shard.placement.get_shares().find_item_owner(index, segments.size()) == shard.rank)
      ranges.push_back({segments[index], 0, segments[index].size});
  }
  RangeReader reader(shard.store, ranges, /*batch_bytes=*/kKeysPerSegment * sizeof(Key));
  for (std::size_t count = 0; count < ranges.size(); ++count) {
    const SharedBytes saved = reader.read_next();
    for (const Key key : Bytes(saved.bytes).reinterpret_as<Key>()) add_key(key);
  }
  for (Bucket& bucket : buckets_) bucket.saved_count = bucket.keys.size();
  saved_count_ = key_count_;
}

void DistinctKeys::save_keys() {
  std::vector<std::future<SegmentRef>> writes;
  Buffer<Key> unsaved;
  for (Bucket& bucket : buckets_) {
    while (bucket.saved_count < bucket.keys.size()) {
      unsaved.push_back(bucket.keys[bucket.saved_count++]);
      if (++saved_count_ < key_count_ && unsaved.size() < kKeysPerSegment) continue;
      writes.push_back(shard_.store.put_segment(std::exchange(unsaved, {}).reinterpret_as<std::byte>(),
                                                Retention::kScratch));
    }
  }
  Buffer<SegmentRef> segments;
  for (std::future<SegmentRef>& write : writes) segments.push_back(write.get());
  std::ranges::copy(gather_records<SegmentRef>(shard_.communicator, segments), std::back_inserter(segments_));
}

// Each key has a rank. The ranks first compare fingerprints, and then the whole keys that share theirs.
bool DistinctKeys::search_slice(std::size_t slice, std::size_t slice_count, unsigned fingerprint_bits) const {
  const Rank rank_count = shard_.rank_count;
  Outbox<std::uint64_t> entries(rank_count);  // A fingerprint above the index of its key.
  const std::size_t first_bucket = kBucketCount * slice / slice_count;
  const std::size_t end_bucket = kBucketCount * (slice + 1) / slice_count;
  for (Buffer<std::uint64_t>& rank_entries : entries)
    rank_entries.reserve(key_count_ * (end_bucket - first_bucket) / kBucketCount / rank_count * 9 / 8);
  for (std::size_t bucket = first_bucket; bucket < end_bucket; ++bucket) {
    std::uint64_t index = bucket;
    for (const Key key : buckets_[bucket].keys) {
      const std::uint64_t fingerprint = key.lo & ((1U << fingerprint_bits) - 1);
      entries[choose_rank(shard_, key)].push_back(fingerprint << kIndexBits | index);
      index += kBucketCount;
    }
  }
  const auto get_entry_key = [&](std::uint64_t entry) {
    const std::uint64_t index = entry & ((std::uint64_t{1} << kIndexBits) - 1);
    return buckets_[index % kBucketCount].keys[index / kBucketCount];
  };
  const auto have_equal_keys = [&](std::uint64_t left, std::uint64_t right) {
    return (left ^ right) >> kIndexBits == 0 && are_equal(get_entry_key(left), get_entry_key(right));
  };

  const hwy::Sorter sort;
  bool has_equal = false;
  Outbox<std::uint32_t> messages;
  for (Buffer<std::uint64_t>& rank_entries : entries) {
    if (!shard_.profile.shares_memory) {
      // Sorted fingerprints compress, and a frequent key is found before it floods its rank.
      sort(rank_entries.data(), rank_entries.size(), hwy::SortAscending());
      has_equal |= std::ranges::adjacent_find(rank_entries, have_equal_keys) != rank_entries.end();
      if (has_equal) rank_entries.clear();
    }
    std::ranges::transform(rank_entries, messages.emplace_back(rank_entries.size()).begin(),
                           [](std::uint64_t entry) { return entry >> kIndexBits; });
  }
  Outbox<std::uint64_t> indexes =
      find_repetitions(exchange_records(shard_.communicator, messages).messages, fingerprint_bits);
  indexes = exchange_records(shard_.communicator, indexes).messages;

  Outbox<Key> outbox(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) {
    for (const std::uint64_t index : indexes[rank])
      outbox[rank].push_back(get_entry_key(entries[rank][index]));
  }
  Buffer<Key> received = concatenate_messages(exchange_records(shard_.communicator, outbox).messages);
  sort(received.data(), received.size(), hwy::SortAscending());
  return has_equal || std::ranges::adjacent_find(received, are_equal) != received.end();
}

bool DistinctKeys::has_duplicate(std::uint64_t total_count, std::size_t slice_count) const {
  const unsigned fingerprint_bits =
      std::min<unsigned>(get_bit_width(total_count / slice_count / shard_.rank_count) + kSpareFingerprintBits,
                         kMaxFingerprintBits);
  bool has_equal = false;
  for (std::size_t slice = 0; slice < slice_count; ++slice)
    has_equal |= search_slice(slice, slice_count, fingerprint_bits);
  return has_equal;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
