#pragma once

#include "refine/input_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Counts in a few chunks of the input. The functions apply to the sum over all ranks.
struct RowSample {
  RowSample operator+(const RowSample& other) const {
    return {patch_count + other.patch_count, row_count + other.row_count, target_count + other.target_count,
            range_count + other.range_count};
  }

  /// A whole chunk of a rule set has 1 to 6 targets per row, and a few hundred of its rows up to 22.
  bool has_shared_targets() const {
    constexpr std::uint64_t kMaxTargetsPerRow = 12;
    return target_count <= kMaxTargetsPerRow * row_count;
  }

  /// Rule sets have 0.06 to 0.7 ranges per row, and shuffled chains 1.4. See journal/sweep-rounds.md.
  bool has_clustered_targets() const { return range_count <= row_count; }

  std::uint64_t patch_count = 0;  ///< In one chunk of each rank.
  // In rows that do not depend on the ranks:
  std::uint64_t row_count = 0;
  std::uint64_t target_count = 0;  ///< The distinct ones of each chunk.
  std::uint64_t range_count = 0;   ///< The same for the aligned ranges of states that share a cache line.
};

/// Returns the part of this rank.
RowSample sample_rows(const Shard& shard, InputRows& input);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
