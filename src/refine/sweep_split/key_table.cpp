#include "refine/sweep_split/key_table.h"

#include <numeric>

#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMinTableBits = 12;
constexpr unsigned kMaxTableBits = 31;
/// The table has at least this many entries for each key, and grows by this factor.
constexpr unsigned kSlackBits = 1;
constexpr unsigned kGrowthBits = 2;

/// The high bits select the entry. The low half is 0 except for the bits of the tag.
std::uint64_t hash_key(const SweepKey& key, unsigned table_bits) {
  const std::uint64_t hash = (std::rotl(key.fingerprint, 32) + key.block) * 0x9E3779B97F4A7C15;
  return hash >> (64 - table_bits) << 32 | get_low_bits(hash) >> table_bits << table_bits;
}

}  // namespace

void KeyTable::resize_table(unsigned table_bits) {
  if (table_bits > kMaxTableBits) throw std::bad_alloc();
  table_bits_ = table_bits;
  entries_ = {};
  entries_.assign(std::size_t{1} << table_bits, 0);
  const std::uint32_t mask = (1U << table_bits) - 1;
  for (std::uint32_t index = 0; index < keys_.size(); ++index) {
    const std::uint64_t hash = hash_key(keys_[index], table_bits);
    std::uint32_t position = get_high(hash);
    while (entries_[position] != 0) position = (position + 1) & mask;
    entries_[position] = get_low(hash) | (index + 1);
  }
}

void KeyTable::add_keys(std::span<const SweepKey> batch, std::uint32_t* key_indexes) {
  if (batch.empty()) return;
  std::uint32_t key_count = narrow_cast(keys_.size());
  if ((key_count + batch.size()) << kSlackBits > entries_.size())
    resize_table(std::max(table_bits_ + kGrowthBits, kMinTableBits));
  has_entries_ = true;
  keys_.resize(key_count + batch.size());
  SweepKey* const keys = keys_.data();
  std::uint32_t* const entries = entries_.data();
  const unsigned table_bits = table_bits_;
  const std::uint32_t mask = (1U << table_bits) - 1;

  std::array<std::uint64_t, kMaxBatchSize> hashes;
  for (std::size_t item = 0; item < batch.size(); ++item) {
    hashes[item] = hash_key(batch[item], table_bits);
    prefetch_to_l2(&entries[get_high(hashes[item])]);
  }
  for (const std::uint64_t hash : std::span(hashes).first(batch.size()))
    __builtin_prefetch(&keys[std::min((entries[get_high(hash)] ^ get_low(hash)) - 1, key_count)], 1);
  for (std::size_t item = 0; item < batch.size(); ++item) {
    const SweepKey& key = batch[item];
    const std::uint32_t tag = get_low(hashes[item]);
    for (std::uint32_t position = get_high(hashes[item]);; position = (position + 1) & mask) {
      const std::uint32_t entry = entries[position];
      if (entry == 0) {
        key_indexes[item] = key_count;
        keys[key_count] = key;
        entries[position] = tag | ++key_count;
        break;
      }
      const std::uint32_t index = (entry ^ tag) - 1;
      if (index < mask && keys[index].fingerprint == key.fingerprint && keys[index].block == key.block) {
        key_indexes[item] = index;
        keys[index].merge_key(key);
        break;
      }
    }
  }
  keys_.resize(key_count);
}

void KeyTable::append_keys(std::span<const SweepKey> batch, std::uint32_t* key_indexes) {
  std::iota(key_indexes, key_indexes + batch.size(), narrow_cast(keys_.size()));
  keys_.append(batch);
}

void KeyTable::clear_keys() {
  keys_.clear();
  if (std::exchange(has_entries_, false)) std::ranges::fill(entries_, 0);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
