// Whether a key is new is unpredictable, so the main loops of this file do not branch on it.
#include "refine/split/key_combiner.h"

#include "base/sort.h"
#include "refine/prefetch_ahead.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMinTableBits = 10;
constexpr unsigned kMaxTableBits = 21;
/// A table with this many entries for each key is freed.
constexpr std::size_t kMaxTableSlack = 32;
constexpr unsigned kIndexBits = 24;

/// The high bits of a hash select the slot, and the low ones are the tag.
std::uint32_t encode_entry(std::uint32_t hash, std::uint32_t key_index) {
  return (hash << kIndexBits) + key_index;
}

}  // namespace

void KeyCombiner::add_keys(std::span<const Key> batch, std::uint32_t* key_indexes) {
  // A narrow round uses a prefix of the table, which stays in the cache.
  const unsigned table_bits = std::clamp<unsigned>(
      get_bit_width(std::max(previous_key_count_, keys_.size())) + 1, kMinTableBits, kMaxTableBits);
  if (table_.size() >> table_bits == 0) table_.assign(std::size_t{1} << table_bits, 0);
  std::array<std::uint32_t, kMaxBatchSize> hashes;
  const auto get_entry = [&, table = table_.data()](std::size_t index) -> std::uint32_t& {
    return table[hashes[index] >> (32 - table_bits)];
  };
#pragma GCC unroll 4
  for (std::size_t index = 0; index < batch.size(); ++index) {
    hashes[index] = hash_to_slot(fold_pair(batch[index].fingerprint[0], batch[index].sort_key), 32);
    __builtin_prefetch(&get_entry(index));
  }

  const std::uint32_t old_count = narrow_cast(keys_.size());
  keys_.reserve(previous_key_count_ + kMaxBatchSize);
  keys_.resize(old_count + batch.size());
  Key* keys = keys_.data();
  keys[old_count] = {.tail = 2};  // Equal to no key of `batch`.
#pragma GCC unroll 4
  for (std::size_t index = 0; index < batch.size(); ++index) {
    key_indexes[index] = std::min(get_entry(index) - encode_entry(hashes[index], 0), old_count);
    __builtin_prefetch(&keys[key_indexes[index]], 1);
  }

  // First the keys of earlier batches, where no comparison waits for another. The rest are mostly distinct.
  std::array<std::uint32_t, kMaxBatchSize> misses;
  std::size_t miss_count = 0;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < batch.size(); ++index) {
    Key& key = keys[key_indexes[index]];
    const bool is_hit = key.has_same_subblock(batch[index]);
    key.weighted_size += select_value<StateCount>(is_hit, batch[index].weighted_size, 0U);
    misses[miss_count] = narrow_cast(index);
    miss_count += static_cast<std::size_t>(!is_hit);
  }

  std::uint32_t key_count = old_count;
  for (const std::uint32_t index : std::span(misses).first(miss_count)) {
    std::uint32_t key_index = get_entry(index) - encode_entry(hashes[index], 0);
    if (key_index - old_count < key_count - old_count && keys[key_index].has_same_subblock(batch[index])) {
      keys[key_index].weighted_size += batch[index].weighted_size;
    } else {
      key_index = key_count++;
      prefetch_ahead(&keys[key_index]);
      keys[key_index] = batch[index];
      get_entry(index) = encode_entry(hashes[index], key_index);
    }
    key_indexes[index] = key_index;
  }
  keys_.resize(key_count);
}

Buffer<Key> KeyCombiner::take_keys() {
  previous_key_count_ = keys_.size();
  if (table_.size() > kMaxTableSlack * std::max<std::size_t>(keys_.size(), 1U << kMinTableBits)) table_ = {};
  keys_.shrink_to_fit();
  return std::move(keys_);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
