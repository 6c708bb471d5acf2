#pragma once

#include "refine/index/subscriptions.h"

namespace dfamin {

/// Numbers the states of one rank that another subscribes to, in ascending order. Both ranks know that list,
/// and its indexes compress better than the states.
class SubscriptionIndexes {
 public:
  SubscriptionIndexes(const Shard& shard, std::span<const EdgeIndex> indexes,
                      const Subscriptions& subscriptions);

  /// One index for each element of Subscriptions::get_subscribers(index).
  const std::uint32_t* get_indexes(LocalIndex index) const { return indexes_.data() + offsets_[index]; }

  /// The states of `owner` that this rank subscribes to.
  std::span<const StateId> get_states(Rank owner) const { return states_[owner]; }

 private:
  Buffer<std::size_t> offsets_;
  Buffer<std::uint32_t> indexes_;
  Outbox<StateId> states_;
};

}  // namespace dfamin
