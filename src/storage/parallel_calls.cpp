#include "storage/parallel_calls.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "storage/call_scope.h"

namespace dfamin::storage {

void call_in_parallel(Transport& transport, const Session& session, MethodId method,
                      std::map<NodeId, Bytes> requests, std::chrono::milliseconds timeout,
                      const std::function<bool(NodeId, Bytes)>& handle_reply) {
  std::mutex mutex;
  std::condition_variable reply_arrived;
  // Callbacks run on I/O threads, where an allocation must not fail.
  std::vector<std::pair<NodeId, CallResult>> results;
  results.reserve(requests.size());
  CallScope calls(transport, timeout);
  for (auto& request : requests) {
    calls.call_method(request.first, method, std::move(request.second),
                      [&, node = request.first](CallResult result) {
                        const std::scoped_lock lock(mutex);
                        results.emplace_back(node, std::move(result));
                        reply_arrived.notify_one();
                      });
  }
  for (std::size_t index = 0; index < requests.size(); ++index) {
    std::unique_lock lock(mutex);
    do {
      session.throw_if_aborted();
    } while (!reply_arrived.wait_for(lock, kPollInterval, [&] { return index < results.size(); }));
    auto [node, result] = std::move(results[index]);
    lock.unlock();
    if (result.error) {
      spdlog::debug("storage call failed: method={} peer={} error={}", method, node, *result.error);
    } else if (handle_reply(node, std::move(result.reply))) {
      return;
    }
  }
}

}  // namespace dfamin::storage
