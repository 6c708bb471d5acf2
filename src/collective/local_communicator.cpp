#include "collective/local_communicator.h"

#include <fmt/core.h>

#include <exception>
#include <stdexcept>

namespace dfamin {

Delivery<std::byte> LocalCommunicator::exchange_bytes(std::vector<Bytes> messages,
                                                      std::uint32_t /*word_count*/,
                                                      const ExchangeOptions& options) {
  const Rank rank_count = get_rank_count();
  if (messages.size() != rank_count) {
    throw std::invalid_argument(
        fmt::format("exchange has {} messages, expected rank_count {}", messages.size(), rank_count));
  }
  // The swap recycles the vector of an earlier exchange.
  get_own_slot().messages.swap(messages);
  get_own_slot().summary = options.summary;
  get_own_slot().message = Bytes(options.announcement);
  messages.clear();
  messages.resize(rank_count);
  Delivery<std::byte> delivery{.messages = std::move(messages),
                               .summaries = std::vector<Summary>(rank_count),
                               .announcements = std::vector<Bytes>(rank_count)};

  Rank source = ranks_.first_rank;
  for (RankSlot& slot : synchronize_ranks()) {
    // Moving an empty message would take the sender's cache line from the other readers.
    if (Bytes& message = slot.messages[get_rank()]; !message.empty()) delivery.messages[source].swap(message);
    if (!slot.message.empty()) delivery.announcements[source] = slot.message;
    delivery.summaries[source++] = slot.summary;
  }
  return delivery;
}

std::vector<Bytes> LocalCommunicator::gather_bytes(Bytes message) {
  get_own_slot().message = std::move(message);
  const std::span<RankSlot> slots = synchronize_ranks();
  if (get_rank() != 0) return {};
  std::vector<Bytes> messages(get_rank_count());
  for (std::size_t source = 0; source < slots.size(); ++source) messages[source].swap(slots[source].message);
  return messages;
}

Bytes LocalCommunicator::broadcast_bytes(Bytes message) {
  if (local_index_ == 0) get_own_slot().message = std::move(message);
  const std::span<RankSlot> slots = synchronize_ranks();
  if (slots.size() == 1) return std::move(slots[0].message);
  return slots[0].message;
}

void LocalCommunicator::visit_shared_memory(ByteSpan memory, SharedMemoryVisitor visit) {
  if (!has_shared_memory()) throw std::logic_error("visit_shared_memory requires has_shared_memory()");
  RankBarrier& barrier = ranks_.barrier;
  const auto pass_barrier = [&] {
    barrier.wait_for_release(barrier.record_arrival([&] { barrier.release_ranks(); }));
  };
  barrier.throw_if_aborted();
  ranks_.shared_memory[local_index_] = memory;
  std::exception_ptr error;
  try {
    pass_barrier();
    try {
      const std::shared_lock lock(ranks_.visitor_mutex);
      barrier.throw_if_aborted();
      visit(ranks_.shared_memory);
    } catch (...) {
      error = std::current_exception();
    }
    pass_barrier();
  } catch (const AbortedError&) {
    // The caller is about to free `memory`. Current readers must finish first, and later ones see the abort.
    const std::lock_guard lock(ranks_.visitor_mutex);
    throw;
  }
  if (error) std::rethrow_exception(error);
}

std::optional<std::vector<Bytes>> LocalCommunicator::call_ranks(ServiceId service,
                                                                std::vector<Bytes> requests) {
  ranks_.barrier.throw_if_aborted();
  return ranks_.call_handlers(service, std::move(requests));
}

std::optional<std::vector<Bytes>> LocalRanks::call_handlers(ServiceId service,
                                                            std::vector<Bytes> requests) const {
  for (Rank index = 0; index < handlers.size(); ++index) {
    Bytes& message = requests[first_rank + index];
    if (message.empty()) continue;
    std::optional<Bytes> reply = handlers[index].call_handler(service, std::exchange(message, {}));
    if (!reply) return std::nullopt;
    message = std::move(*reply);
  }
  return requests;
}

void LocalCommunicator::complete_operation(std::span<RankSlot> /*slots*/) { ranks_.barrier.release_ranks(); }

RankSlot& LocalCommunicator::get_own_slot() {
  ranks_.barrier.throw_if_aborted();
  return ranks_.slots[slot_set_][local_index_];
}

std::span<RankSlot> LocalCommunicator::synchronize_ranks() {
  const std::span<RankSlot> slots = ranks_.slots[slot_set_];
  ranks_.barrier.wait_for_release(ranks_.barrier.record_arrival([&] { complete_operation(slots); }));
  slot_set_ ^= 1U;
  return slots;
}

}  // namespace dfamin
