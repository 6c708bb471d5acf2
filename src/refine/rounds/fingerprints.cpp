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

/// Collects the runs that lead from a tracked state to a changed one, and adds them in batches.
void Fingerprints::add_index_changes(const EdgeIndex& edges, std::uint32_t first_position,
                                     const Uint128* weights, std::span<const Change> changes) {
  std::array<ChangedRun, 2 * kMaxBatchSize> batch;
  const auto add_batch = [&](ChangedRun* end) {
    // The test is a cache miss of its own, so it pays only if many states are untracked.
    if (tracked_states_.get_count() < differences_.size() / 4 * 3)
      end = remove_untracked_runs({batch.data(), end});
    if (is_dense()) return add_runs<false>({batch.data(), end}, weights);
    add_runs<true>({batch.data(), end}, weights);
  };
  ChangedRun* end = batch.data();
  edges.for_each_run(changes, [&](Change change, EdgeIndex::Run run) {
    *end++ = {first_position + run.first, first_position + run.end, run.symbol_set, change.block};
    if (end == batch.end()) add_batch(std::exchange(end, batch.data()));
  });
  add_batch(end);
}

/// Returns the new end of `batch`.
Fingerprints::ChangedRun* Fingerprints::remove_untracked_runs(std::span<ChangedRun> batch) const {
  ChangedRun* end = batch.data();
  for (const ChangedRun run : batch) {
    *end = run;
    end += static_cast<std::size_t>(
        tracked_states_.get_bitmap().may_have_set_bit(run.first, run.end - run.first));
  }
  return end;
}

template <bool kMarksPositions>
[[gnu::noinline]] void Fingerprints::add_runs(std::span<const ChangedRun> batch, const Uint128* weights) {
  constexpr std::size_t kDistance = 32;
  Uint128* differences = differences_.data();
  // GCC removes calls of a function that only prefetches, unless it is inlined first.
  const auto prefetch_run = [&](std::size_t index) __attribute__((always_inline)) {
    __builtin_prefetch(&differences[batch[index].first], 1);
    __builtin_prefetch(&differences[batch[index].end], 1);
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
    const ChangedRun run = batch[index];
    const Uint128 term = weights[run.symbol_set] * run.block;
    add_term(run.first, term);
    add_term(run.end, -term);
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
