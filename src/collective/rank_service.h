#pragma once

#include "collective/collectives.h"

namespace dfamin {

/// One-sided calls: while it lives, other ranks can call `handler` without the attention of this rank. All
/// ranks construct their services in the same order.
class RankService {
 public:
  RankService(Communicator& communicator, CallHandler handler)
      : communicator_(communicator), service_(communicator.get_handlers().add_handler(std::move(handler))) {}
  ~RankService() { communicator_.get_handlers().remove_handler(service_); }

  RankService(const RankService&) = delete;
  RankService& operator=(const RankService&) = delete;

  /// Returns the reply of each rank whose request is not empty. Requires an exchange after the construction
  /// of the service, and another before its destruction.
  std::vector<Bytes> call_ranks(std::vector<Bytes> requests) const {
    if (auto replies = communicator_.call_ranks(service_, std::move(requests))) return std::move(*replies);
    // An exception has destroyed the service on another rank. The next exchange reports its cause.
    exchange_summaries(communicator_, {});
    throw std::logic_error("a rank that has not failed lacks a service");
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
