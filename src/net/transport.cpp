#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/serialization.h"
#include "net/connection_pool.h"
#include "net/listener.h"

namespace dfamin {
namespace {

void check_message_size(const SharedMessage& message, Lane lane) {
  if (const std::size_t size = sum_buffer_sizes(*message); size > get_max_frame_size(lane)) {
    throw std::length_error(
        fmt::format("message size is {}, expected at most {}", size, get_max_frame_size(lane)));
  }
}

void send_response(const std::weak_ptr<Connection>& weak_connection, CallId call_id, FrameType type,
                   Bytes body) {
  if (call_id == kNoCall) return;
  if (const auto connection = weak_connection.lock()) {
    connection->try_send_frame({.call_id = call_id, .type = type}, make_shared_message(std::move(body)));
  }
}

}  // namespace

void Responder::send_reply(Bytes reply) const {
  if (reply.size() > kMaxMessageSize) {
    return send_error(fmt::format("reply size is {}, expected at most {}", reply.size(), kMaxMessageSize));
  }
  send_response(connection_, call_id_, FrameType::kReply, std::move(reply));
}

void Responder::send_error(std::string_view message) const {
  send_response(connection_, call_id_, FrameType::kError, Bytes(view_as_bytes(message)));
}

class Transport::Impl {
 public:
  explicit Impl(TransportOptions options) : options_(std::move(options)), tls_(options_.credentials) {
    // Creates the logger before any I/O thread, since ThreadSanitizer cannot see spdlog's initialization
    // guard.
    spdlog::default_logger_raw();
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      pools_.emplace_back(static_cast<Lane>(lane), options_, tls_,
                          std::bind_front(&Impl::dispatch_request, this));
    }
    listener_.emplace(options_.listen_address, options_.connection_timeout,
                      std::bind_front(&Impl::accept_socket, this), disable_pacing);
    listen_port_ = listener_->get_port();
  }

  void shut_down() {
    std::call_once(shut_down_once_, [this] {
      listener_.reset();
      for (ConnectionPool& pool : pools_) pool.shut_down();
    });
  }

  const TransportOptions& get_options() const { return options_; }
  std::uint16_t get_listen_port() const { return listen_port_; }
  std::deque<ConnectionPool>& get_pools() { return pools_; }
  ConnectionPool& get_pool(Lane lane) { return pools_[static_cast<std::size_t>(lane)]; }

  HandlerSlot<Handler>& get_handler_slot(MethodId method) {
    const std::lock_guard lock(handlers_mutex_);
    return handlers_[method];
  }

 private:
  void accept_socket(asio::ip::tcp::socket socket) {
    std::uint8_t lane = 0;
    socket.non_blocking(true);
    socket.read_some(asio::buffer(&lane, 1));
    if (static_cast<Lane>(lane) != Lane::kCollective) restore_congestion_control(socket);
    std::size_t connection_count = 0;
    for (const ConnectionPool& pool : pools_) connection_count += pool.get_connection_count();
    if (connection_count < options_.max_connection_count) pools_.at(lane).accept_socket(std::move(socket));
  }

  void dispatch_request(NodeId source, MethodId method, Bytes request, const Responder& responder) {
    try {
      if (!get_handler_slot(method).try_invoke(source, std::move(request), responder)) {
        responder.send_error(fmt::format("method {} has no handler", method));
      }
    } catch (const std::exception& error) {
      spdlog::debug("handler failed: method={} source={} error={}", method, source, error.what());
      responder.send_error(error.what());
    }
  }

  const TransportOptions options_;
  const TlsContext tls_;
  std::mutex handlers_mutex_;  ///< Guards the structure of `handlers_`, whose entries are never erased.
  std::unordered_map<MethodId, HandlerSlot<Handler>> handlers_;
  std::deque<ConnectionPool> pools_;  ///< Indexed by lane.
  std::optional<Listener> listener_;
  std::uint16_t listen_port_ = 0;
  std::once_flag shut_down_once_;
};

Transport::Transport(TransportOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {
  set_peer_address(get_node_id(), {impl_->get_options().listen_address.host, get_listen_port()});
}

Transport::~Transport() { shut_down(); }

void Transport::shut_down() { impl_->shut_down(); }

NodeId Transport::get_node_id() const { return impl_->get_options().node_id; }

std::uint16_t Transport::get_listen_port() const { return impl_->get_listen_port(); }

TrafficCounters Transport::get_traffic(Lane lane) const { return impl_->get_pool(lane).get_traffic(); }

TrafficCounters Transport::get_total_traffic() const {
  TrafficCounters total;
  for (const ConnectionPool& pool : impl_->get_pools()) {
    const TrafficCounters traffic = pool.get_traffic();
    total.bytes_sent += traffic.bytes_sent;
    total.bytes_received += traffic.bytes_received;
  }
  return total;
}

std::set<NodeId> Transport::list_stalled_peers() const {
  std::set<NodeId> peers;
  for (const ConnectionPool& pool : impl_->get_pools()) peers.merge(pool.list_stalled_peers());
  return peers;
}

void Transport::set_peer_address(NodeId peer, const PeerAddress& address) {
  for (ConnectionPool& pool : impl_->get_pools()) pool.set_peer_address(peer, address);
}

void Transport::remove_peer(NodeId peer) {
  for (ConnectionPool& pool : impl_->get_pools()) pool.set_peer_address(peer, std::nullopt);
}

void Transport::register_handler(MethodId method, Handler handler) {
  impl_->get_handler_slot(method).set_handler(std::move(handler));
}

void Transport::unregister_handler(MethodId method) { register_handler(method, nullptr); }

void Transport::call_method(NodeId peer, Lane lane, MethodId method, Bytes request,
                            std::chrono::milliseconds timeout, CallCallback callback) {
  call_with_shared_message(peer, lane, method, make_shared_message(std::move(request)), timeout,
                           std::move(callback));
}

void Transport::call_with_shared_message(NodeId peer, Lane lane, MethodId method,
                                         const SharedMessage& request, std::chrono::milliseconds timeout,
                                         CallCallback callback) {
  check_message_size(request, lane);
  while (const auto connection = impl_->get_pool(lane).get_connection(peer)) {
    if (connection->try_call_method(method, request, timeout, callback)) return;
  }
  callback({.error = fmt::format("node {}: the transport is shut down", peer)});
}

std::future<Bytes> Transport::call_method(NodeId peer, Lane lane, MethodId method, Bytes request,
                                          std::chrono::milliseconds timeout) {
  const auto promise = std::make_shared<std::promise<Bytes>>();
  std::future<Bytes> future = promise->get_future();
  call_method(peer, lane, method, std::move(request), timeout, [promise](CallResult result) {
    if (result.error) return promise->set_exception(std::make_exception_ptr(UnavailableError(*result.error)));
    promise->set_value(std::move(result.reply));
  });
  return future;
}

void Transport::send_shared_message(NodeId peer, Lane lane, MethodId method, const SharedMessage& message) {
  check_message_size(message, lane);
  while (const auto connection = impl_->get_pool(lane).get_connection(peer)) {
    if (connection->try_send_frame({.method = method}, message)) return;
  }
}

void Transport::set_spin_deadline(Clock::time_point deadline) {
  impl_->get_pool(Lane::kCollective).set_spin_deadline(deadline);
}

void Transport::connect_peer(NodeId peer, Lane lane) {
  if (const auto connection = impl_->get_pool(lane).get_connection(peer)) connection->start_io();
}

void Transport::disconnect_peer(NodeId peer) {
  for (ConnectionPool& pool : impl_->get_pools()) pool.disconnect_peer(peer);
}

void Transport::set_disconnect_handler(Lane lane, DisconnectHandler handler) {
  impl_->get_pool(lane).set_disconnect_handler(std::move(handler));
}

}  // namespace dfamin
