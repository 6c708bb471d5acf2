#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <chrono>

namespace dfamin {

namespace asio = boost::asio;

/// Makes `socket` non-blocking, disables Nagle's algorithm, and makes it fail once sent data or a keepalive
/// probe stays unacknowledged for `timeout`. Throws std::system_error.
void configure_connected_socket(asio::ip::tcp::socket& socket, std::chrono::milliseconds timeout);

/// Passes an accepted socket to the threads of `executor`.
asio::ip::tcp::socket move_socket(asio::ip::tcp::socket socket, const asio::any_io_executor& executor);

/// Makes `acceptor` report a connection only when its first byte has arrived or `timeout` has passed.
void configure_acceptor(asio::ip::tcp::acceptor& acceptor, std::chrono::milliseconds timeout);

/// For one-way streams of small messages. BBR periodically limits a connection to four packets in flight, and
/// the fifth message then waits 40 ms for a delayed acknowledgment. See journal/scaling.md.
void select_loss_based_congestion_control(asio::ip::tcp::socket& socket);

}  // namespace dfamin
