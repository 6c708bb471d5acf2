#include "refine/rounds/fingerprints.h"

#include <array>
#include <numeric>

#include "base/sort.h"
#include "refine/prefetch_ahead.h"
#include "refine/spilled_arrays.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// With one mark per this many positions, scanning all positions costs less than visiting the marks.
constexpr std::size_t kMaxDenseMarkSpacing = 8;
constexpr std::size_t kWordBits = Bitmap::kWordBits;
/// A rank with less memory divides its positions into up to 2^kSliceCountBits slices.
constexpr std::uint64_t kMinUnslicedBytesPerState = 72;
constexpr unsigned kSliceCountBits = 4;

enum CoefficientIndex { kUnit, kLowHalf, kHighHalf, kFirstSymbolSet };

}  // namespace

/// Collects drained states for a Visitor.
class Fingerprints::StateBatch {
 public:
  explicit StateBatch(Visitor visit) : visit_(visit) {}

  StateFingerprint* get_start() { return states_.data(); }

  /// `end` follows the collected states. Returns where up to kWordBits more can be written.
  StateFingerprint* make_room(StateFingerprint* end) {
    if (end <= states_.end() - kWordBits) return end;
    flush_states(end);
    return states_.data();
  }

  void flush_states(const StateFingerprint* end) const { visit_({states_.data(), end}); }

 private:
  Visitor visit_;
  std::array<StateFingerprint, kMaxBatchSize> states_;
};

Fingerprints::Fingerprints(const Shard& shard, const FingerprintCoefficients& coefficients,
                           const SplittableStates& tracked_states)
    : total_position_count_(((shard.chunks.size() << shard.chunk_bits) / kWordBits + 1) * kWordBits),
      tracked_states_(tracked_states),
      coefficients_(coefficients),
      term_coefficients_{1, coefficients.hash_value(1), coefficients.hash_value(pack_pair(1, 0))} {
  if (!lacks_memory(shard, kMinUnslicedBytesPerState)) return;
  slice_bits_ = std::max(
      {get_bit_width(total_position_count_ >> kSliceCountBits), shard.chunk_bits, get_bit_width(kWordBits)});
  deferred_terms_.emplace(shard.memory, (total_position_count_ >> slice_bits_) + 1);
  position_count_ = (std::size_t{1} << slice_bits_) + kWordBits;
}

void Fingerprints::attach_indexes(std::span<const EdgeIndex> indexes) {
  indexes_ = indexes;
  for (const EdgeIndex& edges : indexes) {
    for (const SymbolSet& set : edges.get_symbol_sets()) {
      Uint128 coefficient = 0;
      for_each_bit(set.mask, set.first_symbol, [&](std::size_t symbol) {
        coefficient += coefficients_.get_symbol_coefficients()[symbol];
      });
      term_coefficients_.push_back(coefficient);
    }
  }
}

void Fingerprints::add_row(Position position, std::span<const StateId> child_indexes) {
  add_to_state(position, std::inner_product(child_indexes.begin(), child_indexes.end(),
                                            coefficients_.get_symbol_coefficients().begin(), Uint128{0}));
}

void Fingerprints::add_value(Position position, std::uint64_t value) {
  if (deferred_terms_) {
    defer_term(position, position + 1, &term_coefficients_[kLowHalf], get_low(value));
    return defer_term(position, position + 1, &term_coefficients_[kHighHalf], get_high(value));
  }
  add_to_state(position, coefficients_.hash_value(value));
  // Callers visit the chunks in order, but not the positions within them.
  prefetch_to_l2(differences_.data() +
                 std::min<std::size_t>(position + (std::size_t{1} << kMaxChunkBits), position_count_));
}

void Fingerprints::add_changes(std::span<const ChildChange> changes) {
  if (changes.empty()) return;
  std::array<ChangedRun, 2 * kMaxBatchSize> runs;
  ChangedRun* end = runs.data();
  const Uint128* coefficients = term_coefficients_.data() + kFirstSymbolSet;
  std::uint32_t first_position = 0;
  for (const EdgeIndex& edges : indexes_) {
    edges.for_each_run(changes,
                       [&, coefficients, first_position](const ChildChange& change, EdgeIndex::Run run) {
                         *end++ = {first_position + run.first, first_position + run.end,
                                   &coefficients[run.symbol_set], change.child_index};
                         if (end == runs.end()) add_runs({runs.data(), std::exchange(end, runs.data())});
                       });
    coefficients += edges.get_symbol_sets().size();
    first_position += edges.get_position_count();
  }
  add_runs({runs.data(), end});
}

std::span<Fingerprints::ChangedRun> Fingerprints::remove_untracked_runs(std::span<ChangedRun> runs) const {
  ChangedRun* end = runs.data();
  for (const ChangedRun run : runs) {
    *end = run;
    end += static_cast<std::size_t>(
        tracked_states_.get_bitmap().may_have_set_bit(run.first, run.end - run.first));
  }
  return {runs.data(), end};
}

void Fingerprints::add_runs(std::span<ChangedRun> runs) {
  // The test is a cache miss of its own, so it pays only if many states are untracked.
  if (tracked_states_.get_count() < total_position_count_ / 4 * 3) runs = remove_untracked_runs(runs);
  if (deferred_terms_) {
    for (const ChangedRun& run : runs) defer_term(run.first, run.end, run.coefficient, run.value);
    return;
  }
  allocate_differences();
  if (is_dense()) return add_terms<false>(runs);
  add_terms<true>(runs);
}

template <bool kMarksPositions>
[[gnu::noinline]] void Fingerprints::add_terms(std::span<const ChangedRun> runs) {
  constexpr std::size_t kDistance = 32;
  Uint128* differences = differences_.data();
  // As prefetch_to_l2. GCC removes calls of a function that only prefetches, unless it is inlined first.
  const auto prefetch_run = [&](std::size_t index) __attribute__((always_inline)) {
    __builtin_prefetch(&differences[runs[index].first], /*rw=*/0, /*locality=*/1);
    __builtin_prefetch(&differences[runs[index].end], /*rw=*/0, /*locality=*/1);
  };
  for (std::size_t index = 0; index < std::min(kDistance, runs.size()); ++index) prefetch_run(index);
  marks_.resize(marks_.size() + 2 * runs.size());
  std::uint32_t* mark = marks_.end() - 2 * runs.size();
  const auto add_term = [&](std::uint32_t position, Uint128 term) {
    if constexpr (kMarksPositions) {
      *mark = position;
      mark += static_cast<std::size_t>(static_cast<std::uint64_t>(differences[position]) == 0);
    }
    differences[position] += term;
  };
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (index + kDistance < runs.size()) prefetch_run(index + kDistance);
    const ChangedRun run = runs[index];
    const Uint128 term = *run.coefficient * run.value;
    add_term(run.first, term);
    add_term(run.end, -term);
  }
  marks_.resize(mark - marks_.data());
}

void Fingerprints::add_to_state(std::uint32_t position, Uint128 term) {
  if (deferred_terms_) return defer_term(position, position + 1, &term_coefficients_[kUnit], term);
  add_to_range(position, position + 1, term);
}

void Fingerprints::defer_term(std::uint32_t first, std::uint32_t end, const Uint128* coefficient,
                              Uint128 factor) {
  for (std::uint16_t shift = 0; factor != 0; factor >>= 32, shift += 32) {
    deferred_terms_->add_term(first >> slice_bits_,
                              {first & ((1U << slice_bits_) - 1), narrow_cast<std::uint16_t>(end - first),
                               shift, narrow_cast(coefficient - term_coefficients_.data()),
                               get_low_bits(static_cast<std::uint64_t>(factor))});
  }
}

void Fingerprints::add_deferred_terms(std::span<const FingerprintTerm> terms) {
  for (const FingerprintTerm& term : terms) {
    add_to_range(term.first, term.first + term.length,
                 term_coefficients_[term.coefficient_index] * term.factor << term.shift);
  }
}

void Fingerprints::add_to_range(std::uint32_t first, std::uint32_t end, Uint128 term) {
  allocate_differences();
  differences_[first] += term;
  differences_[end] -= term;
  if (!is_dense()) marks_.append(std::array{first, end});
}

void Fingerprints::release_memory() {
  if (differences_.size() != position_count_) return;
  if (!marks_.empty()) {
    if (std::cmp_less(std::ranges::count(differences_, 0), position_count_ / 2)) return;
    marks_.clear();
    for (std::size_t position = 0; position < position_count_; ++position) {
      if (differences_[position] == 0) continue;
      differences_[marks_.size()] = differences_[position];
      marks_.push_back(narrow_cast(position));
    }
  }
  differences_.resize(marks_.size());
  differences_.shrink_to_fit();
}

void Fingerprints::allocate_differences() {
  if (differences_.size() == position_count_) return;
  const Buffer<Uint128> marked = std::exchange(differences_, Buffer<Uint128>(position_count_, 0));
  for (std::size_t index = 0; index < marked.size(); ++index) differences_[marks_[index]] = marked[index];
}

bool Fingerprints::is_dense() const { return marks_.size() * kMaxDenseMarkSpacing >= position_count_; }

void Fingerprints::drain_states(Visitor visit) {
  if (!deferred_terms_) return drain_slice(0, visit);
  for (std::size_t first = 0; first < total_position_count_; first += std::size_t{1} << slice_bits_) {
    deferred_terms_->take_terms(first >> slice_bits_,
                                std::bind_front(&Fingerprints::add_deferred_terms, this));
    if (!marks_.empty()) drain_slice(first, visit);
  }
}

void Fingerprints::drain_slice(std::size_t first_position, Visitor visit) {
  if (!marks_.empty()) allocate_differences();
  StateBatch batch(visit);
  if (is_dense()) {
    drain_all_positions(first_position, batch);
  } else {
    drain_marked_positions(first_position, batch);
  }
  marks_.clear();
}

void Fingerprints::drain_marked_positions(std::size_t first_position, StateBatch& batch) {
  sort_distinct_keys(marks_);
  StateFingerprint* end = batch.get_start();
  Uint128 sum = 0;
  for (std::size_t index = 0; index < marks_.size(); ++index) {
    __builtin_prefetch(&differences_[marks_[std::min(index + 2 * kPrefetchDistance, marks_.size() - 1)]], 1);
    sum += std::exchange(differences_[marks_[index]], 0);
    if (sum == 0) continue;  // As it is at the last mark.
    tracked_states_.get_bitmap().for_each_set_bit(
        first_position + marks_[index], first_position + marks_[index + 1], [&](std::size_t position) {
          *end = StateFingerprint::truncate_sum(sum, position);
          end = batch.make_room(end + 1);
        });
  }
  batch.flush_states(end);
}

void Fingerprints::drain_all_positions(std::size_t first_position, StateBatch& batch) {
  StateFingerprint* end = batch.get_start();
  Uint128* difference = differences_.data();
  Uint128 sum = 0;
  const std::size_t end_position = std::min(first_position + position_count_, total_position_count_);
  for (std::size_t first = first_position; first < end_position; first += kWordBits) {
    std::uint64_t tracked_bits = tracked_states_.get_bitmap().get_word(first / kWordBits);
#pragma GCC unroll 8
    for (std::size_t offset = 0; offset < kWordBits; ++offset, tracked_bits >>= 1) {
      if (offset % 4 == 0) prefetch_ahead(difference);
      sum += std::exchange(*difference++, 0);
      *end = StateFingerprint::truncate_sum(sum, first + offset);
      end += static_cast<std::uint64_t>(sum != 0) & tracked_bits;
    }
    end = batch.make_room(end);
  }
  batch.flush_states(end);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
