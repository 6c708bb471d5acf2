#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <thread>

#include "net/socket_options.h"
#include "net/transport.h"

namespace dfamin {

/// Accepts connections on its own thread, from construction to destruction, and reads their lane byte.
class Listener {
 public:
  using AcceptHandler = std::function<void(Lane lane, asio::ip::tcp::socket socket)>;

  Listener(const TransportOptions& options, AcceptHandler on_accepted);
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  std::uint16_t get_port() const { return port_; }

 private:
  void accept_next_socket();
  void dispatch_socket(asio::ip::tcp::socket socket);

  AcceptHandler on_accepted_;
  asio::io_context io_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{io_};
  std::uint16_t port_;
  std::thread thread_;
};

}  // namespace dfamin
