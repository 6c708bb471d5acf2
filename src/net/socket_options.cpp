#include "net/socket_options.h"

#include <fcntl.h>
#include <netinet/tcp.h>

namespace dfamin {
namespace {

/// Short enough to keep an idle path in the tables of tunnels and firewalls, which may expire after 30 s.
constexpr int kKeepaliveIdleSeconds = 25;
constexpr int kKeepaliveIntervalSeconds = 10;

void set_option(int descriptor, int level, int name, std::int64_t value) {
  const int narrow_value = static_cast<int>(value);
  if (setsockopt(descriptor, level, name, &narrow_value, sizeof narrow_value) != 0) {
    throw std::system_error(errno, std::generic_category(), "setsockopt");
  }
}

std::string get_congestion_control(int descriptor) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) != 0)
    throw std::system_error(errno, std::generic_category(), "getsockopt TCP_CONGESTION");
  return name.data();
}

/// The choice affects only the speed, so a refusal is no error. A route with `congctl lock` refuses any.
void try_set_congestion_control(int descriptor, std::string_view name) {
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

/// Asio leaves descriptors inheritable, and a child process would keep the port and the connections open.
void set_close_on_exec(int descriptor) { fcntl(descriptor, F_SETFD, FD_CLOEXEC); }

}  // namespace

void configure_connected_socket(asio::ip::tcp::socket& socket, std::chrono::milliseconds timeout) {
  const int descriptor = socket.native_handle();
  set_close_on_exec(descriptor);
  socket.non_blocking(true);
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout.count());
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
}

void disable_pacing(int descriptor) {
  // Reno is the one that every kernel allows every user.
  if (get_congestion_control(descriptor).starts_with("bbr")) try_set_congestion_control(descriptor, "reno");
}

void restore_congestion_control(asio::ip::tcp::socket& socket) {
  asio::ip::tcp::socket new_socket(socket.get_executor(), socket.local_endpoint().protocol());
  try_set_congestion_control(socket.native_handle(), get_congestion_control(new_socket.native_handle()));
}

asio::ip::tcp::socket move_socket(asio::ip::tcp::socket socket, const asio::any_io_executor& executor) {
  set_close_on_exec(socket.native_handle());
  const asio::ip::tcp protocol = socket.local_endpoint().protocol();
  return {executor, protocol, socket.release()};
}

void configure_acceptor(asio::ip::tcp::acceptor& acceptor, std::chrono::milliseconds timeout) {
  set_close_on_exec(acceptor.native_handle());
  set_option(acceptor.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT,
             std::chrono::ceil<std::chrono::seconds>(timeout).count());
}

}  // namespace dfamin
