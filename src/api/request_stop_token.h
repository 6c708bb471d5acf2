#pragma once

#include <stop_token>

namespace dfamin {

/// Of the request that this thread serves. The server requests a stop when the client closes the connection.
inline thread_local std::stop_token request_stop_token;

}  // namespace dfamin
