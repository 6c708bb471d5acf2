#include "net/listener.h"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/v6_only.hpp>

namespace dfamin {
namespace {

using asio::ip::tcp;

constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

tcp::acceptor open_acceptor(const asio::any_io_executor& executor, const PeerAddress& address) try {
  tcp::endpoint endpoint(asio::ip::make_address(address.host == kAllAddresses ? "::" : address.host),
                         address.port);
  tcp::acceptor acceptor(executor);
  boost::system::error_code error;
  acceptor.open(endpoint.protocol(), error);
  if (error && address.host == kAllAddresses) return open_acceptor(executor, {"0.0.0.0", address.port});
  if (error) throw boost::system::system_error(error);
  if (endpoint.address().is_v6()) acceptor.set_option(asio::ip::v6_only(false));
  acceptor.set_option(asio::socket_base::reuse_address(true));
  acceptor.bind(endpoint);
  acceptor.listen();
  return acceptor;
} catch (const boost::system::system_error& error) {
  throw std::system_error(error.code(), fmt::format("cannot listen on {}:{}", address.host, address.port));
}

}  // namespace

Listener::Listener(const PeerAddress& address, std::chrono::milliseconds first_byte_timeout,
                   AcceptHandler on_accepted, void (*configure_descriptor)(int))
    : on_accepted_(std::move(on_accepted)),
      acceptor_(open_acceptor(thread_.get_executor(), address)),
      port_(acceptor_.local_endpoint().port()) {
  configure_acceptor(acceptor_, first_byte_timeout);
  if (configure_descriptor != nullptr) configure_descriptor(acceptor_.native_handle());
  accept_next_socket();
}

Listener::~Listener() {
  thread_.stop();
  thread_.join();
}

void Listener::accept_next_socket() {
  acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
    if (error) {
      spdlog::warn("cannot accept a connection on port {}: {}", port_, error.message());
      retry_timer_.expires_after(kAcceptRetryDelay);
      return retry_timer_.async_wait([this](const auto& /*error*/) { accept_next_socket(); });
    }
    try {
      on_accepted_(std::move(socket));
    } catch (const std::exception& failure) {
      spdlog::debug("dropped an incoming connection: {}", failure.what());
    }
    accept_next_socket();
  });
}

}  // namespace dfamin
