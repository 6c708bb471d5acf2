#include "net/listener.h"

#include <spdlog/spdlog.h>

namespace dfamin {
namespace {

using asio::ip::tcp;

constexpr std::chrono::milliseconds kAcceptRetryDelay{500};

}  // namespace

Listener::Listener(const TransportOptions& options, AcceptHandler on_accepted)
    : on_accepted_(std::move(on_accepted)),
      acceptor_(open_acceptor(io_.get_executor(), options.listen_address)),
      port_(acceptor_.local_endpoint().port()) {
  configure_acceptor(acceptor_, options.connection_timeout);
  accept_next_socket();
  thread_ = std::thread([this] { io_.run(); });
}

Listener::~Listener() {
  io_.stop();
  thread_.join();
}

void Listener::accept_next_socket() {
  acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
    if (!error) {
      dispatch_socket(std::move(socket));
      return accept_next_socket();
    }
    spdlog::warn("cannot accept a connection on port {}: {}", port_, error.message());
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait([this](const boost::system::error_code& /*error*/) { accept_next_socket(); });
  });
}

void Listener::dispatch_socket(tcp::socket socket) {
  try {
    std::uint8_t lane = 0;
    socket.non_blocking(true);
    socket.read_some(asio::buffer(&lane, 1));
    if (lane < kLaneCount) on_accepted_(static_cast<Lane>(lane), std::move(socket));
  } catch (const std::exception& error) {
    spdlog::debug("dropped an incoming connection: {}", error.what());
  }
}

}  // namespace dfamin
