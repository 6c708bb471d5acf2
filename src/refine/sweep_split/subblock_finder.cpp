#include "refine/sweep_split/subblock_finder.h"

#include "refine/prefetch_ahead.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// In the size of a light block: the other bits are an index into `light_blocks_`.
constexpr std::uint32_t kIsTouched = 1U << 31;
/// In a reference.
constexpr std::uint32_t kIsInTable = 1U << 31;
constexpr std::uint32_t kRemainderReference = UINT32_MAX;

SweepSubblock make_subblock(const SweepKey& key, ChildIndex child_index) {
  return {key.first_state, key.weighted_size, child_index, key.radius, key.source};
}

}  // namespace

void SubblockFinder::add_keys(std::span<SweepKey> keys) {
  if (references_.size() + keys.size() >= kIsInTable) throw std::bad_alloc();
  references_.resize(references_.size() + keys.size());
  std::uint32_t* references = references_.end() - keys.size();
  for (std::size_t first = 0; first < keys.size(); first += KeyTable::kMaxBatchSize) {
    const std::span batch = keys.subspan(first, std::min(KeyTable::kMaxBatchSize, keys.size() - first));
    if (!batch[0].is_heavy()) {
      add_light_keys(batch, references + first);
      continue;
    }
    table_.add_keys(batch, references + first);
    for (std::uint32_t& reference : std::span(references + first, batch.size())) reference |= kIsInTable;
  }
}

void SubblockFinder::add_light_keys(std::span<SweepKey> batch, std::uint32_t* references) {
  StateId* const sizes = block_sizes_.data();
  for (const SweepKey& key : batch) {
    if (key.block >= block_sizes_.size()) throw CorruptDataError("key names a block of another rank");
    prefetch_to_l2(&sizes[key.block]);
  }
  std::uint32_t block_count = narrow_cast(light_blocks_.size());
  light_blocks_.resize(block_count + batch.size());
  LightBlock* const blocks = light_blocks_.data();
  for (const SweepKey& key : batch)
    __builtin_prefetch(&blocks[std::min(get_low_bits(sizes[key.block]) ^ kIsTouched, block_count)], 1);

  std::array<std::uint32_t, KeyTable::kMaxBatchSize> other_items;
  std::size_t other_count = 0;
  for (std::uint32_t item = 0; item < batch.size(); ++item) {
    const SweepKey& key = batch[item];
    const std::uint32_t size = get_low_bits(sizes[key.block]);
    if ((size & kIsTouched) == 0) {
      sizes[key.block] = kIsTouched | block_count;
      references[item] = block_count;
      prefetch_ahead(&blocks[block_count]);
      blocks[block_count] = {key, size, block_count};
      ++block_count;
    } else if (SweepKey& subblock = blocks[size ^ kIsTouched].first_subblock;
               subblock.fingerprint == key.fingerprint) {
      references[item] = size ^ kIsTouched;
      subblock.merge_key(key);
    } else {
      batch[other_count] = key;
      batch[other_count].block = size ^ kIsTouched;
      other_items[other_count++] = item;
    }
  }
  light_blocks_.resize(block_count);

  std::array<std::uint32_t, KeyTable::kMaxBatchSize> indexes;
  table_.add_keys(batch.first(other_count), indexes.data());
  for (std::size_t other = 0; other < other_count; ++other)
    references[other_items[other]] = kIsInTable | indexes[other];
}

const SweepKey& SubblockFinder::get_subblock(std::uint32_t reference) {
  return reference < kIsInTable ? light_blocks_[reference].first_subblock
                                : table_.get_keys()[reference ^ kIsInTable];
}

FoundSubblocks SubblockFinder::find_subblocks(HeavyTallies& tallies) && {
  table_.release_entries();
  const std::span<const SweepKey> others = table_.get_keys();
  for (std::uint32_t index = 0; index < others.size(); ++index) {
    const SweepKey& other = others[index];
    prefetch_ahead(&other);
    if (other.is_heavy()) continue;
    LightBlock& block = light_blocks_[other.block];
    block.untouched_size -= narrow_cast(other.weighted_size);
    const SweepKey& preferred = get_subblock(block.preferred);
    if (is_preferred_subblock(other.weighted_size, other.first_state, preferred.weighted_size,
                              preferred.first_state))
      block.preferred = kIsInTable | index;
  }

  const std::uint32_t block_count = narrow_cast(light_blocks_.size());
  FoundSubblocks found{std::move(references_), Buffer<SweepSubblock>(block_count + others.size())};
  Buffer<std::uint32_t> child_counts(block_count);
  for (std::uint32_t index = 0; index < block_count; ++index) {
    LightBlock& block = light_blocks_[index];
    prefetch_ahead(&block);
    const SweepKey& first = block.first_subblock;
    const StateCount remainder_size = block.untouched_size - first.weighted_size;
    block_sizes_[first.block] = select_value(remainder_size != 0, remainder_size, first.weighted_size);
    block.preferred = select_value(remainder_size != 0, kRemainderReference, block.preferred);
    child_counts[index] = static_cast<std::uint32_t>(block.preferred != index);
    found.subblocks[index] = make_subblock(first, child_counts[index]);
    found.renumbered_size += first.weighted_size * child_counts[index];
  }
  for (std::uint32_t index = 0; index < others.size(); ++index) {
    const SweepKey& other = others[index];
    prefetch_ahead(&other);
    ChildIndex child_index = 1;
    if (other.is_heavy()) {
      found.heavy_subblocks.push_back({block_count + index, tallies.add_subblock(other)});
    } else if (const LightBlock& block = light_blocks_[other.block];
               block.preferred == (kIsInTable | index)) {
      child_index = 0;
      block_sizes_[block.first_subblock.block] = other.weighted_size;
    } else {
      child_index = ++child_counts[other.block];
      found.renumbered_size += other.weighted_size;
    }
    found.subblocks[block_count + index] = make_subblock(other, child_index);
  }
  for (std::uint32_t& reference : found.key_subblocks)
    reference = reference < kIsInTable ? reference : (reference ^ kIsInTable) + block_count;
  return found;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
