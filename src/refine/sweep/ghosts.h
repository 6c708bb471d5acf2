#pragma once

#include <concepts>

#include "base/sparse_codec.h"
#include "refine/sweep/delta_rows.h"
#include "refine/sweep/index_list.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Replaces the message for each rank by the one from that rank, in one exchange. A caller passes its own to
/// add a summary or other data to that exchange.
using MessageExchange = absl::FunctionRef<void(Outbox<std::byte>& messages)>;

/// The *ghosts* of a rank are the targets of its rows that other ranks own. They have the slots from
/// Shard::local_state_count on. Both ends know their order, so a message has no addresses.
///
/// The operations take an array with an element for each slot. With SparseCodec, zeros are not sent, and
/// small values cost least; base/pair_codec.h has the alternative. An operation takes one exchange, or more
/// if memory is short. It calls `exchange_messages` exactly once.
class Ghosts {
 public:
  /// Collective: one exchange. `states` is the result of SlotTable::assign_slots.
  Ghosts(const Shard& shard, IndexList<StateId> states);

  Slot get_slot_count() const { return shard_.local_state_count + states_.get_size(); }

  StateId get_state(Slot slot) const {
    if (slot < shard_.local_state_count) return shard_.get_state(LocalIndex(slot));
    const std::uint32_t ghost = slot - shard_.local_state_count;
    const auto* run = &states_.get_runs()[sampled_runs_[ghost / kGhostsPerSample]];
    while (run->end <= ghost) ++run;
    return states_.get_element(*run, ghost);
  }

  /// Calls `visit(slot, state)` for all slots.
  void for_each_slot(auto visit) const {
    for (const Chunk& chunk : shard_.chunks) {
      for (std::size_t row = 0, count = chunk.state_count, first_slot = chunk.first_index,
                       first_state = chunk.first_state;
           row < count; ++row)
        visit(first_slot + row, to_id(first_state + row));
    }
    states_.for_each_run(
        0, states_.get_size(),
        [&, first_slot = shard_.local_state_count](std::size_t first, std::size_t end, auto get_ghost) {
          for (std::size_t ghost = first; ghost < end; ++ghost)
            visit(first_slot + ghost, to_id(get_ghost(ghost)));
        });
  }

  std::uint64_t get_memory_bytes() const;

  /// Collective. Sets the element of each ghost to that of its state at the owner.
  template <std::unsigned_integral Value, typename Codec = SparseCodec>
  void push_values(std::span<Value> values, MessageExchange exchange_messages) const {
    std::ranges::fill(values.subspan(shard_.local_state_count), 0);
    typename Codec::Encoder encoder;
    const auto encode_message = [&](Rank rank, Slice slice) {
      const IndexList<std::uint32_t>& list = subscriptions_[rank];
      list.for_each_run(slice.get_first(list.get_size()), slice.get_end(list.get_size()),
                        [&](std::uint32_t first, std::uint32_t end, auto get_index) {
                          encoder.add_values(first, end, [=, data = values.data()](std::size_t position) {
                            return data[get_index(position)];
                          });
                        });
      return encoder.take_bytes();
    };
    const auto apply_message = [&](Rank rank, ByteSpan message) {
      Value* ghost_values = values.data() + first_slots_[rank];
      typename Codec::Decoder(message, get_ghost_count(rank))
          .for_each_value([=](std::uint32_t position, std::uint64_t value) {
            ghost_values[position] = static_cast<Value>(value);
          });
    };
    exchange_slices(sizeof(Value), encode_message, exchange_messages, apply_message);
  }

  /// Returns the `summary` of every rank.
  template <std::unsigned_integral Value, typename Codec = SparseCodec>
  std::vector<Summary> push_values(std::span<Value> values, const Summary& summary = {}) const {
    std::vector<Summary> summaries;
    push_values<Value, Codec>(
        values, [&](Outbox<std::byte>& messages) { summaries = exchange_with_summary(messages, summary); });
    return summaries;
  }

  /// Collective. Folds the element of each ghost into that of its state at the owner. `combine(left, right)`
  /// must be commutative and associative, with 0 as its identity. Returns the `summary` of every rank.
  template <std::unsigned_integral Value, typename Codec = SparseCodec, typename Combine>
  std::vector<Summary> reduce_values(std::span<Value> values, Combine combine,
                                     const Summary& summary = {}) const {
    typename Codec::Encoder encoder;
    const auto encode_message = [&](Rank rank, Slice slice) {
      const Value* ghost_values = values.data() + first_slots_[rank];
      encoder.add_values(slice.get_first(get_ghost_count(rank)), slice.get_end(get_ghost_count(rank)),
                         [=](std::size_t position) { return ghost_values[position]; });
      return encoder.take_bytes();
    };
    const auto apply_message = [&](Rank rank, ByteSpan message) {
      const IndexList<std::uint32_t>& list = subscriptions_[rank];
      const auto* run = list.get_runs().data();
      typename Codec::Decoder(message, list.get_size())
          .for_each_value([&](std::uint32_t position, std::uint64_t value) {
            while (run->end <= position) ++run;
            Value& total = values[list.get_element(*run, position)];
            total = static_cast<Value>(combine(total, static_cast<Value>(value)));
          });
    };
    std::vector<Summary> summaries;
    exchange_slices(
        sizeof(Value), encode_message,
        [&](Outbox<std::byte>& messages) { summaries = exchange_with_summary(messages, summary); },
        apply_message);
    return summaries;
  }

 private:
  static constexpr std::uint32_t kGhostsPerSample = 32;

  /// One of `count` equal parts of the list of each pair of ranks.
  struct Slice {
    std::uint32_t get_first(std::uint64_t size) const { return narrow_cast(size * index / count); }
    std::uint32_t get_end(std::uint64_t size) const { return narrow_cast(size * (index + 1) / count); }

    std::uint64_t index;
    std::uint64_t count;
  };

  std::uint32_t get_ghost_count(Rank owner) const { return first_slots_[owner + 1] - first_slots_[owner]; }
  Outbox<std::byte> encode_requests();
  void add_subscriptions(Rank subscriber, ByteSpan request);
  std::vector<Summary> exchange_with_summary(Outbox<std::byte>& messages, const Summary& summary) const;
  void exchange_slices(std::size_t value_size, absl::FunctionRef<Bytes(Rank, Slice)> encode_message,
                       MessageExchange exchange_first_slice,
                       absl::FunctionRef<void(Rank, ByteSpan)> apply_message) const;

  const Shard& shard_;
  IndexList<StateId> states_;
  Buffer<std::uint32_t> sampled_runs_;  ///< The run of every kGhostsPerSample-th ghost.
  Buffer<Slot> first_slots_;            ///< By owner, and then the slot count.
  /// By rank: the local indexes of the states of this rank that are ghosts there.
  std::vector<IndexList<std::uint32_t>> subscriptions_;
  /// Of the rank on which it is greatest: the ghosts for each MiB of the memory budget.
  std::uint64_t max_ghosts_per_mib_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
