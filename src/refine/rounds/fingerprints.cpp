#include "refine/rounds/fingerprints.h"

#include <array>
#include <numeric>

#include "refine/sort.h"
#include "refine/weights.h"
#include "shard/lookup.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kValueWeightCount = 3;
/// With one mark per this many positions, scanning all positions costs less than visiting the marks.
constexpr std::size_t kMaxDenseMarkSpacing = 8;

StateFingerprint truncate_fingerprint(Uint128 sum, std::size_t position) {
  return {static_cast<std::uint64_t>(sum >> 64), static_cast<std::uint32_t>(sum >> 32),
          static_cast<Position>(position)};
}

}  // namespace

Fingerprints::Fingerprints(const Shard& shard, const RefineOptions& options,
                           const SplittableStates& tracked_states)
    : symbol_weights_(shard.shape.symbol_count + kValueWeightCount),
      differences_(((shard.chunks.size() << shard.chunk_bits) / Bitmap::kWordBits + 1) * Bitmap::kWordBits,
                   0),
      tracked_states_(tracked_states) {
  for (std::size_t index = 0; index < symbol_weights_.size(); ++index)
    symbol_weights_[index] = draw_weight(options, index);
}

void Fingerprints::attach_indexes(std::span<const EdgeIndex> indexes) {
  indexes_ = indexes;
  for (const EdgeIndex& edges : indexes) {
    for (const SymbolSet& set : edges.get_symbol_sets()) {
      Uint128 weight = 0;
      for_each_bit(set.mask, set.first_symbol,
                   [&](std::size_t symbol) { weight += symbol_weights_[symbol]; });
      set_weights_.push_back(weight);
    }
  }
}

bool Fingerprints::is_dense() const { return marks_.size() * kMaxDenseMarkSpacing >= differences_.size(); }

void Fingerprints::add_to_state(std::uint32_t position, Uint128 term) {
  differences_[position] += term;
  differences_[position + 1] -= term;
  if (!is_dense()) marks_.append(std::array{position, position + 1});
}

void Fingerprints::add_row(Position position, std::span<const BlockId> new_blocks) {
  add_to_state(position,
               std::inner_product(new_blocks.begin(), new_blocks.end(), symbol_weights_.begin(), Uint128{0}));
}

void Fingerprints::add_value(Position position, std::uint64_t value, Label label) {
  const auto weights = std::span(symbol_weights_).last(kValueWeightCount);
  // Callers visit the chunks in order, but not the positions within them.
  prefetch_to_l2(differences_.data() +
                 std::min<std::size_t>(position + (std::size_t{1} << kMaxChunkBits), differences_.size()));
  add_to_state(position, weights[0] * label + weights[1] * get_high(value) + weights[2] * get_low(value));
}

void Fingerprints::add_changes(std::span<const Change> changes) {
  const Uint128* weights = set_weights_.data();
  std::uint32_t first_position = 0;
  for (const EdgeIndex& edges : indexes_) {
    add_index_changes(edges, first_position, weights, changes);
    weights += edges.get_symbol_sets().size();
    first_position += edges.get_position_count();
  }
}

/// Collects the entries that lead from a tracked state to a changed one, and adds them in batches.
void Fingerprints::add_index_changes(const EdgeIndex& edges, std::uint32_t first_position,
                                     const Uint128* weights, std::span<const Change> changes) {
  const EdgeIndex::EntryFormat format = edges.get_format();
  std::array<std::span<const EdgeIndex::Entry>, EdgeIndex::kMaxLookupCount> ranges;
  std::array<ChangedEntry, 2 * kMaxBatchSize> batch;
  const auto add_batch = [&](ChangedEntry* end) {
    // The test is a cache miss of its own, so it pays only if many states are untracked.
    if (tracked_states_.get_count() < differences_.size() / 4 * 3)
      end = remove_untracked_entries({batch.data(), end}, format, first_position);
    if (is_dense()) return add_entries<false>({batch.data(), end}, format, first_position, weights);
    add_entries<true>({batch.data(), end}, format, first_position, weights);
  };
  ChangedEntry* end = batch.data();
  for (std::size_t first = 0; first < changes.size(); first += ranges.size()) {
    const auto group = changes.subspan(first, std::min(ranges.size(), changes.size() - first));
    edges.find_entries(group, ranges.data());
    for (std::size_t index = 0; index < group.size(); ++index) {
      const Change change = group[index];
      const EdgeIndex::Entry last_entry = format.get_last_entry(change.state);
      if (ranges[index].empty() || !format.has_target(ranges[index][0], change.state)) continue;
      for (const EdgeIndex::Entry entry : ranges[index]) {
        if (entry > last_entry) break;
        *end++ = {entry, change.block};
        if (end == batch.end()) add_batch(std::exchange(end, batch.data()));
      }
    }
  }
  add_batch(end);
}

/// Returns the new end of `batch`.
Fingerprints::ChangedEntry* Fingerprints::remove_untracked_entries(std::span<ChangedEntry> batch,
                                                                   EdgeIndex::EntryFormat format,
                                                                   std::uint32_t first_position) const {
  ChangedEntry* end = batch.data();
  for (const ChangedEntry changed : batch) {
    *end = changed;
    end += static_cast<std::size_t>(
        tracked_states_.get_bitmap().may_have_set_bit(first_position + format.get_position(changed.entry),
                                                      EdgeIndex::EntryFormat::get_length(changed.entry)));
  }
  return end;
}

template <bool kMarksPositions>
[[gnu::noinline]] void Fingerprints::add_entries(std::span<const ChangedEntry> batch,
                                                 EdgeIndex::EntryFormat format, std::uint32_t first_position,
                                                 const Uint128* weights) {
  constexpr std::size_t kDistance = 32;
  Uint128* differences = differences_.data();
  const auto get_position = [&](std::size_t index) {
    return first_position + format.get_position(batch[index].entry);
  };
  // GCC removes calls of a function that only prefetches, unless it is inlined first.
  const auto prefetch_run = [&](std::size_t index) __attribute__((always_inline)) {
    __builtin_prefetch(&differences[get_position(index)], 1);
    __builtin_prefetch(
        &differences[get_position(index) + EdgeIndex::EntryFormat::get_length(batch[index].entry)], 1);
  };
  for (std::size_t index = 0; index < std::min(kDistance, batch.size()); ++index) prefetch_run(index);
  marks_.resize(marks_.size() + 2 * batch.size());
  std::uint32_t* mark = marks_.end() - 2 * batch.size();
  const auto add_term = [&](std::uint32_t position, Uint128 term) {
    if constexpr (kMarksPositions) {
      *mark = position;
      mark += static_cast<std::size_t>(static_cast<std::uint64_t>(differences[position]) == 0);
    }
    differences[position] += term;
  };
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (index + kDistance < batch.size()) prefetch_run(index + kDistance);
    const auto [entry, block] = batch[index];
    const Uint128 term = weights[format.get_symbol_set(entry)] * block;
    const std::uint32_t position = get_position(index);
    add_term(position, term);
    add_term(position + EdgeIndex::EntryFormat::get_length(entry), -term);
  }
  marks_.resize(mark - marks_.data());
}

void Fingerprints::drain_states(Visitor visit) {
  if (is_dense()) {
    drain_all_positions(visit);
  } else {
    drain_marked_positions(visit);
  }
  marks_.clear();
}

void Fingerprints::drain_marked_positions(Visitor visit) {
  sort_distinct_keys(marks_);
  std::array<StateFingerprint, kMaxBatchSize> batch;
  StateFingerprint* end = batch.data();
  Uint128 sum = 0;
  for (std::size_t index = 0; index < marks_.size(); ++index) {
    __builtin_prefetch(&differences_[marks_[std::min(index + 2 * kPrefetchDistance, marks_.size() - 1)]], 1);
    sum += std::exchange(differences_[marks_[index]], 0);
    if (sum == 0) continue;  // As it is at the last mark.
    tracked_states_.get_bitmap().for_each_set_bit(marks_[index], marks_[index + 1],
                                                  [&](std::size_t position) {
                                                    *end++ = truncate_fingerprint(sum, position);
                                                    if (end == batch.end())
                                                      visit({batch.data(), std::exchange(end, batch.data())});
                                                  });
  }
  visit({batch.data(), end});
}

void Fingerprints::drain_all_positions(Visitor visit) {
  std::array<StateFingerprint, kMaxBatchSize> batch;
  StateFingerprint* end = batch.data();
  Uint128* difference = differences_.data();
  Uint128 sum = 0;
  for (std::size_t first = 0; first < differences_.size(); first += Bitmap::kWordBits) {
    std::uint64_t tracked_bits = tracked_states_.get_bitmap().get_word(first / Bitmap::kWordBits);
    for (std::size_t position = first; position < first + Bitmap::kWordBits; ++position, tracked_bits >>= 1) {
      sum += std::exchange(*difference++, 0);
      *end = truncate_fingerprint(sum, position);
      end += static_cast<std::uint64_t>(sum != 0) & tracked_bits;
    }
    if (end > batch.end() - Bitmap::kWordBits) visit({batch.data(), std::exchange(end, batch.data())});
  }
  visit({batch.data(), end});
}

}  // namespace dfamin
