#include "server/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "api/protocol.h"
#include "api/request_stop_token.h"
#include "base/clock.h"
#include "base/memory_budget.h"
#include "base/periodic_task.h"
#include "net/listener.h"
#include "server/connection_table.h"
#include "server/limits.h"
#include "server/worker_pool.h"

namespace dfamin {
namespace {

namespace http = boost::beast::http;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using HeaderParser = http::request_parser<http::empty_body>;

constexpr std::size_t kEventLoopCount = 4;
constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
/// Without this limit a write can wait for megabytes to drain, which on a slow link looks like no progress.
constexpr int kMaxUnsentBytes = 256 << 10;
constexpr std::chrono::seconds kLingerTimeout{2};
constexpr std::chrono::milliseconds kSweepInterval{500};

/// Has one thread, so the operations of a connection never run concurrently.
struct EventLoop : asio::thread_pool {
  EventLoop() : asio::thread_pool(1) {}
};

struct ServerContext {
  Router router;
  asio::ssl::context tls_context{asio::ssl::context::tlsv13_server};
  ConnectionTable connections{get_process_budget().get_limit_bytes()};
  std::array<EventLoop, kEventLoopCount> event_loops;
  /// Indexed by RequestClass.
  std::array<WorkerPool, 3> worker_pools{WorkerPool(kMaxControlThreadCount),
                                         WorkerPool(kMaxTransferThreadCount),
                                         WorkerPool(kMaxLongPollThreadCount)};
};

HttpResponse make_error_response(const std::exception& error) {
  const unsigned status = get_http_status(error);
  if (status == http_status::kInternalServerError) spdlog::error("HTTP request failed: {}", error.what());
  const std::string body =
      nlohmann::json{{"error", error.what()}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return {status, "application/json", Bytes(view_as_bytes(body))};
}

std::string format_response_header(const HttpResponse& response, bool keep_alive) {
  http::response<http::empty_body> message;
  message.result(response.status);
  message.keep_alive(keep_alive);
  message.content_length(response.body.size());
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::cache_control, "no-store");
  message.set("X-Content-Type-Options", "nosniff");
  message.set("Content-Security-Policy",
              "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; "
              "base-uri 'none'; form-action 'none'; frame-ancestors 'none'");
  for (const auto& [name, value] : response.headers) message.set(name, value);
  std::ostringstream text;
  text << message.base();
  return text.str();
}

bool has_client_left(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

/// Serves the requests of one socket, one at a time, on the event loop of the socket.
class Connection {
 public:
  Connection(ServerContext& context, tcp::socket& socket)
      : context_(context), descriptor_(socket.native_handle()), stream_(socket, context.tls_context) {}

  /// Throws boost::system::system_error when the connection ends.
  awaitable<void> serve_requests() {
    stream_.next_layer().set_option(tcp::no_delay(true));
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof kMaxUnsentBytes);
    co_await stream_.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    HttpResponse refusal;
    try {
      for (bool keep_alive = true; keep_alive;) keep_alive = co_await serve_request();
      co_return;
    } catch (const boost::system::system_error&) {
      throw;
    } catch (const std::exception& error) {
      refusal = make_error_response(error);
    }
    // A browser would hide a challenge from the script of the status page, and block it with a login dialog.
    if (refusal.status == http_status::kUnauthorized && !is_script_request_)
      refusal.headers.emplace_back("WWW-Authenticate", "Basic realm=\"dfamin\"");
    co_await refuse_request(refusal);
  }

 private:
  /// Returns whether the connection stays open.
  awaitable<bool> serve_request() {
    HeaderParser parser;
    co_await read_header(parser);
    const auto& request = parser.get();
    is_script_request_ =
        request.count("X-Requested-With") > 0 && request.count(http::field::authorization) > 0;
    RequestHandler handler = admit_request(parser);
    if (handler.public_response) {
      co_await refuse_request(*handler.public_response);
      co_return false;
    }
    if (boost::beast::iequals(request[http::field::expect], "100-continue"))
      co_await write_bytes(view_as_bytes(kContinue));
    const bool send_heartbeats = request.count(kHeartbeatHeader) > 0;
    Bytes body = co_await read_body(parser.content_length().value_or(0), send_heartbeats);
    // A node that was paused finds requests that their clients have since sent to other nodes.
    if (has_client_left(descriptor_)) co_return false;
    const HttpResponse response = co_await run_handler(std::move(handler), std::move(body), send_heartbeats);
    const std::string header = format_response_header(response, request.keep_alive());
    co_await write_bytes(view_as_bytes(header));
    co_await write_bytes(response.body);
    set_state(ConnectionState::kIdle, kIdleTimeout);
    co_return request.keep_alive();
  }

  awaitable<void> read_header(HeaderParser& parser) {
    parser.header_limit(kMaxHeaderSize);
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());  // admit_request applies the route's limit.
    boost::system::error_code error;
    co_await http::async_read_header(stream_, buffer_, parser, asio::redirect_error(use_awaitable, error));
    if (!error) co_return;
    if (error == http::error::header_limit || error == http::error::buffer_overflow) {
      throw HttpError(http_status::kHeaderTooLarge,
                      fmt::format("the request header exceeds {} bytes", kMaxHeaderSize));
    }
    if (parser.got_some()) throw InvalidInputError("malformed HTTP request: " + error.message());
    throw boost::system::system_error(error);
  }

  RequestHandler admit_request(const HeaderParser& parser) {
    const auto& request = parser.get();
    RequestHandler handler = context_.router(
        {request.method_string(), request.target(), request[http::field::authorization],
         stream_.next_layer().remote_endpoint().address().to_string(), request[kAddedNodeHeader]});
    if (handler.public_response) return handler;
    if (request.count(http::field::transfer_encoding) > 0) {
      throw HttpError(http_status::kLengthRequired, "a request body requires Content-Length");
    }
    const std::uint64_t size = parser.content_length().value_or(0);
    if (size > handler.max_body_size) {
      throw HttpError(
          http_status::kContentTooLarge,
          fmt::format("the request body has {} bytes, expected at most {}", size, handler.max_body_size));
    }
    set_state(ConnectionState::kBusy, kBodyProgressTimeout);
    const bool is_transfer = handler.request_class == RequestClass::kTransfer;
    // The values that are parsed from a JSON body take at most as much memory as its text.
    const std::uint64_t reserved_bytes = std::max(is_transfer ? size : 2 * size, kMinTransferReservation);
    if ((is_transfer || size > kMaxSmallBodySize) &&
        !context_.connections.reserve_memory(descriptor_, reserved_bytes)) {
      throw HttpError(http_status::kTooManyRequests,
                      "the node has too many transfers in progress, or a job needs its memory");
    }
    return handler;
  }

  awaitable<Bytes> read_body(std::size_t size, bool send_heartbeats) {
    Bytes body(size);
    std::size_t offset = asio::buffer_copy(asio::buffer(body.data(), size), buffer_.data());
    buffer_.consume(offset);
    for (auto heartbeat_time = Clock::now() + kHeartbeatInterval; offset < size;) {
      if (send_heartbeats && Clock::now() >= heartbeat_time) {
        co_await write_bytes(view_as_bytes(kContinue));
        heartbeat_time = Clock::now() + kHeartbeatInterval;
      }
      set_state(ConnectionState::kBusy, kBodyProgressTimeout);
      offset +=
          co_await stream_.async_read_some(asio::buffer(body.data() + offset, size - offset), use_awaitable);
    }
    co_return body;
  }

  awaitable<void> write_bytes(ByteSpan bytes) {
    while (!bytes.empty()) {
      set_state(ConnectionState::kBusy, kBodyProgressTimeout);
      bytes = bytes.subspan(
          co_await stream_.async_write_some(asio::buffer(bytes.data(), bytes.size()), use_awaitable));
    }
  }

  awaitable<HttpResponse> run_handler(RequestHandler handler, Bytes body, bool send_heartbeats) {
    // The worker refers to these variables, so this coroutine does not end before `is_done`.
    const auto executor = stream_.get_executor();
    asio::steady_timer timer(executor);
    HttpResponse response;
    bool is_done = false;
    const std::stop_source stop_source;
    context_.worker_pools.at(static_cast<std::size_t>(handler.request_class)).submit_task([&, executor] {
      try {
        if (has_client_left(descriptor_)) throw UnavailableError("the client has closed the connection");
        request_stop_token = stop_source.get_token();
        response = handler.handle_body(std::move(body));
      } catch (const std::exception& error) {
        response = make_error_response(error);
      }
      asio::post(executor, [&] {
        is_done = true;
        timer.cancel();
      });
    });
    constexpr std::string_view kHeartbeat = "HTTP/1.1 102 Processing\r\n\r\n";
    boost::system::error_code ignored;
    auto ignore_error = asio::redirect_error(use_awaitable, ignored);
    while (!is_done) {
      set_state(ConnectionState::kBusy, kBodyProgressTimeout);
      timer.expires_after(kHeartbeatInterval);
      co_await timer.async_wait(ignore_error);
      if (!is_done && has_client_left(descriptor_)) stop_source.request_stop();
      if (!is_done && send_heartbeats)
        co_await asio::async_write(stream_, asio::buffer(kHeartbeat), ignore_error);
    }
    co_return response;
  }

  /// Answers a request whose body is unread. Closing at once would reset the connection, and the client could
  /// lose the answer, so its bytes are discarded until it closes or kLingerTimeout passes.
  awaitable<void> refuse_request(const HttpResponse& response) {
    set_state(ConnectionState::kUnauthenticated, kLingerTimeout);
    const std::string text = format_response_header(response, false).append(view_as_text(response.body));
    co_await asio::async_write(stream_, asio::buffer(text), use_awaitable);
    tcp::socket& socket = stream_.next_layer();
    socket.shutdown(tcp::socket::shutdown_send);
    buffer_.clear();
    while (true) co_await socket.async_read_some(buffer_.prepare(kMaxHeaderSize), use_awaitable);
  }

  void set_state(ConnectionState state, Clock::duration timeout) {
    context_.connections.set_state(descriptor_, state, Clock::now() + timeout);
  }

  ServerContext& context_;
  const int descriptor_;
  asio::ssl::stream<tcp::socket&> stream_;
  bool is_script_request_ = false;  ///< Whether the latest request came from the page, with credentials.
  boost::beast::flat_buffer buffer_{kMaxHeaderSize};
};

awaitable<void> serve_connection(ServerContext& context, tcp::socket socket) {
  const int descriptor = socket.native_handle();
  if (!context.connections.add_connection(descriptor)) co_return;
  const absl::Cleanup remove_connection =
      std::bind_front(&ConnectionTable::remove_connection, &context.connections, descriptor);
  co_await socket.async_wait(tcp::socket::wait_read, use_awaitable);
  asio::steady_timer timer(socket.get_executor());
  for (;;) {
    if (has_client_left(descriptor)) co_return;  // Or the table has shut the socket down.
    if (context.connections.try_begin_session(descriptor, Clock::now())) break;
    timer.expires_after(kSessionPollInterval);
    co_await timer.async_wait(use_awaitable);
  }
  Connection connection(context, socket);
  co_await connection.serve_requests();
}

}  // namespace

struct HttpServer::State {
  ServerContext context;
  std::optional<Listener> listener;
  PeriodicTask sweeper{"HTTP timeouts", kSweepInterval,
                       [this] { context.connections.close_expired_connections(); }};
};

HttpServer::HttpServer(const ListenerOptions& options, Router router) : state_(std::make_unique<State>()) {
  ServerContext& context = state_->context;
  context.router = std::move(router);
  try {
    context.tls_context.use_certificate_chain(asio::buffer(options.certificate_pem));
    context.tls_context.use_private_key(asio::buffer(options.private_key_pem), asio::ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot serve HTTPS on {}:{}: {}", options.address, options.port,
                                         error.code().message()));
  }
  state_->listener.emplace(
      PeerAddress{options.address, options.port}, std::chrono::milliseconds(0),
      [&context, index = std::size_t{0}](tcp::socket socket) mutable {
        const auto executor = context.event_loops.at(index++ % kEventLoopCount).get_executor();
        asio::co_spawn(executor, serve_connection(context, move_socket(std::move(socket), executor)),
                       asio::detached);
      });
}

HttpServer::~HttpServer() {
  state_->listener.reset();
  // The coroutines stay suspended, and are destroyed with their loops, after the workers have ended.
  for (EventLoop& loop : state_->context.event_loops) {
    loop.stop();
    loop.join();
  }
}

std::uint16_t HttpServer::get_port() const { return state_->listener->get_port(); }

}  // namespace dfamin
