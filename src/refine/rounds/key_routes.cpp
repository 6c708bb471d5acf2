#include "refine/rounds/key_routes.h"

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
Rank get_first_receiver(BlockSortKey order, Rank rank_count) {
  return std::uint64_t{hash_to_slot(order, 32)} * rank_count >> 32;
}

}  // namespace

Rank get_receiver_range(BlockSortKey order, Rank receiver, Rank rank_count) {
  return (receiver + rank_count - get_first_receiver(order, rank_count)) % rank_count;
}

LocalCount count_heavy_keys(const RoundKeys& keys, const BlockLayout& layout, Rank rank_count) {
  if (rank_count == 1) return 0;  // Spreading would have no effect.
  Buffer<LocalCount> counts(rank_count, 0);
  for (const Buffer<Key>& page : keys.key_pages) {
    for (const Key& key : page) counts[layout.get_order_owner(key.order)] += key.is_heavy() ? 1 : 0;
  }
  return std::ranges::max(counts);
}

KeyRoutes::KeyRoutes(const Shard& shard, const BlockLayout& layout, KeyRouting routing,
                     std::span<Buffer<Key>> key_pages, bool frees_pages)
    : rank_count_(shard.rank_count) {
  const Rank rank_count = shard.rank_count;
  const RankShares& shares = shard.placement.get_shares();
  const RangeSlicer bucket_slicer(shares, layout.get_bucket_bits(), routing.slice_count);
  const RangeSlicer fingerprint_slicer(shares, 32, routing.slice_count);
  Buffer<std::uint32_t> first_values(routing.is_spread ? rank_count : 0);
  for (Rank rank = 0; rank < first_values.size(); ++rank)
    first_values[rank] = narrow_cast(shares.get_first_value(rank, 32));
  const auto find_message = [&](const Key& key) {
    if (routing.is_spread && key.is_heavy()) {
      // The rotation gives each receiver a range in proportion to its own share.
      const std::uint32_t value =
          key.fingerprint[0] + first_values[get_first_receiver(key.order, rank_count)];
      const Rank receiver = shares.find_owner(value, 32);
      return fingerprint_slicer.find_slice(receiver, value) * rank_count + receiver;
    }
    const Rank owner = layout.get_order_owner(key.order);
    return bucket_slicer.find_slice(owner, layout.get_order_bucket(key.order)) * rank_count + owner;
  };
  const std::size_t message_count = std::size_t{routing.slice_count} * rank_count;
  for (Buffer<Key>& page : key_pages) {
    Buffer<std::uint32_t>& messages = page_messages_.emplace_back(page.size());
    Buffer<std::uint32_t> key_counts(message_count, 0);
    for (std::size_t index = 0; index < page.size(); ++index)
      ++key_counts[messages[index] = find_message(page[index])];
    std::vector<Key*> next_keys(message_count);
    std::ranges::transform(unsent_keys_.emplace_back(key_counts.begin(), key_counts.end()), next_keys.begin(),
                           std::ranges::data);
    for (std::size_t index = 0; index < page.size(); ++index) {
      Key* destination = next_keys[messages[index]]++;
      __builtin_prefetch(destination + kStreamPrefetchDistance, 1);
      *destination = page[index];
    }
    if (frees_pages) page = {};
  }
}

Outbox<Key> KeyRoutes::take_slice(std::uint32_t slice) {
  Outbox<Key> outbox(rank_count_);
  for (Rank receiver = 0; receiver < rank_count_ && !unsent_keys_.empty(); ++receiver) {
    const std::size_t message = slice * rank_count_ + receiver;
    std::size_t key_count = 0;
    for (const std::vector<Buffer<Key>>& page : unsent_keys_) key_count += page[message].size();
    outbox[receiver].swap(unsent_keys_[0][message]);
    outbox[receiver].reserve(key_count);
    for (std::vector<Buffer<Key>>& page : unsent_keys_)
      outbox[receiver].append(std::exchange(page[message], {}));
  }
  return outbox;
}

void KeyRoutes::add_replies(Outbox<Assignment> replies, std::span<const StateId> first_blocks) {
  for (Rank receiver = 0; receiver < rank_count_; ++receiver) {
    const StateId first_block = first_blocks[receiver];
    for (Assignment& assignment : replies[receiver]) assignment.base += first_block;
    next_replies_.push_back(replies_.emplace_back(std::move(replies[receiver])).data());
  }
}

Buffer<Assignment> KeyRoutes::take_page_assignments() {
  const Buffer<std::uint32_t> messages = std::move(page_messages_[next_page_++]);
  Buffer<Assignment> assignments(messages.size());
  std::ranges::transform(messages, assignments.begin(), [&](std::uint32_t message) {
    __builtin_prefetch(next_replies_[message] + kStreamPrefetchDistance);
    return *next_replies_[message]++;
  });
  return assignments;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
