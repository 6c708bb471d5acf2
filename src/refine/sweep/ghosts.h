#pragma once

#include <concepts>

#include "refine/sweep/delta_rows.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Replaces the message for each rank by the one from that rank, in one exchange. A caller passes its own to
/// add a summary or other data to that exchange.
using MessageExchange = absl::FunctionRef<void(Outbox<std::byte>& messages)>;

/// The *ghosts* of a rank are the targets of its rows that other ranks own. They have the slots from
/// Shard::local_state_count on. Both ends know their order, so a message has no addresses.
///
/// The operations take an array with an element for each slot. Zeros are not sent, and small values cost
/// least. An operation takes one exchange, or more if memory is short or a few ranks own most ghosts. It
/// calls `exchange_messages` exactly once.
class Ghosts {
 public:
  Slot get_slot_count() const;
  StateId get_state(Slot slot) const;

  /// Collective. Sets the element of each ghost to that of its state at the owner.
  template <std::unsigned_integral Value>
  void push_values(std::span<Value> values, MessageExchange exchange_messages) const;
  /// Returns the `summary` of every rank.
  template <std::unsigned_integral Value>
  std::vector<Summary> push_values(std::span<Value> values, const Summary& summary = {}) const;

  /// Collective. Folds the element of each ghost into that of its state at the owner. `combine(left, right)`
  /// must be commutative and associative, with 0 as its identity. Returns the `summary` of every rank.
  template <std::unsigned_integral Value, typename Combine>
  std::vector<Summary> reduce_values(std::span<Value> values, Combine combine,
                                     const Summary& summary = {}) const;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
