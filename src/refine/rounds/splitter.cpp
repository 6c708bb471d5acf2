#include "refine/rounds/splitter.h"

#include <numeric>

#include "shard/lookup.h"

namespace dfamin {
namespace {

/// Assignment::size_class for a new block and for a retained subblock: of one member, light, and heavy.
constexpr std::array<std::array<SizeClass, 3>, 2> kSizeClasses{
    {{SizeClass::kLeaf, SizeClass::kLight, SizeClass::kHeavy},
     {SizeClass::kSingleton, SizeClass::kLight, SizeClass::kLight}}};

std::size_t count_keys(std::span<const Buffer<Key>> messages) {
  return std::transform_reduce(messages.begin(), messages.end(), std::size_t{0}, std::plus<>(),
                               std::ranges::size);
}

std::uint64_t get_prefix(const Key& key) { return pack_pair(key.order, key.fingerprint[0]); }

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

}  // namespace

Numbering number_subblocks(std::span<const Tally> tallies, const BlockLayout& layout,
                           absl::FunctionRef<StateId&(BlockId)> get_size) {
  Numbering numbering;
  numbering.decisions.reserve(tallies.size());
  for (std::size_t first = 0, end = 0; first < tallies.size(); first = end) {
    const BlockId block = layout.get_block(tallies[first].order);
    StateId& size = get_size(block);
    StateId remainder_size = size;
    std::size_t largest = first;
    for (; end < tallies.size() && tallies[end].order == tallies[first].order; ++end) {
      assert(tallies[end].member_count <= remainder_size);
      remainder_size -= tallies[end].member_count;
      if (tallies[end].largest_subblock_size > tallies[largest].largest_subblock_size) largest = end;
    }
    const StateId largest_size = tallies[largest].largest_subblock_size;
    const StateId retained_size =
        remainder_size != 0 && largest_size <= std::uint64_t{remainder_size} + kRemainderBias ? remainder_size
                                                                                              : largest_size;
    const StateId first_offset = numbering.new_block_count;
    if (remainder_size != 0 && remainder_size != retained_size) {
      numbering.remainder_moves.push_back({block, numbering.new_block_count++, remainder_size});
    }
    for (std::size_t index = first; index < end; ++index) {
      const auto has_retained_subblock =
          static_cast<std::uint32_t>(index == largest && remainder_size != retained_size);
      numbering.decisions.push_back(
          {numbering.new_block_count, has_retained_subblock, numbering.new_block_count - first_offset});
      numbering.new_block_count += tallies[index].subblock_count - has_retained_subblock;
    }
    numbering.renumbered_count += size - retained_size;
    numbering.split_block_count += size != retained_size ? 1 : 0;
    size = retained_size;
  }
  return numbering;
}

/// Sorts `indexes` by the block and fingerprint of their keys, and then by value. Each index shares its word
/// with the leading bits in which the keys differ. That decides almost every comparison, and 64-bit words
/// sort over twice as fast as whole keys.
void Splitter::sort_indexes(std::span<const IndexedKey> keys, std::uint64_t index_mask,
                            std::span<std::uint64_t> indexes) {
  const auto get_value = [&](std::uint64_t index) {
    const Key& key = keys[index & index_mask].key;
    return Uint128{get_prefix(key)} << 64 | pack_pair(key.fingerprint[1], key.fingerprint[2]);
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
Buffer<std::uint32_t> Splitter::partition_keys(std::span<const Buffer<Key>> messages,
                                               std::span<IndexedKey> keys) {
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
  const unsigned shift = std::bit_width((bounds.second - bounds.first) / (2 * keys.size() / kKeysPerRange));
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
void Splitter::append_subblocks(std::span<const IndexedKey> keys) {
  Buffer<std::uint64_t> indexes(keys.size());
  std::iota(indexes.begin(), indexes.end(), std::uint64_t{0});
  const std::uint64_t index_mask = std::bit_ceil(keys.size()) - 1;
  sort_indexes(keys, index_mask, indexes);
  const Key* previous = &keys[indexes[0] & index_mask].key;
  std::uint32_t subblock = subblocks_.size();
  subblocks_.resize(subblock + keys.size());
  StateId size = 0;
  for (std::size_t item = 0; item < indexes.size(); ++item) {
    __builtin_prefetch(&keys[indexes[std::min(item + kPrefetchDistance, indexes.size() - 1)] & index_mask]);
    const auto& [key, index] = keys[indexes[item] & index_mask];
    const bool is_same_subblock = key.has_same_subblock(*std::exchange(previous, &key));
    subblock += static_cast<std::uint32_t>(!is_same_subblock);
    size = select_value(is_same_subblock, size, 0U) + key.count;
    subblocks_[subblock] = {key.order, size};
    key_subblocks_[index] = subblock;
  }
  subblocks_.resize(subblock + 1);
}

void Splitter::find_subblocks(std::span<const Buffer<Key>> messages) {
  Buffer<IndexedKey> keys(count_keys(messages));
  key_subblocks_ = Buffer<std::uint32_t>(keys.size());
  subblocks_.reserve(keys.size());
  std::uint32_t first = 0;
  for (const std::uint32_t end : partition_keys(messages, keys)) {
    if (end != first) append_subblocks(std::span(keys).first(end).subspan(first));
    first = end;
  }
}

// The members of a block lie on many ranks, each of which sends a key. Hashing costs less than sorting those.
void Splitter::combine_and_find_subblocks(std::span<const Buffer<Key>> messages, std::size_t key_count) {
  Buffer<std::uint32_t> indexes(key_count);
  std::uint32_t* next_index = indexes.data();
  combiner_.clear_keys(key_count);
  for (std::span<const Key> keys : messages) {
    while (!keys.empty()) {
      const std::size_t count = std::min(keys.size(), KeyCombiner::kMaxBatchSize);
      combiner_.add_keys(keys.first(count), next_index);
      next_index += count;
      keys = keys.subspan(count);
    }
  }
  find_subblocks(std::array{combiner_.take_keys()});
  gather_values<std::uint32_t>(key_subblocks_, indexes, std::identity{}, indexes);
  key_subblocks_ = std::move(indexes);
}

Buffer<Tally> Splitter::tally_keys(std::span<const Buffer<Key>> messages) {
  key_subblocks_ = {};
  holders_ = {};
  subblocks_ = {};
  subblock_assignments_ = {};
  const std::size_t key_count = count_keys(messages);
  if (expects_equal_keys_) {
    combine_and_find_subblocks(messages, key_count);
  } else {
    find_subblocks(messages);
  }
  expects_equal_keys_ = subblocks_.size() < key_count / 3 * 2;

  Buffer<Tally> tallies(subblocks_.size());
  if (subblocks_.empty()) return tallies;
  std::size_t index = 0;
  Tally tally{subblocks_[0].order, 0, 0, 0};
  for (const Subblock subblock : subblocks_) {
    const StateId kept_bits = select_value(subblock.order == tally.order, ~StateId{0}, 0U);
    index += 1 & ~kept_bits;
    tally = {subblock.order, (tally.subblock_count & kept_bits) + 1,
             (tally.member_count & kept_bits) + subblock.size,
             std::max(tally.largest_subblock_size & kept_bits, subblock.size)};
    tallies[index] = tally;
  }
  tallies.resize(index + 1);
  return tallies;
}

void Splitter::assign_subblocks(std::span<const Tally> tallies,
                                std::span<const NumberingDecision> decisions) {
  subblock_assignments_ = Buffer<Assignment>(subblocks_.size());
  std::size_t tally = 0;
  StateId numbered_count = 0;  // In this tally, as is the following.
  std::uint32_t retained_count = 0;
  for (std::size_t index = 0; index < subblocks_.size(); ++index) {
    const Subblock subblock = subblocks_[index];
    const bool is_first = subblock.order != subblocks_[std::max<std::size_t>(index, 1) - 1].order;
    tally += static_cast<std::size_t>(is_first);
    retained_count = select_value(is_first, 0U, retained_count);
    const std::uint32_t is_retained =
        select_value(subblock.size == tallies[tally].largest_subblock_size,
                     decisions[tally].has_retained_subblock - retained_count, 0U);
    retained_count += is_retained;
    numbered_count = select_value(is_first, 0U, numbered_count) + 1 - is_retained;
    const std::size_t size_level =
        select_value<std::size_t>(subblock.size > 1, subblock.size < heavy_block_size_ ? 1 : 2, 0);
    subblock_assignments_[index] = {
        (decisions[tally].first_offset + numbered_count) * (1 - is_retained),
        kSizeClasses[is_retained][size_level],
        (decisions[tally].earlier_child_count + numbered_count) * (1 - is_retained)};
  }
}

Split Splitter::split_blocks(std::span<const Buffer<Key>> messages,
                             absl::FunctionRef<Numbering(std::span<const Tally>)> number_tallies) {
  const Buffer<Tally> tallies = tally_keys(messages);
  Numbering numbering = number_tallies(tallies);
  assign_subblocks(tallies, numbering.decisions);
  Outbox<Assignment> assignments(messages.size());
  std::span<const std::uint32_t> key_subblocks = key_subblocks_;
  for (Rank source = 0; source < assignments.size(); ++source) {
    gather_values<Assignment>(subblock_assignments_, key_subblocks.first(messages[source].size()),
                              std::identity{}, assignments[source]);
    key_subblocks = key_subblocks.subspan(messages[source].size());
  }
  list_holders(assignments);
  return {std::move(numbering), std::move(assignments)};
}

void Splitter::list_holders(std::span<const Buffer<Assignment>> assignments) {
  holders_.resize(lists_holders_ ? key_subblocks_.size() : subblocks_.size());
  std::uint64_t* end = holders_.data();
  const auto add_if_new = [&](Assignment assignment, std::uint32_t subblock, Rank source) {
    *end = pack_pair(subblock, source);
    end += static_cast<std::size_t>(assignment.offset_plus_one != 0) &
           static_cast<std::size_t>(can_split(assignment.size_class));
  };
  if (lists_holders_) {
    const std::uint32_t* subblock = key_subblocks_.data();
    for (Rank source = 0; source < assignments.size(); ++source) {
      for (const Assignment assignment : assignments[source]) add_if_new(assignment, *subblock++, source);
    }
    sort_keys(std::span(holders_.data(), end));
  } else {
    for (std::uint32_t subblock = 0; subblock < subblocks_.size(); ++subblock)
      add_if_new(subblock_assignments_[subblock], subblock, 0);
  }
  holders_.resize(end - holders_.data());
}

}  // namespace dfamin
