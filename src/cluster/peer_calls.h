// JSON messages between nodes, for the decisions that must be made while etcd is unreachable.
#pragma once

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/serialization.h"
#include "comm/transport.h"

namespace dfamin {

inline constexpr MethodId kExchangeVotersMethod = 200;
inline constexpr MethodId kGetVoterReportMethod = 201;

inline Bytes encode_json_message(const nlohmann::json& message) {
  return Bytes(view_as_bytes(message.dump()));
}
inline nlohmann::json decode_json_message(ByteSpan bytes) {
  return nlohmann::json::parse(view_as_text(bytes));
}

/// Calls all `peers` in parallel, and returns the replies of those that answer.
inline std::vector<nlohmann::json> call_peers(Transport& transport, const std::vector<NodeId>& peers,
                                              MethodId method, const nlohmann::json& request,
                                              std::chrono::milliseconds timeout) {
  std::vector<std::future<Bytes>> calls;
  calls.reserve(peers.size());
  for (const NodeId peer : peers)
    calls.push_back(
        transport.call_method(peer, Lane::kControl, method, encode_json_message(request), timeout));
  std::vector<nlohmann::json> replies;
  for (std::future<Bytes>& call : calls) {
    try {
      replies.push_back(decode_json_message(call.get()));
    } catch (const UnavailableError& error) {
      spdlog::debug("call of method {} failed: {}", method, error.what());
    }
  }
  return replies;
}

}  // namespace dfamin
