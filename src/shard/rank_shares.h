#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collective/communicator.h"

namespace dfamin {

/// From 1 to kFullShare. A rank holds states and blocks in proportion to it.
using MemoryShare = std::uint8_t;
inline constexpr MemoryShare kFullShare = 16;

/// Divides the numbers of `bit_count` bits, at most 32, into one range per rank, in proportion to the ranks'
/// shares. The ranges ascend with the rank.
class RankShares {
 public:
  RankShares() = default;
  explicit RankShares(std::span<const MemoryShare> shares) {
    for (const MemoryShare share : shares) {
      slot_ranks_.insert(slot_ranks_.end(), share, static_cast<std::uint16_t>(get_rank_count()));
      first_slots_.push_back(slot_ranks_.size());
    }
  }

  Rank get_rank_count() const { return static_cast<Rank>(first_slots_.size() - 1); }
  MemoryShare get_share(Rank rank) const { return first_slots_[rank + 1] - first_slots_[rank]; }

  Rank find_owner(std::uint64_t value, unsigned bit_count) const {
    return slot_ranks_[value * slot_ranks_.size() >> bit_count];
  }
  /// Divides `item_count` items of about equal size in the same way.
  Rank find_item_owner(std::uint64_t item, std::uint64_t item_count) const {
    return find_owner(((2 * item + 1) << 31) / item_count, 32);
  }

  /// For `rank` equal to the rank count, returns 2^`bit_count`.
  std::uint64_t get_first_value(Rank rank, unsigned bit_count) const {
    return ((first_slots_[rank] << bit_count) + slot_ranks_.size() - 1) / slot_ranks_.size();
  }

 private:
  std::vector<std::uint16_t> slot_ranks_;  ///< Each rank, repeated as often as its share.
  std::vector<std::uint64_t> first_slots_{0};
};

}  // namespace dfamin
