#include "verify/kernels/row_hashes.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "verify/kernels/row_hashes.cpp"
#include <hwy/foreach_target.h>

#include "verify/kernels/linear_hash-inl.h"
#include "verify/kernels/row_expander-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE {

struct HashTerms {
  using Sum = LinearHash;

  HWY_INLINE Sum sum_row(std::span<const StateId> targets) const {
    return hash_targets(hasher, targets.data());
  }
  HWY_INLINE Sum get_change(std::size_t symbol, StateId old_target, StateId target) const {
    return hasher.hash_change(symbol, old_target, target);
  }

  const LinearHasher& hasher;
};

struct ChecksumTerms {
  using Sum = std::uint64_t;

  static HWY_INLINE Sum sum_row(std::span<const StateId> targets) {
    Sum sum = 0;
    for (std::size_t symbol = 0; symbol < targets.size(); ++symbol)
      sum += hash_transition(symbol, targets[symbol]);
    return sum;
  }
  static HWY_INLINE Sum get_change(std::size_t symbol, StateId old_target, StateId target) {
    return hash_transition(symbol, target) - hash_transition(symbol, old_target);
  }
};

/// For a hash of the rows' own targets, which can share the expansion with the checksum.
struct CombinedTerms {
  struct Sum {
    HWY_INLINE Sum operator+(const Sum& other) const {
      return {hash + other.hash, checksum + other.checksum};
    }

    LinearHash hash;
    std::uint64_t checksum;
  };

  HWY_INLINE Sum sum_row(std::span<const StateId> targets) const {
    return {hash_terms.sum_row(targets), ChecksumTerms::sum_row(targets)};
  }
  HWY_INLINE Sum get_change(std::size_t symbol, StateId old_target, StateId target) const {
    return {hash_terms.get_change(symbol, old_target, target),
            ChecksumTerms::get_change(symbol, old_target, target)};
  }

  HashTerms hash_terms;
};

/// Has an expanded row for each level of a walk, and the sum of its `Terms`.
template <typename Terms>
class RowSummer {
 public:
  using Sum = typename Terms::Sum;

  RowSummer(const RowWalk& walk, const StateId* patch_states, Terms terms)
      : expander_(walk, patch_states),
        terms_(terms),
        symbol_count_(walk.get_rows().symbol_count),
        row_stride_((symbol_count_ / kRowPadding + 2) * kRowPadding),
        rows_(kLevelCount * row_stride_, 0) {
    sums_.fill(terms_.sum_row({rows_.data(), symbol_count_}));
  }

  /// Requires the steps in order.
  HWY_INLINE Sum sum_next_row(const WalkStep& step) {
    StateId* targets = &rows_[step.level * row_stride_];
    Sum sum = sums_[step.reference_level];
    const auto add_change = [&](std::size_t symbol, StateId old_target, StateId target)
                                HWY_ATTR { sum = sum + terms_.get_change(symbol, old_target, target); };
    if (!expander_.expand_row(step, &rows_[step.reference_level * row_stride_], targets, add_change))
      sum = terms_.sum_row({targets, symbol_count_});
    return sums_[step.level] = sum;
  }

 private:
  RowExpander<StateId> expander_;
  Terms terms_;
  std::size_t symbol_count_;
  std::size_t row_stride_;  ///< A multiple of a cache line.
  Buffer<StateId> rows_;
  std::array<Sum, kLevelCount> sums_;
};

/// `sum_row(step)` returns the hash of the targets of each step in turn.
HWY_INLINE void hash_steps(const RowWalk& walk, const LinearHasher& hasher, LinearHash* hashes,
                           auto sum_row) {
  for (const WalkStep& step : walk.get_steps()) {
    __builtin_prefetch(&hashes[(&step)[RowWalk::kPrefetchStepCount].row], /*rw=*/1);
    hashes[step.row] = hasher.hash_label(step.label) + sum_row(step);
  }
}

HWY_FLATTEN void sum_hashes(const RowWalk& walk, const StateId* patch_states, const LinearHasher& hasher,
                            LinearHash* hashes) {
  RowSummer<HashTerms> summer(walk, patch_states, {hasher});
  hash_steps(walk, hasher, hashes, [&](const WalkStep& step) HWY_ATTR { return summer.sum_next_row(step); });
}

HWY_FLATTEN std::uint64_t sum_hashes_and_checksum(const RowWalk& walk, const StateId* states,
                                                  const StateId* patch_states, const LinearHasher& hasher,
                                                  LinearHash* hashes) {
  const StateId* own_targets = walk.get_rows().patch_targets.data();
  std::uint64_t checksum = 0;
  const auto add_checksum = [&](const WalkStep& step, std::uint64_t target_terms) HWY_ATTR {
    checksum += get_checksum_factor(states[step.row]) * (hash_label(step.label) + target_terms);
  };
  if (patch_states == own_targets) {
    RowSummer<CombinedTerms> summer(walk, own_targets, {{hasher}});
    hash_steps(walk, hasher, hashes, [&](const WalkStep& step) HWY_ATTR {
      const CombinedTerms::Sum sum = summer.sum_next_row(step);
      add_checksum(step, sum.checksum);
      return sum.hash;
    });
    return checksum;
  }
  RowSummer<HashTerms> hash_summer(walk, patch_states, {hasher});
  RowSummer<ChecksumTerms> checksum_summer(walk, own_targets, {});
  hash_steps(walk, hasher, hashes, [&](const WalkStep& step) HWY_ATTR {
    const LinearHash hash = hash_summer.sum_next_row(step);
    add_checksum(step, checksum_summer.sum_next_row(step));
    return hash;
  });
  return checksum;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

HWY_EXPORT(sum_hashes);
HWY_EXPORT(sum_hashes_and_checksum);

void hash_rows(const RowWalk& walk, std::span<const StateId> patch_states, const LinearHasher& hasher,
               std::span<LinearHash> hashes) {
  HWY_DYNAMIC_DISPATCH(sum_hashes)(walk, patch_states.data(), hasher, hashes.data());
}

std::uint64_t hash_and_checksum_rows(const RowWalk& walk, std::span<const StateId> states,
                                     std::span<const StateId> patch_states, const LinearHasher& hasher,
                                     std::span<LinearHash> hashes) {
  return HWY_DYNAMIC_DISPATCH(sum_hashes_and_checksum)(walk, states.data(), patch_states.data(), hasher,
                                                       hashes.data());
}

std::uint64_t digest_piece(const RowWalk& walk, const Shape& shape, std::span<const StateId> states,
                           DigestFormula formula) {
  Buffer<StateId> window_states;
  std::uint64_t digest = 0;
  walk.visit_states(walk.get_rows().patch_targets, [&](const RowWindow<StateId>& window) {
    window_states.resize(window.steps.size());
    std::ranges::transform(window.steps, window_states.begin(),
                           [&](const WalkStep& step) { return states[step.row]; });
    digest += digest_table(shape, window_states, window.table, formula);
  });
  return digest;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
#endif
