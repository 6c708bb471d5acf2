#pragma once

#include "refine/edge_index.h"

namespace dfamin {

/// A Rank in lists that have an element per edge or state.
using CompactRank = std::uint16_t;
static_assert(kMaxRankCount <= std::numeric_limits<CompactRank>::max());

/// For each state of this rank, the ranks that have a transition into it. A state's change is sent once to
/// each of them, however many transitions there are.
class Subscriptions {
 public:
  Subscriptions() = default;
  /// Collective.
  Subscriptions(const Shard& shard, std::span<const EdgeIndex> indexes, std::uint32_t batch_record_count);

  std::span<const CompactRank> get_subscribers(LocalIndex index) const {
    if (offsets_.empty()) return subscribers_;
    return {subscribers_.data() + offsets_[index], subscribers_.data() + offsets_[index + 1]};
  }

 private:
  void append_states(LocalIndex state_count, std::span<const Buffer<LocalIndex>> requests);

  Buffer<std::uint64_t> offsets_;  ///< Empty if there is one rank, which subscribes to every state.
  Buffer<CompactRank> subscribers_;
};

}  // namespace dfamin
