#pragma once

#include <exception>
#include <variant>

#include "base/ordered_pipeline.h"
#include "client/api_client.h"

namespace dfamin {

/// Receives the number of states that a transfer has finished since the last call.
using TransferObserver = std::function<void(StateNumber state_count)>;

/// Runs concurrent requests of `client` and consumes their results in order. If an exception destroys it, it
/// aborts `client`, so that the error does not wait for the retries of the other requests.
template <typename Result>
class RequestPipeline : public OrderedPipeline<std::monostate, Result> {
 public:
  RequestPipeline(ApiClient& client, unsigned connection_count, std::function<void(Result)> consume)
      : OrderedPipeline<std::monostate, Result>(connection_count, std::move(consume)), client_(client) {}

  ~RequestPipeline() {
    if (std::uncaught_exceptions() > 0) client_.abort_requests();
  }

 private:
  ApiClient& client_;
};

}  // namespace dfamin
