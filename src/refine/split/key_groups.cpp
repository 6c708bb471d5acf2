#include "refine/split/key_groups.h"

#include <numeric>

#include "base/sort.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct IndexedKey {
  Key key;
  std::uint32_t index;  ///< In the concatenated messages.
};

std::size_t count_keys(std::span<const Buffer<Key>> messages) {
  return std::transform_reduce(messages.begin(), messages.end(), std::size_t{0}, std::plus<>(),
                               std::ranges::size);
}

/// Ascends with the keys. With 64-bit IDs, it has the 40 bits of a block and only 24 of the fingerprint.
std::uint64_t get_prefix(const Key& key) {
  constexpr unsigned kBlockBits = get_bit_width(kMaxStateCount - 1);
  return std::uint64_t{key.sort_key} << (64 - kBlockBits) | key.fingerprint[0] >> (kBlockBits - 32);
}

/// Returns an interval that has the prefixes of most keys. The extremes would not do: the keys of a rank's
/// own blocks are close together, and a few spread keys lie anywhere.
std::pair<std::uint64_t, std::uint64_t> sample_bounds(std::span<const Buffer<Key>> messages) {
  constexpr std::size_t kSampleCount = 256;
  constexpr std::size_t kOutlierCount = 8;  // At each end.
  const std::size_t stride = count_keys(messages) / kSampleCount;
  Buffer<std::uint64_t> samples;
  std::size_t index = 0;
  for (const Buffer<Key>& message : messages) {
    for (; index < message.size(); index += stride) samples.push_back(get_prefix(message[index]));
    index -= message.size();
  }
  sort_keys(samples);
  return {samples[kOutlierCount], samples[samples.size() - 1 - kOutlierCount]};
}

int count_leading_zeros(Uint128 value) {
  const auto high = static_cast<std::uint64_t>(value >> 64);
  return high != 0 ? std::countl_zero(high) : 64 + std::countl_zero(static_cast<std::uint64_t>(value));
}

/// Sorts `indexes` by the block and fingerprint of their keys, and then by value. Each index shares its word
/// with the leading bits in which the keys differ. That decides almost every comparison, and 64-bit words
/// sort over twice as fast as whole keys.
void sort_indexes(std::span<const IndexedKey> keys, std::uint64_t index_mask,
                  std::span<std::uint64_t> indexes) {
  const auto get_value = [&](std::uint64_t index) {
    const Key& key = keys[index & index_mask].key;
    const std::uint64_t last_words = pack_pair(key.fingerprint[1], key.tail);
    if (kWordsPerId == 1) return Uint128{get_prefix(key)} << 64 | last_words;

    return (Uint128{key.sort_key} << 64 | pack_pair(key.fingerprint[0], key.fingerprint[1]))
               << Key::kMaxTailBits |
           key.tail;
  };
  std::vector<std::span<std::uint64_t>> ranges{indexes};
  while (!ranges.empty()) {
    const std::span<std::uint64_t> range = ranges.back();
    ranges.pop_back();
    const Uint128 first_value = get_value(range[0]);
    Uint128 differing_bits = 1;
    for (const std::uint64_t index : range) differing_bits |= get_value(index) ^ first_value;
    const int common_bit_count = count_leading_zeros(differing_bits);
    for (std::uint64_t& index : range) {
      index = (static_cast<std::uint64_t>(get_value(index) << common_bit_count >> 64) & ~index_mask) |
              (index & index_mask);
    }
    sort_keys(range);
    for (std::size_t next = 1; next < range.size(); ++next) {
      __builtin_prefetch(&keys[range[std::min(next + kPrefetchDistance, range.size() - 1)] & index_mask]);
      const bool is_tied = (range[next] ^ range[next - 1]) <= index_mask;
      if (is_tied ==
          keys[range[next] & index_mask].key.has_same_subblock(keys[range[next - 1] & index_mask].key))
        continue;
      const auto is_outside = [&](std::uint64_t index) { return (index ^ range[next]) > index_mask; };
      const auto tied = range.begin() + static_cast<std::ptrdiff_t>(next);
      const auto end = std::find_if(tied, range.end(), is_outside);
      ranges.emplace_back(std::find_if(std::reverse_iterator(tied), range.rend(), is_outside).base(), end);
      next = end - range.begin();
    }
  }
}

/// Copies `messages` to `keys`, divided into ascending ranges that each fit the cache, and stable within
/// them. Returns the ends of the ranges.
Buffer<std::uint32_t> partition_keys(std::span<const Buffer<Key>> messages, std::span<IndexedKey> keys) {
  constexpr std::size_t kKeysPerRange = 8192;
  const auto for_each_key = [&](auto visit) {
    for (const Buffer<Key>& message : messages) std::ranges::for_each(message, visit);
  };
  std::uint32_t index = 0;
  if (keys.size() <= 2 * kKeysPerRange) {
    for_each_key([&](const Key& key) {
      keys[index] = {key, index};
      ++index;
    });
    return {index};
  }
  const std::pair<std::uint64_t, std::uint64_t> bounds = sample_bounds(messages);
  const unsigned shift = get_bit_width((bounds.second - bounds.first) / (2 * keys.size() / kKeysPerRange));
  const auto get_range = [=](const Key& key) {
    return (std::min(std::max(get_prefix(key), bounds.first), bounds.second) - bounds.first) >> shift;
  };
  Buffer<std::uint32_t> cursors(((bounds.second - bounds.first) >> shift) + 1, 0);
  for_each_key([&](const Key& key) { ++cursors[get_range(key)]; });
  std::exclusive_scan(cursors.begin(), cursors.end(), cursors.begin(), 0U);
  for_each_key([&](const Key& key) {
    IndexedKey* destination = &keys[cursors[get_range(key)]++];
    __builtin_prefetch(destination + 4, 1);
    *destination = {key, index++};
  });
  return cursors;
}

// Most subblocks have one or two keys, and most blocks one or two subblocks. Nested loops over them would
// mispredict once per subblock, so the loops below are flat and overwrite the current element until the next
// one starts.
void append_subblocks(std::span<const IndexedKey> keys, KeyGroups& groups) {
  Buffer<std::uint64_t> indexes(keys.size());
  std::iota(indexes.begin(), indexes.end(), std::uint64_t{0});
  const std::uint64_t index_mask = std::bit_ceil(keys.size()) - 1;
  sort_indexes(keys, index_mask, indexes);
  const Key* previous = &keys[indexes[0] & index_mask].key;
  std::uint32_t subblock = narrow_cast(groups.subblocks.size());
  groups.subblocks.resize(subblock + keys.size());
  StateCount size = 0;
  for (std::size_t item = 0; item < indexes.size(); ++item) {
    __builtin_prefetch(&keys[indexes[std::min(item + kPrefetchDistance, indexes.size() - 1)] & index_mask]);
    const auto& [key, index] = keys[indexes[item] & index_mask];
    const bool is_same_subblock = key.has_same_subblock(*std::exchange(previous, &key));
    subblock += static_cast<std::uint32_t>(!is_same_subblock);
    // Until the tallies exist, this list has the first subblock of each block.
    if (key.is_heavy() && (groups.heavy_tallies.empty() ||
                           groups.subblocks[groups.heavy_tallies.back()].sort_key != key.sort_key))
      groups.heavy_tallies.push_back(subblock);
    size = select_value(is_same_subblock, size, 0U) + key.weighted_size;
    groups.subblocks[subblock] = {key.sort_key, size};
    groups.key_subblocks[index] = subblock;
  }
  groups.subblocks.resize(subblock + 1);
}

KeyGroups find_subblocks(std::vector<Buffer<Key>> messages) {
  Buffer<IndexedKey> keys(count_keys(messages));
  const Buffer<std::uint32_t> range_ends = partition_keys(std::exchange(messages, {}), keys);
  KeyGroups groups{.key_subblocks = Buffer<std::uint32_t>(keys.size())};
  groups.subblocks.reserve(keys.size());
  std::uint32_t first = 0;
  for (const std::uint32_t end : range_ends) {
    if (end != first) append_subblocks(std::span(keys).first(end).subspan(first), groups);
    first = end;
  }
  return groups;
}

/// Removes each of `keys` that stands for a whole light block of several members. Sets `is_kept[i]` for each
/// original key.
void remove_whole_blocks(Buffer<Key>& keys, const BlockTable& block_table, bool* is_kept) {
  const std::span<const StateId> sizes = block_table.get_sizes();
  std::array<std::uint32_t, 64> slots;
  Key* end = keys.data();
  for (std::span<const Key> rest = keys; !rest.empty();) {
    const std::size_t count = std::min(slots.size(), rest.size());
    for (std::size_t index = 0; index < count; ++index) {
      slots[index] =
          select_value<std::uint32_t>(rest[index].is_heavy(), 0, block_table.get_slot(rest[index].sort_key));
      __builtin_prefetch(&sizes[slots[index]]);
    }
    for (std::size_t index = 0; index < count; ++index) {
      const Key key = rest[index];
      const StateCount whole_size =
          select_value<StateCount>(key.is_heavy(), 0, std::max<StateCount>(sizes[slots[index]], 2));
      *end = key;
      end += static_cast<std::size_t>(*is_kept++ = key.weighted_size != whole_size);
    }
    rest = rest.subspan(count);
  }
  keys.resize(end - keys.data());
}

// Renumbering a popular target touches most blocks, but splits few. Their keys need no sorting.
KeyGroups find_changed_subblocks(std::vector<Buffer<Key>> messages, const BlockTable* block_table) {
  if (block_table == nullptr || block_table->get_sizes().empty()) return find_subblocks(std::move(messages));
  Buffer<bool> is_kept(count_keys(messages));
  bool* next_flag = is_kept.data();
  for (Buffer<Key>& message : messages)
    remove_whole_blocks(message, *block_table, std::exchange(next_flag, next_flag + message.size()));
  KeyGroups groups = find_subblocks(std::move(messages));

  Buffer<std::uint32_t>& subblocks = groups.key_subblocks;
  std::size_t kept_index = subblocks.size();
  groups.omitted_block_count = is_kept.size() - kept_index;
  subblocks.reserve(is_kept.size());
  subblocks.resize(is_kept.size());
  std::fill(subblocks.begin() + kept_index, subblocks.end(), 0);
  for (std::size_t index = is_kept.size(); index-- > 0;) {
    kept_index -= static_cast<std::size_t>(is_kept[index]);
    subblocks[index] = select_value<std::uint32_t>(is_kept[index], subblocks[kept_index],
                                                   narrow_cast(groups.subblocks.size() + index - kept_index));
  }
  return groups;
}

Buffer<Tally> tally_subblocks(std::span<const Subblock> subblocks) {
  if (subblocks.empty()) return {};
  std::size_t block_count = 1;
  for (std::size_t index = 1; index < subblocks.size(); ++index)
    block_count += static_cast<std::size_t>(subblocks[index].sort_key != subblocks[index - 1].sort_key);
  Buffer<Tally> tallies(block_count);
  std::size_t index = 0;
  Tally tally{subblocks[0].sort_key, 0, 0, 0};
  for (const Subblock subblock : subblocks) {
    const StateId kept_bits = select_value(subblock.sort_key == tally.sort_key, ~StateId{0}, 0U);
    index += 1 & ~kept_bits;
    tally = {subblock.sort_key, (tally.subblock_count & kept_bits) + 1,
             (tally.touched_size & kept_bits) + subblock.weighted_size,
             std::max(tally.largest_subblock_size & kept_bits, subblock.weighted_size)};
    tallies[index] = tally;
  }
  return tallies;
}

}  // namespace

KeyGroups KeyGrouper::group_keys(std::vector<Buffer<Key>> messages, const BlockTable* block_table) {
  Buffer<std::uint32_t> key_counts(messages.size());
  std::ranges::transform(messages, key_counts.begin(), std::ranges::size);
  KeyGroups groups = expects_equal_keys_ ? combine_and_find_subblocks(std::move(messages), block_table)
                                         : find_changed_subblocks(std::move(messages), block_table);
  expects_equal_keys_ =
      groups.subblocks.size() + groups.omitted_block_count < groups.key_subblocks.size() / 3 * 2;
  groups.key_counts = std::move(key_counts);
  groups.tallies = tally_subblocks(groups.subblocks);
  for (std::uint32_t& index : groups.heavy_tallies)
    index = narrow_cast(
        std::ranges::lower_bound(groups.tallies, groups.subblocks[index].sort_key, {}, &Tally::sort_key) -
        groups.tallies.begin());
  return groups;
}

// The members of a block lie on many ranks, each of which sends a key. Hashing costs less than sorting those.
KeyGroups KeyGrouper::combine_and_find_subblocks(std::vector<Buffer<Key>> messages,
                                                 const BlockTable* block_table) {
  Buffer<std::uint32_t> indexes(count_keys(messages));
  std::uint32_t* next_index = indexes.data();
  for (Buffer<Key>& message : messages) {
    for (std::span<const Key> keys = message; !keys.empty();) {
      const std::size_t count = std::min(keys.size(), KeyCombiner::kMaxBatchSize);
      combiner_.add_keys(keys.first(count), next_index);
      next_index += count;
      keys = keys.subspan(count);
    }
    message = {};
  }
  messages[0] = combiner_.take_keys();
  KeyGroups groups = find_changed_subblocks(std::move(messages), block_table);
  gather_values<std::uint32_t>(groups.key_subblocks, indexes, std::identity{}, indexes);
  groups.key_subblocks = std::move(indexes);
  return groups;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
