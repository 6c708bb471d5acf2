// An HTTP/1.1 server over TLS. Sockets are served asynchronously, so a slow or idle client holds no thread.
// A handler runs on a worker thread once its request has arrived whole.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "base/buffer.h"

namespace dfamin {

struct ListenerOptions {
  std::string address;     ///< Numeric, such as "0.0.0.0".
  std::uint16_t port = 0;  ///< 0 selects a free port.
  std::string certificate_pem;
  std::string private_key_pem;
};

struct RequestHeader {
  std::string method;
  std::string target;  ///< The path and the query.
  std::string authorization;
  std::string client_address;  ///< Numeric, without the port.
  std::string added_node;      ///< The value of kAddedNodeHeader.
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type;
  Bytes body;
  std::vector<std::pair<std::string, std::string>> headers;
};

/// Each class has its own worker threads, so that none delays another.
enum class RequestClass : std::uint8_t { kControl, kTransfer, kLongPoll };

struct RequestHandler {
  RequestClass request_class = RequestClass::kControl;
  std::size_t max_body_size = 0;
  std::function<HttpResponse(Bytes body)> handle_body;  ///< May block and throw.
  /// If set, it is sent instead, like a refusal: a client without a token gets no thread and no open
  /// connection.
  std::optional<HttpResponse> public_response;
};

/// Called before the body is read. Must not block. Refuses the request by throwing.
using Router = std::function<RequestHandler(const RequestHeader&)>;

/// Listens from construction to destruction. An exception of the router or of a handler becomes a JSON
/// response with the status of get_http_status. The limits are in server/limits.h.
class HttpServer {
 public:
  HttpServer(const ListenerOptions& options, Router router);
  /// Closes all connections and waits for the running handlers.
  ~HttpServer();

  std::uint16_t get_port() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dfamin
