#include "refine/sweep_split/key_table.h"

#include <numeric>

#include "refine/prefetch_ahead.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMinTableBits = 12;
/// A larger table gets three entries for each reserved key at once, because entering the keys again would
/// miss the cache.
constexpr unsigned kMaxCachedTableBits = 16;
constexpr unsigned kMaxTableBits = 31;
/// The table has at least this many entries for each key, and grows by this factor.
constexpr unsigned kSlackBits = 1;
constexpr unsigned kGrowthBits = 2;

/// The high bits select the entry, and the others are the tag.
std::uint32_t hash_key(const SweepKey& key) {
  return get_high((std::rotl(key.fingerprint, 32) + key.block) * 0x9E3779B97F4A7C15);
}

}  // namespace

void KeyTable::grow_table() {
  unsigned table_bits = std::max(table_bits_ + kGrowthBits, kMinTableBits);
  if (table_bits > kMaxCachedTableBits) table_bits = std::max(table_bits, get_bit_width(reserved_count_ * 3));
  if (table_bits > kMaxTableBits) throw std::bad_alloc();
  table_bits_ = table_bits;
  entries_ = {};
  entries_.assign(std::size_t{1} << table_bits, 0);
  const std::uint32_t mask = (1U << table_bits) - 1;
  for (std::uint32_t index = 0; index < keys_.size(); ++index) {
    const std::uint32_t hash = hash_key(keys_[index]);
    std::uint32_t position = hash >> (32 - table_bits);
    while (entries_[position] != 0) position = (position + 1) & mask;
    entries_[position] = hash << table_bits | (index + 1);
  }
}

template <bool kAscend>
void KeyTable::add_keys(std::span<const SweepKey> batch, std::uint32_t* key_indexes) {
  constexpr std::size_t kDistance = 32;
  if (batch.empty()) return;
  std::uint32_t key_count = narrow_cast(keys_.size());
  if ((key_count + batch.size()) << kSlackBits > entries_.size()) grow_table();
  has_entries_ = true;
  keys_.resize(key_count + batch.size());
  SweepKey* const keys = keys_.data();
  std::uint32_t* const entries = entries_.data();
  const unsigned table_bits = table_bits_;
  const std::uint32_t mask = (1U << table_bits) - 1;

  std::array<std::uint32_t, kMaxBatchSize + kDistance> hashes;
  std::array<std::uint32_t, kMaxBatchSize + kDistance> positions;
  std::ranges::transform(batch, hashes.begin(), hash_key);
  std::fill_n(&hashes[batch.size()], kDistance, 0);
  for (std::size_t item = 0; item < batch.size() + kDistance; ++item) {
    positions[item] = hashes[item] >> (32 - table_bits);
    hashes[item] <<= table_bits;
  }
  for (std::size_t item = 0; item < kDistance; ++item) __builtin_prefetch(&entries[positions[item]]);
  for (std::size_t item = 0; item < batch.size(); ++item) {
    __builtin_prefetch(&entries[positions[item + kDistance]]);
    const SweepKey& key = batch[item];
    const std::uint32_t tag = hashes[item];
    for (std::uint32_t position = positions[item];; position = (position + 1) & mask) {
      const std::uint32_t entry = entries[position];
      if (entry == 0) {
        key_indexes[item] = key_count;
        prefetch_ahead(&keys[key_count]);
        keys[key_count] = key;
        entries[position] = tag | ++key_count;
        break;
      }
      const std::uint32_t index = (entry ^ tag) - 1;
      if (index < mask && keys[index].fingerprint == key.fingerprint && keys[index].block == key.block) {
        key_indexes[item] = index;
        kAscend ? keys[index].add_members(key) : keys[index].merge_key(key);
        break;
      }
    }
  }
  keys_.resize(key_count);
}

template void KeyTable::add_keys<false>(std::span<const SweepKey>, std::uint32_t*);
template void KeyTable::add_keys<true>(std::span<const SweepKey>, std::uint32_t*);

void KeyTable::append_keys(std::span<const SweepKey> batch, std::uint32_t* key_indexes) {
  std::iota(key_indexes, key_indexes + batch.size(), narrow_cast(keys_.size()));
  keys_.append(batch);
}

void KeyTable::clear_keys() {
  keys_.clear();
  if (std::exchange(has_entries_, false)) std::ranges::fill(entries_, 0);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
