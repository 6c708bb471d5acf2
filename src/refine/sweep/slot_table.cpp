#include "refine/sweep/slot_table.h"

#include <fmt/core.h>

#include "base/sort.h"
#include "refine/bitmap.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint32_t kMinListSize = 128;
/// For each state of the rank, the bitmaps of sparse chunks may take this much.
constexpr std::int64_t kSpareBytesPerState = 8;
/// The greatest values mark elements without a target.
constexpr std::uint64_t kMaxSlotCount = UINT32_MAX - 1;

void sort_distinct_offsets(Buffer<std::uint16_t>& offsets) {
  Buffer<std::uint32_t> keys(offsets.size());
  std::ranges::copy(offsets, keys.begin());
  sort_distinct_keys(keys);
  offsets.resize(keys.size());
  std::ranges::copy(keys, offsets.begin());
}

/// Requires that the ascending `offsets` contain `offset`. Has no unpredictable branch.
std::uint32_t find_offset(std::span<const std::uint16_t> offsets, std::uint32_t offset) {
  std::uint32_t first = 0;
  for (auto count = narrow_cast(offsets.size()); count > 1; count -= count / 2)
    first += select_value(offsets[first + count / 2] <= offset, count / 2, 0);
  return first;
}

}  // namespace

SlotTable::SlotTable(const Shard& shard)
    : shard_(shard),
      word_count_(((1U << shard.chunk_bits) + kWordBits - 1) / kWordBits),
      spare_bitmap_count_(kSpareBytesPerState * shard.local_state_count /
                          static_cast<std::int64_t>(word_count_ * sizeof(Word))),
      chunk_indexes_(shard.placement.get_chunk_count(), 0),
      chunks_(1) {
  for (const Chunk& chunk : shard.chunks) {
    Buffer<Word>& words = add_chunk(chunk.first_state).words;
    words.resize(word_count_);
    for (std::uint32_t word = 0; word < word_count_; ++word)
      words[word] = {UINT32_MAX, chunk.first_index + word * kWordBits};
  }
}

SlotTable::TargetChunk& SlotTable::add_chunk(StateId first_state) {
  chunk_indexes_[first_state >> shard_.chunk_bits] = narrow_cast(chunks_.size());
  return chunks_.emplace_back(TargetChunk{.first_state = first_state, .max_list_size = kMinListSize});
}

void SlotTable::add_targets(std::span<const StateId> targets) {
  const unsigned chunk_bits = shard_.chunk_bits;
  for (const StateId target : targets) {
    Buffer<Word>& words = chunks_[chunk_indexes_[target >> chunk_bits]].words;
    const std::uint32_t offset = get_low_bits(target) & ((1U << chunk_bits) - 1);
    if (words.empty()) {
      add_to_list(target);
    } else {
      words[offset / kWordBits].bits |= 1U << offset % kWordBits;
    }
  }
}

void SlotTable::add_to_list(StateId target) {
  const std::uint32_t index = chunk_indexes_[target >> shard_.chunk_bits];
  TargetChunk& chunk =
      index != 0 ? chunks_[index] : add_chunk(target >> shard_.chunk_bits << shard_.chunk_bits);
  chunk.offsets.push_back(narrow_cast<std::uint16_t>(target - chunk.first_state));
  if (chunk.offsets.size() < chunk.max_list_size) return;
  if (spare_bitmap_count_-- > 0) return convert_to_bitmap(chunk);
  sort_distinct_offsets(chunk.offsets);
  // A list takes 4 to 8 bytes a target while it grows, and a bitmap 8 bytes a word.
  if (chunk.offsets.size() >= word_count_) return convert_to_bitmap(chunk);
  if (2 * chunk.offsets.size() > chunk.max_list_size) chunk.max_list_size *= 2;
}

void SlotTable::convert_to_bitmap(TargetChunk& chunk) {
  chunk.words.assign(word_count_, {});
  for (const std::uint16_t offset : std::exchange(chunk.offsets, {}))
    chunk.words[offset / kWordBits].bits |= 1U << offset % kWordBits;
}

IndexList<StateId> SlotTable::assign_slots() {
  Buffer<std::uint64_t> order;  // Of the owner and the chunk.
  std::uint64_t slot_count = shard_.local_state_count;
  for (TargetChunk& chunk : std::span(chunks_).subspan(1 + shard_.chunks.size())) {
    order.push_back(pack_pair(shard_.placement.locate_state(chunk.first_state).rank,
                              narrow_cast(chunk.first_state >> shard_.chunk_bits)));
    sort_distinct_offsets(chunk.offsets);
    chunk.offsets.shrink_to_fit();
    slot_count += chunk.offsets.size();
    for (const Word word : chunk.words) slot_count += std::popcount(word.bits);
  }
  if (slot_count > kMaxSlotCount) {
    throw std::length_error(
        fmt::format("a rank has {} states and remote targets, over {}; use more than {} threads", slot_count,
                    kMaxSlotCount, shard_.rank_count));
  }
  sort_keys(order);
  IndexList<StateId> ghosts(shard_.chunk_bits);
  for (const std::uint64_t key : order) append_ghosts(chunks_[chunk_indexes_[get_low(key)]], ghosts);
  ghosts.shrink_to_fit();
  return ghosts;
}

void SlotTable::append_ghosts(TargetChunk& chunk, IndexList<StateId>& ghosts) const {
  std::uint32_t range_first = 0;
  std::uint32_t range_end = 0;
  const auto finish_range = [&] {
    ghosts.append_range(chunk.first_state + range_first, range_end - range_first);
  };
  const auto add_offset = [&](std::size_t offset) {
    if (offset != range_end) {
      finish_range();
      range_first = narrow_cast(offset);
    }
    range_end = narrow_cast(offset + 1);
  };
  Slot slot = chunk.first_slot = shard_.local_state_count + ghosts.get_size();
  std::ranges::for_each(chunk.offsets, add_offset);
  for (std::size_t index = 0; index < chunk.words.size(); ++index) {
    Word& word = chunk.words[index];
    word.first_slot = std::exchange(slot, slot + std::popcount(word.bits));
    for_each_bit(word.bits, index * kWordBits, add_offset);
  }
  finish_range();
}

void SlotTable::find_slots(std::span<const StateId> targets, Buffer<Slot>& slots) const {
  const unsigned chunk_bits = shard_.chunk_bits;
  slots.resize(targets.size());
  std::ranges::transform(targets, slots.begin(), [&](StateId target) -> Slot {
    const TargetChunk& chunk = chunks_[chunk_indexes_[target >> chunk_bits]];
    const std::uint32_t offset = get_low_bits(target) & ((1U << chunk_bits) - 1);
    if (chunk.words.empty()) return chunk.first_slot + find_offset(chunk.offsets, offset);
    const Word word = chunk.words[offset / kWordBits];
    return word.first_slot + std::popcount(word.bits & ((1U << offset % kWordBits) - 1));
  });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
