#include "refine/fingerprints.h"

#include <array>

namespace dfamin {
namespace {

constexpr std::uint64_t kSymbolDomain = mix_bits(1);
constexpr std::uint64_t kBlockDomain = mix_bits(2);
constexpr std::uint64_t kValueDomain = mix_bits(3);

/// Changes are looked up in groups, so that their cache misses overlap.
constexpr std::size_t kGroupSize = 32;

}  // namespace

Fingerprints::Fingerprints(const Shard& shard, std::span<const EdgeIndex> indexes, std::uint32_t seed)
    : seed_(mix_bits(mix_bits(seed))),
      positions_(shard.local_state_count),
      differences_(std::size_t{shard.local_state_count} + 1, 0),
      is_marked_(differences_.size()),
      is_tracked_(differences_.size()) {
  Buffer<Uint128> symbol_weights;
  for (std::uint32_t symbol = 0; symbol < shard.shape.symbol_count; ++symbol) {
    symbol_weights.push_back(hash_value(symbol, kSymbolDomain));
  }
  local_indexes_.reserve(shard.local_state_count);
  for (const EdgeIndex& edges : indexes) {
    WeightedIndex index{&edges, local_indexes_.size(), {}};
    for (const SymbolSet& set : edges.get_symbol_sets()) {
      Uint128 weight = 0;
      for_each_bit(set.mask, set.first_symbol, [&](std::size_t symbol) { weight += symbol_weights[symbol]; });
      index.weights.push_back(weight);
    }
    indexes_.push_back(std::move(index));
    for (std::size_t position = 0; position < edges.get_position_count(); ++position) {
      const LocalIndex local_index = shard.placement.locate_state(edges.get_state(position)).index;
      positions_[local_index] = local_indexes_.size();
      local_indexes_.push_back(local_index);
    }
  }
}

inline Uint128 Fingerprints::hash_value(std::uint64_t value, std::uint64_t domain) const {
  const std::uint64_t low = mix_bits(value ^ seed_ ^ domain);
  return Uint128{mix_bits(low + seed_)} << 64 | low;
}

inline void Fingerprints::add_to_range(std::size_t position, std::size_t length, Uint128 term) {
  differences_[position] += term;
  differences_[position + length] -= term;
  is_marked_.set_bit(position);
  is_marked_.set_bit(position + length);
}

void Fingerprints::add_value(LocalIndex index, std::uint64_t value) {
  add_to_range(positions_[index], 1, hash_value(value, kValueDomain));
}

void Fingerprints::add_changes(std::span<const Change> changes) {
  for (const WeightedIndex& index : indexes_) {
    for (std::size_t first = 0; first < changes.size(); first += kGroupSize) {
      add_change_group(index, changes.subspan(first, std::min(kGroupSize, changes.size() - first)));
    }
  }
}

// Each of the three dependent accesses (directory, entries, differences) is prefetched for many changes
// before the first of them is used.
void Fingerprints::add_change_group(const WeightedIndex& index, std::span<const Change> changes) {
  const EdgeIndex& edges = *index.edges;
  std::array<Uint128, kGroupSize> block_hashes;
  std::array<std::span<const EdgeIndex::Entry>, kGroupSize> candidates;
  for (const Change& change : changes) edges.prefetch_directory(change.state);
  for (std::size_t change = 0; change < changes.size(); ++change) {
    candidates[change] = edges.find_candidates(changes[change].state);
    __builtin_prefetch(candidates[change].data());
    __builtin_prefetch(candidates[change].data() + candidates[change].size() / 2);
    block_hashes[change] = hash_value(changes[change].block, kBlockDomain);
  }

  constexpr std::size_t kQueueSize = 256;
  std::array<EdgeIndex::Entry, kQueueSize> queued_entries;
  std::array<std::uint32_t, kQueueSize> queued_changes;
  std::size_t queued_count = 0;
  const auto flush_queue = [&] {
    for (std::size_t item = 0; item < queued_count; ++item) {
      const EdgeIndex::Entry entry = queued_entries[item];
      add_to_range(index.first_position + edges.get_position(entry), EdgeIndex::get_length(entry),
                   index.weights[edges.get_symbol_set(entry)] * block_hashes[queued_changes[item]]);
    }
    queued_count = 0;
  };
  for (std::size_t change = 0; change < changes.size(); ++change) {
    edges.for_each_entry(changes[change].state, candidates[change], [&](EdgeIndex::Entry entry) {
      const std::size_t position = index.first_position + edges.get_position(entry);
      // Without a branch, which would be unpredictable while about half of the states are singletons.
      const std::size_t is_needed = static_cast<std::size_t>(is_tracked_.test_bit(position)) |
                                    static_cast<std::size_t>(EdgeIndex::get_length(entry) > 1);
      __builtin_prefetch(&differences_[position * is_needed], 1);
      queued_entries[queued_count] = entry;
      queued_changes[queued_count] = change;
      queued_count += is_needed;
      if (queued_count == kQueueSize) flush_queue();
    });
  }
  flush_queue();
}

}  // namespace dfamin
