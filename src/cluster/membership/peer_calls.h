// JSON messages between nodes, for the decisions that must be made while etcd is unreachable.
#pragma once

#include <nlohmann/json.hpp>

#include "base/serialization.h"
#include "net/transport.h"

namespace dfamin {

inline constexpr MethodId kExchangeVotersMethod = 200;
inline constexpr MethodId kGetVoterReportMethod = 201;
inline constexpr MethodId kPollMirrorMethod = 202;  ///< Binary; see MirrorRelay.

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
  std::vector<std::future<CallResult>> calls;
  for (const NodeId peer : peers) {
    const auto promise = std::make_shared<std::promise<CallResult>>();
    calls.push_back(promise->get_future());
    transport.call_method(peer, Lane::kControl, method, encode_json_message(request), timeout,
                          [promise](CallResult result) { promise->set_value(std::move(result)); });
  }
  std::vector<nlohmann::json> replies;
  for (std::future<CallResult>& call : calls) {
    if (const CallResult result = call.get(); !result.error)
      replies.push_back(decode_json_message(result.reply));
  }
  return replies;
}

}  // namespace dfamin
