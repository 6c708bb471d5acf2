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

/// Replaces BBR by Reno, and keeps any other congestion control. BBR paces packets and periodically allows
/// only four in flight, which delays bursts of messages by tens of milliseconds. Requires a socket that is
/// not yet connected, or an acceptor: Linux paces a connection that has ever run BBR. See journal/waiting.md.
void disable_pacing(int descriptor);

/// Undoes disable_pacing for a socket that has inherited it from its acceptor.
void restore_congestion_control(asio::ip::tcp::socket& socket);

}  // namespace dfamin
