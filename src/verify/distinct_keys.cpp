#include "verify/distinct_keys.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

#include "verify/failure_propagation.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

using Key = DistinctKeys::Key;

constexpr std::size_t kKeysPerSegment = (8 << 20) / sizeof(Key);

/// Sorts `values` and removes repetitions. Returns whether there were any.
template <typename Value>
bool remove_duplicates(const hwy::Sorter& sort, Buffer<Value>& values) {
  sort(values.data(), values.size(), hwy::SortAscending());
  const std::size_t old_size = values.size();
  values.resize(std::unique(values.begin(), values.end(), std::not_fn(std::less{})) - values.begin());
  return values.size() != old_size;
}

Rank choose_rank(Rank rank_count, Key key) { return Uint128{key.hi} * rank_count >> 64; }

/// Collective. Returns whether two keys are equal.
bool has_equal_keys(const Shard& shard, std::span<const Key> keys) {
  const hwy::Sorter sort;
  Outbox<Key> outbox(shard.rank_count);
  for (const Key& key : keys) outbox[choose_rank(shard.rank_count, key)].push_back(key);
  bool has_equal = false;
  // Without repetitions, a frequent key cannot flood its destination.
  for (Buffer<Key>& message : outbox) has_equal |= remove_duplicates(sort, message);
  Buffer<Key> received = concatenate_messages(exchange_records(shard.communicator, outbox).messages);
  return is_true_on_any_rank(shard.communicator, has_equal || remove_duplicates(sort, received));
}

/// A *bucket* has the values with the same leading bits. Its filter should fit the second-level cache.
unsigned choose_bucket_bits(const Shard& shard) {
  constexpr std::size_t kStatesPerBucket = 2048;
  return std::clamp<unsigned>(std::bit_width(shard.shape.state_count / shard.rank_count / kStatesPerBucket),
                              1, 9);
}

/// Returns the lower halves of `keys` for the ranks that the upper halves select, in ascending order of
/// bucket.
Outbox<std::uint64_t> group_lower_halves(const Shard& shard, std::span<const Key> keys,
                                         unsigned bucket_bits) {
  const auto get_group = [bucket_bits, rank_count = shard.rank_count](Key key) {
    return std::size_t{choose_rank(rank_count, key)} << bucket_bits | key.lo >> 1 >> (63 - bucket_bits);
  };
  Buffer<std::size_t> sizes(std::size_t{shard.rank_count} << bucket_bits, 0);
  for (const Key& key : keys) ++sizes[get_group(key)];
  Outbox<std::uint64_t> outbox;
  Buffer<std::uint64_t*> cursors;
  while (outbox.size() < shard.rank_count) {
    const auto bucket_sizes = std::span(sizes).subspan(cursors.size(), std::size_t{1} << bucket_bits);
    std::uint64_t* cursor = outbox.emplace_back(std::reduce(bucket_sizes.begin(), bucket_sizes.end())).data();
    for (const std::size_t size : bucket_sizes) cursors.push_back(std::exchange(cursor, cursor + size));
  }
  for (const Key& key : keys) {
    std::uint64_t* cursor = cursors[get_group(key)]++;
    *cursor = key.lo;
    __builtin_prefetch(cursor + 8, /*rw=*/1);
  }
  return outbox;
}

/// Finds equal values among uniformly distributed ones. Sorts only the few that share their lowest bits.
class RepetitionFilter {
 public:
  bool has_equal_values(std::span<const std::span<const std::uint64_t>> parts) {
    constexpr std::size_t kMinBitsPerValue = 16;
    std::size_t count = 0;
    for (const auto& part : parts) count += part.size();
    words_.assign(std::bit_ceil(kMinBitsPerValue * count / 64), {});
    const std::size_t mask = words_.size() - 1;
    for (const auto& part : parts) {
      for (const std::uint64_t value : part) {
        Word& word = words_[value / 64 & mask];
        const std::uint64_t bit = std::uint64_t{1} << (value % 64);
        word.seen_twice |= word.seen_once & bit;
        word.seen_once |= bit;
      }
    }
    candidates_.resize(count);
    std::uint64_t* end = candidates_.data();
    for (const auto& part : parts) {
      for (const std::uint64_t value : part) {
        *end = value;
        end += words_[value / 64 & mask].seen_twice >> (value % 64) & 1;
      }
    }
    candidates_.resize(end - candidates_.data());
    return remove_duplicates(sort_, candidates_);
  }

 private:
  struct Word {
    std::uint64_t seen_once;
    std::uint64_t seen_twice;
  };

  hwy::Sorter sort_;
  Buffer<Word> words_;
  Buffer<std::uint64_t> candidates_;
};

/// Collective. Returns whether two keys with the same rank have equal lower halves.
bool has_equal_lower_halves(const Shard& shard, std::span<const Key> keys) {
  const unsigned bucket_bits = choose_bucket_bits(shard);
  const bool is_sorted = shard.store.is_remote();
  Outbox<std::uint64_t> outbox = group_lower_halves(shard, keys, is_sorted ? 0 : bucket_bits);
  bool has_equal = false;
  if (is_sorted) {
    // The leading bits of sorted values compress, and a frequent value cannot flood its destination.
    const hwy::Sorter sort;
    for (Buffer<std::uint64_t>& message : outbox) has_equal |= remove_duplicates(sort, message);
  }
  const Outbox<std::uint64_t> messages = exchange_records(shard.communicator, outbox).messages;
  std::vector<std::span<const std::uint64_t>> parts;
  for (const Buffer<std::uint64_t>& message : messages) parts.push_back(std::span(message).first(0));
  RepetitionFilter filter;
  for (std::uint64_t bucket = 0; bucket >> bucket_bits == 0 && !has_equal; ++bucket) {
    for (Rank rank = 0; rank < shard.rank_count; ++rank) {
      const std::uint64_t* first = std::to_address(parts[rank].end());
      parts[rank] = {first, std::find_if(first, messages[rank].end(), [&](std::uint64_t value) {
                       return value >> (64 - bucket_bits) > bucket;
                     })};
    }
    has_equal = filter.has_equal_values(parts);
  }
  return is_true_on_any_rank(shard.communicator, has_equal);
}

}  // namespace

DistinctKeys::DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments)
    : shard_(shard), segments_(segments) {
  Outbox<SegmentRange> outbox(shard.rank_count);
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const SegmentRef& segment = segments[index];
    outbox[index % shard.rank_count].push_back({segment, 0, segment.size});
  }
  for (const SharedBytes& saved :
       shard.store.read_ranges(exchange_records(shard.communicator, outbox).messages[0])) {
    keys_.append(Bytes(saved.bytes).reinterpret_as<Key>());
  }
  saved_count_ = keys_.size();
}

void DistinctKeys::save_keys() {
  std::vector<std::future<SegmentRef>> writes;
  while (saved_count_ < keys_.size()) {
    const auto keys = std::span(keys_).subspan(saved_count_, std::min(kKeysPerSegment, get_unsaved_count()));
    writes.push_back(shard_.store.put_segment(Bytes(std::as_bytes(keys)), Retention::kScratch));
    saved_count_ += keys.size();
  }
  Buffer<SegmentRef> segments;
  for (std::future<SegmentRef>& write : writes) segments.push_back(write.get());
  std::ranges::copy(gather_records<SegmentRef>(shard_.communicator, segments), std::back_inserter(segments_));
}

bool DistinctKeys::has_duplicate() const {
  // The lower halves almost always suffice to prove that the keys are distinct.
  return has_equal_lower_halves(shard_, keys_) && has_equal_keys(shard_, keys_);
}

}  // namespace dfamin::verify
