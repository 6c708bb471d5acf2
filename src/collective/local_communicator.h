// The node-local stage of every collective operation. Each rank publishes its messages in a slot, all ranks
// pass one barrier, and each takes its messages from the slots without a copy.
#pragma once

#include <array>
#include <shared_mutex>
#include <span>
#include <vector>

#include "collective/communicator.h"
#include "collective/rank_barrier.h"

namespace dfamin {

/// What one rank contributes to an operation.
struct alignas(kCacheLineSize) RankSlot {
  std::vector<Bytes> messages;  ///< Of an exchange, indexed by destination rank.
  Summary summary{};
  Bytes message;  ///< Of a gather or a broadcast, or the announcement of an exchange.
};

/// The state that the ranks of one node share.
struct LocalRanks {
  LocalRanks(Rank first_rank, Rank local_rank_count, Rank rank_count)
      : barrier(local_rank_count),
        first_rank(first_rank),
        rank_count(rank_count),
        shared_memory(local_rank_count),
        handlers(local_rank_count) {
    slots.fill(std::vector<RankSlot>(local_rank_count));
  }

  Rank get_local_rank_count() const { return slots[0].size(); }
  bool contains_rank(Rank rank) const { return rank - first_rank < get_local_rank_count(); }

  /// Communicator::call_ranks, for `requests` to these ranks alone.
  std::optional<std::vector<Bytes>> call_handlers(ServiceId service, std::vector<Bytes> requests) const;

  RankBarrier barrier;
  Rank first_rank;
  Rank rank_count;  ///< On all nodes.
  /// Operations alternate between the two sets, so a rank may publish while others read the previous set.
  std::array<std::vector<RankSlot>, 2> slots;
  std::vector<ByteSpan> shared_memory;  ///< The arguments of visit_shared_memory.
  std::shared_mutex visitor_mutex;      ///< Shared by the ranks that are reading `shared_memory`.
  std::vector<HandlerTable> handlers;
};

/// Delivers messages among the ranks of one node. A subclass adds other nodes by overriding
/// complete_operation and by filling in the results' entries for remote ranks.
class alignas(kCacheLineSize) LocalCommunicator : public Communicator {
 public:
  LocalCommunicator(LocalRanks& ranks, Rank local_index) : ranks_(ranks), local_index_(local_index) {}

  Rank get_rank() const final { return ranks_.first_rank + local_index_; }
  Rank get_rank_count() const final { return ranks_.rank_count; }
  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override;
  std::vector<Bytes> gather_bytes(Bytes message) override;
  Bytes broadcast_bytes(Bytes message) override;
  bool has_shared_memory() const final { return ranks_.get_local_rank_count() == ranks_.rank_count; }
  void visit_shared_memory(ByteSpan memory, SharedMemoryVisitor visit) final;
  HandlerTable& get_handlers() final { return ranks_.handlers[local_index_]; }
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) override;

 protected:
  Rank get_local_index() const { return local_index_; }

  /// Runs on the last rank to arrive, with exclusive access to `slots` until the barrier is released.
  virtual void complete_operation(std::span<RankSlot> slots);

 private:
  /// Throws after an abort, when another rank may still be reading the slot.
  RankSlot& get_own_slot();
  /// Passes the barrier and returns the slots of all local ranks.
  std::span<RankSlot> synchronize_ranks();

  LocalRanks& ranks_;
  Rank local_index_;
  unsigned slot_set_ = 0;
};

}  // namespace dfamin
