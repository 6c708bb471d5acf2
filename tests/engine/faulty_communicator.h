#pragma once

#include <atomic>
#include <random>
#include <thread>

#include "base/hash.h"
#include "collective/communicator.h"

namespace dfamin {

struct SimulatedCrash : std::exception {};

/// Counts operations, crashes at the limit, and yields at random so that messages arrive in varying order.
class FaultyCommunicator final : public Communicator {
 public:
  struct Options {
    std::uint64_t seed = 0;
    std::uint64_t operation_limit = 0;  ///< 0 for none.
    bool has_shared_memory = false;     ///< Equal on all ranks.
  };

  FaultyCommunicator(Communicator& inner, const Options& options)
      : inner_(inner), options_(options), random_(options.seed) {}

  std::uint64_t get_operation_count() const { return operation_count_; }
  /// In exchanges.
  std::uint64_t get_received_bytes() const { return received_bytes_; }
  Rank get_rank() const override { return inner_.get_rank(); }
  Rank get_rank_count() const override { return inner_.get_rank_count(); }
  /// Pretends that nodes have three ranks each, where that is possible.
  RankRange get_node_ranks() const override {
    const Rank count = get_rank_count() % 3 == 0 ? 3 : 1;
    return {get_rank() / count * count, count};
  }
  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    Delivery<std::byte> delivery = count_operation().exchange_bytes(std::move(messages), word_count, options);
    for (const Bytes& message : delivery.messages) received_bytes_ += message.size();
    return delivery;
  }
  std::vector<Bytes> gather_bytes(Bytes message) override {
    return count_operation().gather_bytes(std::move(message));
  }
  Bytes broadcast_bytes(Bytes message) override {
    return count_operation().broadcast_bytes(std::move(message));
  }
  bool has_shared_memory() const override { return options_.has_shared_memory && inner_.has_shared_memory(); }
  void visit_shared_memory(ByteSpan memory, SharedMemoryVisitor visit) override {
    count_operation().visit_shared_memory(memory, visit);
  }
  HandlerTable& get_handlers() override { return inner_.get_handlers(); }
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) override {
    // The number of calls depends on the timing, so they only bring the crash of the next operation forward.
    if (operation_count_ + 1 == options_.operation_limit && mix_bits(options_.seed + ++call_count_) % 4 == 0)
      throw SimulatedCrash();
    return inner_.call_ranks(service, std::move(requests));
  }

 private:
  Communicator& count_operation() {
    if (++operation_count_ == options_.operation_limit) throw SimulatedCrash();
    if (random_() % 64 == 0) std::this_thread::yield();
    return inner_;
  }

  Communicator& inner_;
  Options options_;
  std::atomic<std::uint64_t> operation_count_ = 0;
  std::atomic<std::uint64_t> call_count_ = 0;
  std::uint64_t received_bytes_ = 0;
  std::minstd_rand random_;
};

}  // namespace dfamin
