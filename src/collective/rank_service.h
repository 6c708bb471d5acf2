#pragma once

#include "collective/collectives.h"

namespace dfamin {

enum class CallMode : std::uint8_t {
  /// Needs no attention of the other ranks, and waits for none. Costs two messages for each node that gets a
  /// request. Requires an exchange after the construction of the service, and another before its destruction.
  kOneSided,
  /// All ranks call at once, and each runs its own handler. Costs two exchanges, which combine small
  /// messages.
  kCollective,
};

/// While it lives, all ranks can call `handler`. All ranks construct their services in the same order.
class RankService {
 public:
  RankService(Communicator& communicator, CallHandler handler)
      : communicator_(communicator), service_(communicator.get_handlers().add_handler(std::move(handler))) {}
  ~RankService() { communicator_.get_handlers().remove_handler(service_); }

  RankService(const RankService&) = delete;
  RankService& operator=(const RankService&) = delete;

  /// Returns the reply of each rank whose request is not empty.
  std::vector<Bytes> call_ranks(std::vector<Bytes> requests, CallMode mode = CallMode::kOneSided) const {
    if (mode == CallMode::kCollective) {
      std::vector<Bytes> messages = communicator_.exchange_bytes(std::move(requests), 0, {}).messages;
      for (Bytes& message : messages) {
        if (!message.empty()) message = communicator_.get_handlers().call_handler(service_, message).value();
      }
      return communicator_.exchange_bytes(std::move(messages), 0, {}).messages;
    }
    if (auto replies = communicator_.call_ranks(service_, std::move(requests))) return std::move(*replies);
    // An exception has destroyed the service on another rank. The next exchange reports its cause.
    exchange_summaries(communicator_, {});
    throw std::logic_error("a rank that has not failed lacks a service");
  }

  /// Like a kOneSided call_ranks, but thread-safe. Returns nothing if the service of some rank does not
  /// exist.
  std::optional<std::vector<Bytes>> try_call_ranks(std::vector<Bytes> requests) const {
    return communicator_.call_ranks(service_, std::move(requests));
  }

  /// Returns nothing if the service does not exist on `rank` yet, or no longer.
  std::optional<Bytes> try_call_rank(Rank rank, Bytes request) const {
    std::vector<Bytes> requests(communicator_.get_rank_count());
    requests[rank] = std::move(request);
    auto replies = communicator_.call_ranks(service_, std::move(requests));
    return replies ? std::optional(std::move((*replies)[rank])) : std::nullopt;
  }

 private:
  Communicator& communicator_;
  ServiceId service_;
};

}  // namespace dfamin
