#include "refine/fingerprints.h"

#include <array>
#include <numeric>

#include "refine/sort.h"

namespace dfamin {
namespace {

/// The differences of a region take 128 KiB.
constexpr unsigned kMaxRegionBits = 13;
constexpr std::uint32_t kValueWeightCount = 2;
constexpr std::size_t kMinBatchSize = 1024;
/// With one term per this many positions, scanning a whole region costs less than visiting the terms' ends.
constexpr std::size_t kMaxDenseTermSpacing = 12;

template <typename Term>
void add_to_differences(const Term& term, const Uint128* weights, Uint128* differences) {
  const Uint128 product = weights[term.weight_index] * term.factor;
  differences[term.begin] += product;
  differences[term.end] -= product;
}

StateFingerprint truncate_fingerprint(Uint128 sum, std::size_t position) {
  return {static_cast<std::uint64_t>(sum >> 64), static_cast<std::uint32_t>(sum >> 32),
          static_cast<Position>(position)};
}

}  // namespace

Fingerprints::Fingerprints(const Shard& shard, std::uint32_t seed)
    : symbol_weights_(shard.shape.symbol_count + kValueWeightCount),
      is_tracked_((shard.chunks.size() + 1) << shard.chunk_bits),
      region_bits_(std::min(shard.chunk_bits + 1, kMaxRegionBits)),
      bins_((shard.chunks.size() << shard.chunk_bits >> region_bits_) + 1),
      spilled_differences_(bins_.size()),
      differences_((std::size_t{1} << region_bits_) + 1, 0),
      is_marked_(differences_.size()) {
  const auto draw_weight = [counter = pack_pair(seed, 0)]() mutable {
    counter += 2;
    return Uint128{mix_bits(mix_bits(counter))} << 64 | mix_bits(mix_bits(counter + 1));
  };

  std::ranges::generate(symbol_weights_, draw_weight);
  weights_.append(std::span(symbol_weights_).last(kValueWeightCount));
}

void Fingerprints::attach_indexes(std::span<const EdgeIndex> indexes) {
  indexes_ = indexes;
  for (const EdgeIndex& edges : indexes) {
    for (const SymbolSet& set : edges.get_symbol_sets()) {
      Uint128 weight = 0;
      for_each_bit(set.mask, set.first_symbol,
                   [&](std::size_t symbol) { weight += symbol_weights_[symbol]; });
      weights_.push_back(weight);
    }
  }
}

inline void Fingerprints::add_term(Position position, std::uint32_t length, std::uint32_t weight_index,
                                   std::uint32_t factor) {
  const std::size_t region_size = std::size_t{1} << region_bits_;
  const std::uint32_t region = position >> region_bits_;
  const auto begin = static_cast<std::uint16_t>(position & (region_size - 1));
  Buffer<Term>& bin = bins_[region];
  if (bin.empty()) used_regions_.push_back(region);
  __builtin_prefetch(bin.end() + 8, 1);
  bin.push_back({factor, weight_index, begin, static_cast<std::uint16_t>(begin + length)});
  if (bin.end() == bin.begin() + region_size) spill_bin(region);
}

Uint128* Fingerprints::get_spilled_differences(std::size_t region) {
  Buffer<Uint128>& spilled = spilled_differences_[region];
  if (spilled.empty()) {
    spilled.assign(differences_.size(), 0);
    used_regions_.push_back(region);
  }
  return spilled.data();
}

void Fingerprints::move_bin_to_differences(std::size_t region, Uint128* differences) {
  const Uint128* weights = weights_.data();
  for (const Term& term : bins_[region]) add_to_differences(term, weights, differences);
  bins_[region].clear();
}

void Fingerprints::spill_bin(std::size_t region) {
  Uint128* spilled = get_spilled_differences(region);
  for (std::size_t index = 0; index < differences_.size(); index += 4)
    __builtin_prefetch(&spilled[index], 1, 2);
  move_bin_to_differences(region, spilled);
}

void Fingerprints::add_row(Position position, std::span<const BlockId> new_blocks) {
  const Uint128 sum =
      std::inner_product(new_blocks.begin(), new_blocks.end(), symbol_weights_.begin(), Uint128{0});
  Uint128* difference = get_spilled_differences(position >> region_bits_) + position % (1U << region_bits_);
  difference[0] += sum;
  difference[1] -= sum;
}

void Fingerprints::add_value(Position position, std::uint64_t value) {
  if (get_low(value) != 0) add_term(position, 1, 0, get_low(value));
  if (get_high(value) != 0) add_term(position, 1, 1, get_high(value));
}

/// Calls `visit` with batches of the entries that lead from a tracked state to a changed one. A software
/// pipeline: the directory is prefetched two stages ahead, and the entries one.
template <typename Visit>
void Fingerprints::find_changed_entries(const EdgeIndex& edges, Position first_position,
                                        std::span<const Change> changes, Visit visit) const {
  constexpr std::size_t kStageLength = 16;
  // Filtering this many entries without a branch costs less than searching them.
  constexpr std::size_t kMaxFilteredCount = 24;
  const EdgeIndex::EntryFormat format = edges.get_format();
  std::array<std::span<const EdgeIndex::Entry>, kStageLength> candidates;
  const auto prefetch_entries = [&](std::size_t index) {
    const auto entries = candidates[index % kStageLength] = edges.find_candidates(changes[index].state);
    __builtin_prefetch(entries.data());
    __builtin_prefetch(entries.data() + entries.size() / 2);
    __builtin_prefetch(entries.data() + entries.size());
    if (entries.size() <= kMaxFilteredCount) return;
    for (std::size_t offset = 8; offset < std::min<std::size_t>(entries.size(), 96); offset += 8)
      __builtin_prefetch(&entries[offset]);
  };
  for (std::size_t index = 0; index < std::min(2 * kStageLength, changes.size()); ++index) {
    edges.prefetch_directory(changes[index].state);
  }
  for (std::size_t index = 0; index < std::min(kStageLength, changes.size()); ++index)
    prefetch_entries(index);

  std::array<ChangedEntry, 256> batch;
  std::size_t count = 0;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const Change change = changes[index];
    std::span<const EdgeIndex::Entry> entries = candidates[index % kStageLength];
    if (index + 2 * kStageLength < changes.size())
      edges.prefetch_directory(changes[index + 2 * kStageLength].state);
    if (index + kStageLength < changes.size()) prefetch_entries(index + kStageLength);
    if (entries.size() > kMaxFilteredCount) entries = edges.select_entries(change.state, entries);
    for (const EdgeIndex::Entry entry : entries) {
      batch[count] = {entry, change.block};
      count += static_cast<std::size_t>(format.has_target(entry, change.state)) &
               static_cast<std::size_t>(is_tracked_.may_have_set_bit(
                   first_position + format.get_position(entry), EdgeIndex::EntryFormat::get_length(entry)));
      if (count == batch.size()) visit(std::span(batch).first(std::exchange(count, 0)));
    }
  }
  visit(std::span(batch).first(count));
}

void Fingerprints::add_changes(std::span<const Change> changes) {
  std::uint32_t first_weight = kValueWeightCount;
  Position first_position = 0;
  for (const EdgeIndex& edges : indexes_) {
    find_changed_entries(edges, first_position, changes,
                         [=, this, format = edges.get_format()](std::span<const ChangedEntry> batch) {
                           for (const auto [entry, block] : batch) {
                             add_term(first_position + format.get_position(entry),
                                      EdgeIndex::EntryFormat::get_length(entry),
                                      first_weight + format.get_symbol_set(entry), block);
                           }
                         });
    first_weight += edges.get_symbol_sets().size();
    first_position += edges.get_position_count();
  }
}

void Fingerprints::drain_states(absl::FunctionRef<void(std::span<const StateFingerprint>)> visit) {
  sort_distinct_keys(used_regions_);
  for (const std::uint32_t region : used_regions_) {
    if (!spilled_differences_[region].empty()) {
      spill_bin(region);
      bins_[region] = {};
      drain_dense_region(region, std::exchange(spilled_differences_[region], {}).data());
    } else if (bins_[region].size() * kMaxDenseTermSpacing >= differences_.size()) {
      move_bin_to_differences(region, differences_.data());
      drain_dense_region(region, differences_.data());
    } else {
      drain_sparse_region(region);
    }
    if (batch_.size() >= kMinBatchSize || region == used_regions_.back()) {
      visit(batch_);
      batch_.clear();
    }
  }
  used_regions_.clear();
}

void Fingerprints::drain_sparse_region(std::size_t region) {
  // A bit of `used_word_groups` stands for four words of `is_marked_`.
  constexpr std::size_t kGroupBits = 4 * Bitmap::kWordBits;
  static_assert((1U << kMaxRegionBits) / kGroupBits < 64);
  std::uint64_t used_word_groups = 0;
  Uint128* differences = differences_.data();
  for (const Term term : bins_[region]) {
    add_to_differences(term, weights_.data(), differences);
    is_marked_.set_bit(term.begin);
    is_marked_.set_bit(term.end);
    used_word_groups |= std::uint64_t{1} << (term.begin / kGroupBits) | std::uint64_t{1}
                                                                            << (term.end / kGroupBits);
  }
  bins_[region].clear();

  const std::size_t first_position = region << region_bits_;
  const std::size_t word_count = (differences_.size() - 1) / Bitmap::kWordBits + 1;
  Uint128 sum = 0;
  std::size_t run_start = 0;
  const auto visit_mark = [&](std::size_t mark) {
    if (sum != 0) {
      is_tracked_.for_each_set_bit(
          first_position + run_start, first_position + mark,
          [&](std::size_t position) { batch_.push_back(truncate_fingerprint(sum, position)); });
    }
    sum += std::exchange(differences[mark], 0);
    run_start = mark;
  };
  for_each_bit(used_word_groups, 0, [&](std::size_t group) {
    for (std::size_t word = 4 * group; word < std::min(4 * group + 4, word_count); ++word) {
      for_each_bit(std::exchange(is_marked_.get_word(word), 0), word * Bitmap::kWordBits, visit_mark);
    }
  });
}

/// Resets `differences`.
void Fingerprints::drain_dense_region(std::size_t region, Uint128* differences) {
  const std::size_t region_size = differences_.size() - 1;
  const std::size_t group_size = std::min(region_size, Bitmap::kWordBits);
  batch_.resize(batch_.size() + region_size);
  StateFingerprint* output = batch_.end() - region_size;
  Uint128 sum = 0;
  for (std::size_t first = region * region_size; first < (region + 1) * region_size; first += group_size) {
    std::uint64_t tracked_bits =
        is_tracked_.get_word(first / Bitmap::kWordBits) >> (first % Bitmap::kWordBits);
    for (std::size_t position = first; position < first + group_size; ++position, tracked_bits >>= 1) {
      sum += std::exchange(*differences++, 0);
      *output = truncate_fingerprint(sum, position);
      output += static_cast<std::uint64_t>(sum != 0) & tracked_bits;
    }
  }
  *differences = 0;
  batch_.resize(output - batch_.data());
}

}  // namespace dfamin
