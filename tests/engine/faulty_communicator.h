#pragma once

#include <algorithm>
#include <atomic>
#include <random>
#include <thread>

#include "collective/communicator.h"

namespace dfamin {

struct SimulatedCrash : std::exception {};

/// Counts operations, crashes at the limit, and yields at random so that messages arrive in varying order.
class FaultyCommunicator final : public Communicator, private DatagramPort {
 public:
  struct Options {
    std::uint64_t seed = 0;
    std::uint64_t operation_limit = 0;  ///< 0 for none.
    bool has_fast_datagrams = false;    ///< Equal on all ranks.
    bool has_shared_memory = false;     ///< Equal on all ranks.
    /// The share of the datagrams that is lost, and also the share that is delayed and reordered.
    unsigned datagram_fault_percent = 0;
    std::atomic<std::uint64_t>* received_datagram_count = nullptr;
  };

  FaultyCommunicator(Communicator& inner, const Options& options)
      : inner_(inner), options_(options), random_(options.seed) {}

  std::uint64_t get_operation_count() const { return operation_count_; }
  Rank get_rank() const override { return inner_.get_rank(); }
  Rank get_rank_count() const override { return inner_.get_rank_count(); }
  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    return count_operation().exchange_bytes(std::move(messages), word_count, options);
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
  DatagramPort& get_datagram_port() override { return *this; }

 private:
  Communicator& count_operation() {
    if (++operation_count_ == options_.operation_limit) throw SimulatedCrash();
    if (random_() % 64 == 0) std::this_thread::yield();
    if (random_() % 4 == 0) send_delayed_datagrams();
    return inner_;
  }

  bool is_faster_than_collectives() const override { return options_.has_fast_datagrams; }

  void open_session(Handler handler) override {
    inner_.get_datagram_port().open_session([this, handler](std::span<const Bytes> datagrams) {
      if (options_.received_datagram_count != nullptr) *options_.received_datagram_count += datagrams.size();
      // The other ranks are inside an operation that this rank has already joined.
      if (operation_count_ + 1 == options_.operation_limit) throw SimulatedCrash();
      handler(datagrams);
    });
  }

  void close_session() noexcept override {
    delayed_datagrams_.clear();
    inner_.get_datagram_port().close_session();
  }

  void send_datagram(Rank destination, Bytes datagram) override {
    const unsigned percentile = random_() % 100;
    if (percentile < options_.datagram_fault_percent) {
      delayed_datagrams_.emplace_back(destination, std::move(datagram));
    } else if (percentile >= 2 * options_.datagram_fault_percent) {
      inner_.get_datagram_port().send_datagram(destination, std::move(datagram));
    }
  }

  void send_delayed_datagrams() {
    std::shuffle(delayed_datagrams_.begin(), delayed_datagrams_.end(), random_);
    for (auto& [destination, datagram] : std::exchange(delayed_datagrams_, {}))
      inner_.get_datagram_port().send_datagram(destination, std::move(datagram));
  }

  Communicator& inner_;
  Options options_;
  std::uint64_t operation_count_ = 0;
  std::minstd_rand random_;
  std::vector<std::pair<Rank, Bytes>> delayed_datagrams_;
};

}  // namespace dfamin
