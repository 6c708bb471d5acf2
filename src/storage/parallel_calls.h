#pragma once

#include <functional>
#include <map>

#include "storage/session.h"

namespace dfamin::storage {

/// Makes all calls at once on the bulk lane. Passes each successful reply to `handle_reply` on the calling
/// thread, until that returns true or no call is pending. Throws AbortedError.
void call_in_parallel(Transport& transport, const Session& session, MethodId method,
                      std::map<NodeId, Bytes> requests, std::chrono::milliseconds timeout,
                      const std::function<bool(NodeId, Bytes)>& handle_reply);

}  // namespace dfamin::storage
