#include "refine/split/key_routes.h"

#include <numeric>

#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The hardware prefetcher cannot follow one stream for each message.
constexpr std::size_t kStreamPrefetchDistance = 8;

/// Divides the range that RankShares gives each rank into equal slices.
class RangeSlicer {
 public:
  RangeSlicer(const RankShares& shares, unsigned bit_count, std::uint64_t slice_count) {
    for (Rank rank = 0; slice_count > 1 && rank < shares.get_rank_count(); ++rank) {
      const std::uint64_t first_value = shares.get_first_value(rank, bit_count);
      const std::uint64_t size = shares.get_first_value(rank + 1, bit_count) - first_value;
      ranges_.push_back({first_value, (slice_count << 32) / std::max<std::uint64_t>(size, 1)});
    }
  }

  /// Requires that `value` is in the range of `rank`.
  std::uint32_t find_slice(Rank rank, std::uint32_t value) const {
    return ranges_.empty() ? 0 : (value - ranges_[rank].first_value) * ranges_[rank].slices_per_value >> 32;
  }

 private:
  struct Range {
    std::uint64_t first_value;
    std::uint64_t slices_per_value;  ///< Times 2^32.
  };

  Buffer<Range> ranges_;
};

/// Many blocks may have the same fingerprints, so the receiver of the lowest ones varies.
Rank get_first_receiver(BlockSortKey sort_key, Rank rank_count) {
  return std::uint64_t{hash_to_slot(sort_key, 32)} * rank_count >> 32;
}

/// Finds the message of a key: slice * rank count + receiver.
class KeyRouter {
 public:
  KeyRouter(const Shard& shard, const BlockLayout& layout, KeyRouting routing)
      : layout_(layout),
        shares_(shard.placement.get_shares()),
        rank_count_(shard.rank_count),
        bucket_slicer_(shares_, layout.get_bucket_bits(), routing.slice_count),
        fingerprint_slicer_(shares_, 32, routing.slice_count),
        first_values_(routing.is_spread ? rank_count_ : 0) {
    for (Rank rank = 0; rank < first_values_.size(); ++rank)
      first_values_[rank] = narrow_cast(shares_.get_first_value(rank, 32));
  }

  std::uint32_t find_message(const Key& key) const {
    if (!first_values_.empty() && key.is_heavy()) {
      // The rotation gives each receiver a range in proportion to its own share.
      const std::uint32_t value =
          key.fingerprint[0] + first_values_[get_first_receiver(key.sort_key, rank_count_)];
      const Rank receiver = shares_.find_owner(value, 32);
      return fingerprint_slicer_.find_slice(receiver, value) * rank_count_ + receiver;
    }
    const Rank owner = layout_.get_sort_key_owner(key.sort_key);
    return bucket_slicer_.find_slice(owner, layout_.get_sort_key_bucket(key.sort_key)) * rank_count_ + owner;
  }

 private:
  const BlockLayout& layout_;
  const RankShares& shares_;
  Rank rank_count_;
  RangeSlicer bucket_slicer_;
  RangeSlicer fingerprint_slicer_;
  Buffer<std::uint32_t> first_values_;  ///< By rank. Empty unless heavy keys are spread.
};

/// A counting sort of `keys` by message. Replaces the message of each key in `positions` by its index in the
/// result. `offsets` has the index of the first key of each message.
Buffer<Key> sort_by_message(std::span<const Key> keys, std::span<std::uint32_t> positions,
                            Buffer<std::uint32_t> offsets) {
  Buffer<Key> sorted(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    Key* destination = &sorted[positions[index] = offsets[positions[index]]++];
    __builtin_prefetch(destination + kStreamPrefetchDistance, 1);
    *destination = keys[index];
  }
  return sorted;
}

/// Like sort_by_message, but the blocks of a message roughly ascend. That shortens both the keys and their
/// replies on the network.
Buffer<Key> sort_by_message_and_block(std::span<const Key> keys, std::span<std::uint32_t> positions,
                                      std::size_t message_count, StateCount state_count) {
  const unsigned index_bits = get_bit_width(keys.size());
  const unsigned sort_key_bits = 64 - index_bits - get_bit_width(message_count);
  const unsigned dropped_bit_count = std::max(get_bit_width(state_count), sort_key_bits) - sort_key_bits;
  Buffer<std::uint64_t> words(keys.size());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    words[index] =
        (std::uint64_t{positions[index]} << sort_key_bits | keys[index].sort_key >> dropped_bit_count)
            << index_bits |
        index;
  }
  sort_keys(words);
  Buffer<Key> sorted(keys.size());
  const std::uint64_t index_mask = (std::uint64_t{1} << index_bits) - 1;
  for (std::uint32_t position = 0; position < keys.size(); ++position) {
    const std::size_t later_index =
        words[std::min(position + kPrefetchDistance, words.size() - 1)] & index_mask;
    __builtin_prefetch(&keys[later_index]);
    __builtin_prefetch(&positions[later_index], 1);
    sorted[position] = keys[words[position] & index_mask];
    positions[words[position] & index_mask] = position;
  }
  return sorted;
}

}  // namespace

Rank get_receiver_range(BlockSortKey sort_key, Rank receiver, Rank rank_count) {
  return (receiver + rank_count - get_first_receiver(sort_key, rank_count)) % rank_count;
}

KeyRoutes::KeyRoutes(const SplitScope& scope, KeyRouting routing, std::span<KeyPage> pages, bool frees_keys)
    : store_(scope.store), rank_count_(scope.shard.rank_count), pages_(pages.size()) {
  const KeyRouter router(scope.shard, scope.block_table.get_layout(), routing);
  const std::size_t message_count = std::size_t{routing.slice_count} * rank_count_;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    RoutedPage& page = pages_[index];
    Buffer<Key> storage;
    const std::span<const Key> keys =
        frees_keys ? storage = pages[index].keys.take_values() : pages[index].keys.view_values(storage);
    page.offsets.assign(message_count + 1, 0);
    if (message_count == 1) {
      page.offsets[1] = narrow_cast(keys.size());
      page.keys.push_back(store_.store_values(storage.empty() ? Buffer<Key>(keys) : std::move(storage)));
      continue;
    }
    Buffer<std::uint32_t> positions(keys.size());
    for (std::size_t key = 0; key < keys.size(); ++key)
      ++page.offsets[positions[key] = router.find_message(keys[key])];
    std::exclusive_scan(page.offsets.begin(), page.offsets.end(), page.offsets.begin(), 0U);
    storage = scope.shard.profile.shares_memory
                  ? sort_by_message(keys, positions, page.offsets)
                  : sort_by_message_and_block(keys, positions, message_count, scope.shard.shape.state_count);
    page.positions = store_.store_values(std::move(positions));
    if (routing.slice_count == 1) {
      page.keys.push_back(store_.store_values(std::move(storage)));
      continue;
    }
    for (std::size_t message = 0; message < message_count; message += rank_count_) {
      page.keys.push_back(store_.store_values(Buffer<Key>(std::span<const Key>(
          storage.data() + page.offsets[message], storage.data() + page.offsets[message + rank_count_]))));
    }
  }
}

Outbox<Key> KeyRoutes::take_slice(std::uint32_t slice) {
  Outbox<Key> outbox(rank_count_);
  if (rank_count_ == 1 && pages_.size() == 1) {
    outbox[0] = pages_[0].keys[slice].take_values();
    return outbox;
  }
  const std::size_t first_message = std::size_t{slice} * rank_count_;
  for (Rank receiver = 0; receiver < rank_count_; ++receiver) {
    std::size_t key_count = 0;
    for (const RoutedPage& page : pages_) key_count += page.get_key_count(first_message + receiver);
    outbox[receiver].reserve(key_count);
  }
  for (RoutedPage& page : pages_) {
    const Buffer<Key> keys = page.keys[slice].take_values();
    const Key* next_key = keys.data();
    for (Rank receiver = 0; receiver < rank_count_; ++receiver) {
      const std::size_t key_count = page.get_key_count(first_message + receiver);
      outbox[receiver].append({std::exchange(next_key, next_key + key_count), key_count});
    }
  }
  return outbox;
}

void KeyRoutes::add_replies(std::uint32_t slice, Outbox<Assignment> replies,
                            std::span<const StateId> first_blocks) {
  const std::size_t first_message = std::size_t{slice} * rank_count_;
  Buffer<std::size_t> cursors(rank_count_, 0);
  for (RoutedPage& page : pages_) {
    Buffer<Assignment> assignments(page.offsets[first_message + rank_count_] - page.offsets[first_message]);
    Assignment* end = assignments.data();
    for (Rank receiver = 0; receiver < rank_count_; ++receiver) {
      const std::size_t count = page.get_key_count(first_message + receiver);
      if (cursors[receiver] + count > replies[receiver].size())
        throw CorruptDataError("a rank has sent fewer assignments than it received keys");
      const Assignment* first =
          replies[receiver].data() + std::exchange(cursors[receiver], cursors[receiver] + count);
      // Assignment::add_base would copy each reply through the stack, which stalls the load.
      const std::span message(end, count);
      end = std::copy_n(first, count, end);
      for (Assignment& reply : message) reply.base += first_blocks[receiver];
    }
    page.replies.push_back(store_.store_values(std::move(assignments)));
  }
}

Buffer<Assignment> KeyRoutes::take_assignments(std::size_t page_index) {
  RoutedPage page = std::move(pages_[page_index]);
  Buffer<Assignment> replies = page.replies[0].take_values();
  replies.reserve(page.offsets.back());
  for (StoredBuffer<Assignment>& slice : std::span(page.replies).subspan(1))
    replies.append(slice.take_values());
  const Buffer<std::uint32_t> positions = page.positions.take_values();
  if (positions.empty()) return replies;
  Buffer<Assignment> assignments;
  gather_values<Assignment>(replies, positions, std::identity{}, assignments);
  return assignments;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
