#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "automaton/types.h"
#include "base/bits.h"
#include "base/typed_index.h"
#include "shard/rank_shares.h"

namespace dfamin {

inline constexpr Rank kNoRank = std::numeric_limits<Rank>::max();
inline constexpr Rank kMaxRankCount = 16384;

/// The index of a state in the per-state arrays of the rank that owns it. It ascends with the state.
using LocalIndex = TypedIndex<struct LocalIndexTag>;

struct StateLocation {
  Rank rank = 0;
  LocalIndex index{};
};

/// Assigns the chunks of an automaton to ranks. Immutable, so the ranks of a node share one instance.
///
/// Short runs of chunks are assigned to shards in cycles, and a job starts with one shard per rank. When a
/// rank is lost its shard becomes vacant, and the chunks of vacant shards are spread over all others by
/// hashing. So a survivor keeps every chunk that it had, and the lost work spreads over all survivors. A
/// shard with less than a full share skips some of the cycles.
class Placement {
 public:
  /// `shard_ranks[s]` is the rank of shard s, or kNoRank if it is vacant. Each rank occurs exactly once.
  /// `shard_shares` includes the vacant shards. If it is empty, all shares are full.
  Placement(const Shape& shape, std::span<const Rank> shard_ranks,
            std::vector<MemoryShare> shard_shares = {});
  /// Assigns shard r to rank r.
  Placement(const Shape& shape, Rank rank_count);

  const Shape& get_shape() const { return shape_; }
  void set_start_state(StateNumber start_state) { shape_.start_state = start_state; }
  unsigned get_chunk_bits() const { return chunk_bits_; }
  std::uint32_t get_chunk_count() const { return static_cast<std::uint32_t>(chunk_locations_.size()); }
  /// The largest number of chunks that one rank owns.
  std::uint32_t get_max_owned_count() const { return max_owned_count_; }

  /// For the work that is assigned by a hash instead of by state.
  const RankShares& get_shares() const { return shares_; }

  StateNumber get_first_state(StateNumber chunk) const { return chunk << chunk_bits_; }

  StateLocation locate_state(StateNumber state) const {
    const StateLocation chunk = chunk_locations_[state >> chunk_bits_];
    return {chunk.rank, chunk.index.add_offset(get_low_bits(state) & ((1U << chunk_bits_) - 1))};
  }

 private:
  Shape shape_;
  unsigned chunk_bits_;
  std::uint32_t max_owned_count_ = 0;
  RankShares shares_;
  std::vector<StateLocation> chunk_locations_;  ///< The location of the first state of each chunk.
};

}  // namespace dfamin
