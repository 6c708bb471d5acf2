#include "refine/splitter.h"

namespace dfamin {

Numbering number_parts(std::span<const Tally> tallies, const BlockLayout& layout,
                       absl::FunctionRef<StateId&(BlockId)> get_size) {
  Numbering numbering;
  numbering.verdicts.reserve(tallies.size());
  for (std::size_t first = 0, end = 0; first < tallies.size(); first = end) {
    const BlockId block = layout.get_block(tallies[first].order);
    StateId& size = get_size(block);
    StateId remainder_size = size;
    std::size_t largest = first;
    for (; end < tallies.size() && tallies[end].order == tallies[first].order; ++end) {
      assert(tallies[end].member_count <= remainder_size);
      remainder_size -= tallies[end].member_count;
      if (tallies[end].largest_part_size > tallies[largest].largest_part_size) largest = end;
    }
    const StateId keeper_size = std::max(remainder_size, tallies[largest].largest_part_size);
    if (remainder_size != 0 && remainder_size != keeper_size) {
      numbering.remainder_moves.push_back({block, numbering.new_block_count++, remainder_size});
    }
    for (std::size_t index = first; index < end; ++index) {
      const auto has_keeper = static_cast<std::uint32_t>(index == largest && remainder_size != keeper_size);
      numbering.verdicts.push_back({numbering.new_block_count, has_keeper});
      numbering.new_block_count += tallies[index].part_count - has_keeper;
    }
    numbering.renumbered_count += size - keeper_size;
    size = keeper_size;
  }
  return numbering;
}

/// Fills `items_`. Returns their sort keys: block order, 64 bits of the fingerprint, and an index.
Buffer<Uint128> Splitter::sort_items(std::span<const Buffer<Key>> messages) {
  message_sizes_.clear();
  std::size_t key_count = 0;
  for (const Buffer<Key>& message : messages) {
    message_sizes_.push_back(message.size());
    key_count += message.size();
  }
  Buffer<Uint128> keys(key_count);
  Buffer<Item> unsorted(key_count);
  std::uint32_t item = 0;
  for (Rank source = 0; source < messages.size(); ++source) {
    for (std::uint32_t key_index = 0; key_index < messages[source].size(); ++key_index, ++item) {
      const Key& key = messages[source][key_index];
      keys[item] =
          Uint128{pack_pair(key.order, key.fingerprint[0])} << 64 | pack_pair(key.fingerprint[1], item);
      unsorted[item] = {source, key_index, key.count, key.fingerprint[2]};
    }
  }
  sort_keys(keys);
  items_ = Buffer<Item>(key_count);
  std::ranges::transform(keys, items_.begin(),
                         [&](Uint128 key) { return unsorted[static_cast<std::uint32_t>(key)]; });
  return keys;
}

Buffer<Tally> Splitter::tally_keys(std::span<const Buffer<Key>> messages) {
  const Buffer<Uint128> keys = sort_items(messages);
  Buffer<Tally> tallies;
  parts_.clear();
  for (std::uint32_t item = 0; item < keys.size();) {
    const auto order = static_cast<std::uint32_t>(keys[item] >> 96);
    if (tallies.empty() || tallies.back().order != order) tallies.push_back({order, 0, 0, 0});
    Tally& tally = tallies.back();

    std::uint32_t end = item + 1;
    bool is_one_part = true;
    for (; end < keys.size() && (keys[end] ^ keys[item]) >> 32 == 0; ++end) {
      is_one_part = is_one_part && items_[end].last_word == items_[item].last_word;
    }
    if (!is_one_part) {
      std::stable_sort(items_.begin() + item, items_.begin() + end,
                       [](const Item& left, const Item& right) { return left.last_word < right.last_word; });
    }
    while (item < end) {
      const std::uint32_t last_word = items_[item].last_word;
      StateId size = 0;
      for (; item < end && items_[item].last_word == last_word; ++item) size += items_[item].count;
      parts_.push_back({item, size});
      ++tally.part_count;
      tally.member_count += size;
      tally.largest_part_size = std::max(tally.largest_part_size, size);
    }
  }
  return tallies;
}

Outbox<Assignment> Splitter::assign_keys(std::span<const Tally> tallies, std::span<const Verdict> verdicts) {
  Outbox<Assignment> assignments;
  assignments.reserve(message_sizes_.size());
  for (const std::size_t size : message_sizes_) assignments.emplace_back(size);
  new_parts_.clear();
  const Part* part = parts_.begin();
  std::uint32_t item = 0;
  for (std::size_t index = 0; index < tallies.size(); ++index) {
    const Tally& tally = tallies[index];
    StateId offset = verdicts[index].first_offset;
    StateId keeper_size = verdicts[index].has_keeper != 0 ? tally.largest_part_size : 0;
    for (const Part* end = part + tally.part_count; part != end; ++part) {
      Assignment assignment{0, part->size == 1 ? SizeClass::kSingleton : SizeClass::kLight};
      if (part->size == keeper_size) {
        keeper_size = 0;
      } else {
        if (part->size > 1) new_parts_.push_back({tally.order, offset, item, part->end_item});
        assignment = {++offset, classify_new_block(part->size, heavy_block_size_)};
      }
      for (; item < part->end_item; ++item)
        assignments[items_[item].source][items_[item].key_index] = assignment;
    }
  }
  return assignments;
}

}  // namespace dfamin
