#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <set>
#include <thread>
#include <unordered_map>
#include <unordered_set>

#include "net/connection.h"
#include "net/handler_slot.h"

namespace dfamin {

/// The connections and I/O threads of one lane. Thread-safe.
class ConnectionPool {
 public:
  ConnectionPool(Lane lane, const TransportOptions& options, const TlsContext& tls,
                 decltype(LaneContext::on_request) on_request);
  ~ConnectionPool() { shut_down(); }
  ConnectionPool(const ConnectionPool&) = delete;
  ConnectionPool& operator=(const ConnectionPool&) = delete;

  /// Closes all connections, runs their callbacks and joins the threads.
  void shut_down();

  /// Returns the connection that carries messages to `peer`, whichever side opened it, or else a new one.
  /// Returns null after shut_down.
  std::shared_ptr<Connection> get_connection(NodeId peer);

  void accept_socket(asio::ip::tcp::socket socket);
  void disconnect_peer(NodeId peer);
  /// Disconnects `peer` if it had another address.
  void set_peer_address(NodeId peer, const std::optional<PeerAddress>& address);
  void set_disconnect_handler(Transport::DisconnectHandler handler) {
    disconnect_handler_.set_handler(std::move(handler));
  }

  void set_spin_deadline(Clock::time_point deadline) { spin_deadline_ = deadline; }

  std::size_t get_connection_count() const;
  std::set<NodeId> list_stalled_peers() const;
  TrafficCounters get_traffic() const { return {context_.bytes_sent, context_.bytes_received}; }

 private:
  struct Peer {
    std::optional<PeerAddress> address;
    std::shared_ptr<Connection> connection;

    bool is_connected() const { return connection && !connection->is_closed(); }
  };

  void run_event_loop();
  std::vector<std::shared_ptr<Connection>> list_connections() const;
  void handle_identified(const std::shared_ptr<Connection>& connection);
  void handle_closed(const std::shared_ptr<Connection>& connection);
  void report_lost_peers();

  asio::io_context io_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_.get_executor()};
  LaneContext context_;
  HandlerSlot<Transport::DisconnectHandler> disconnect_handler_;
  std::atomic<Clock::time_point> spin_deadline_{};
  std::vector<std::thread> threads_;

  mutable std::mutex mutex_;  ///< Guards all members below. Acquired before the mutex of a connection.
  bool is_shut_down_ = false;
  std::unordered_map<NodeId, Peer> peers_;
  std::unordered_set<std::shared_ptr<Connection>> connections_;
  std::set<NodeId> lost_peers_;  ///< To be reported when `report_timer_` expires.
  asio::steady_timer report_timer_{io_};
};

}  // namespace dfamin
