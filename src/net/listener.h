#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>

#include "net/socket_options.h"
#include "net/transport.h"

namespace dfamin {

/// Accepts connections on its own thread, from construction to destruction.
class Listener {
 public:
  /// An exception closes the connection.
  using AcceptHandler = std::function<void(asio::ip::tcp::socket socket)>;

  /// The host of `address` is numeric or kAllAddresses. A connection is passed on when its first byte has
  /// arrived or `first_byte_timeout` has passed. Accepted sockets inherit the options that
  /// `configure_descriptor` sets. Throws std::system_error.
  Listener(const PeerAddress& address, std::chrono::milliseconds first_byte_timeout,
           AcceptHandler on_accepted, void (*configure_descriptor)(int) = nullptr);
  ~Listener();

  std::uint16_t get_port() const { return port_; }

 private:
  void accept_next_socket();

  AcceptHandler on_accepted_;
  asio::thread_pool thread_{1};
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{thread_};
  std::uint16_t port_;
};

}  // namespace dfamin
