#include "net/connection_pool.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <array>

#include "net/spin_wait.h"

namespace dfamin {
namespace {

constexpr std::chrono::milliseconds kDisconnectReportDelay{200};
constexpr std::array<const char*, kLaneCount> kThreadNames = {"io-control", "io-collective", "io-bulk"};

}  // namespace

ConnectionPool::ConnectionPool(Lane lane, const TransportOptions& options, const TlsContext& tls,
                               decltype(LaneContext::on_request) on_request)
    : context_{.lane = lane,
               .options = options,
               .tls = tls,
               .io = io_,
               .on_request = std::move(on_request),
               .on_identified = [this](const auto& connection) { handle_identified(connection); },
               .on_closed = [this](const auto& connection) { handle_closed(connection); }} {
  const unsigned thread_count = lane == Lane::kBulk ? std::max(options.bulk_thread_count, 1U) : 1;
  while (threads_.size() < thread_count) threads_.emplace_back([this] { run_event_loop(); });
}

void ConnectionPool::shut_down() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_shut_down_, true)) return;
    report_timer_.cancel();
  }
  for (const auto& connection : list_connections()) connection->close("the transport is shut down");
  work_guard_.reset();
  for (std::thread& thread : threads_) thread.join();
}

std::shared_ptr<Connection> ConnectionPool::get_connection(NodeId peer) {
  const std::lock_guard lock(mutex_);
  if (is_shut_down_) return nullptr;
  Peer& entry = peers_[peer];
  if (!entry.is_connected()) {
    entry.connection = std::make_shared<Connection>(context_, peer, entry.address);
    connections_.insert(entry.connection);
  }
  return entry.connection;
}

void ConnectionPool::accept_socket(asio::ip::tcp::socket socket) {
  const std::lock_guard lock(mutex_);
  if (is_shut_down_) return;
  const auto connection =
      std::make_shared<Connection>(context_, move_socket(std::move(socket), io_.get_executor()));
  connections_.insert(connection);
  connection->start_io();
}

void ConnectionPool::disconnect_peer(NodeId peer) {
  for (const auto& connection : list_connections()) {
    if (connection->get_peer() == peer) connection->close("disconnected locally");
  }
}

void ConnectionPool::set_peer_address(NodeId peer, const std::optional<PeerAddress>& address) {
  std::unique_lock lock(mutex_);
  const std::optional<PeerAddress> previous_address = std::exchange(peers_[peer].address, address);
  lock.unlock();
  if (previous_address && previous_address != address) disconnect_peer(peer);
}

std::size_t ConnectionPool::get_connection_count() const {
  const std::lock_guard lock(mutex_);
  return connections_.size();
}

std::set<NodeId> ConnectionPool::list_stalled_peers() const {
  const std::lock_guard lock(mutex_);
  std::set<NodeId> stalled_peers;
  for (const auto& [peer, entry] : peers_) {
    if (entry.connection && entry.connection->is_stalled()) stalled_peers.insert(peer);
  }
  return stalled_peers;
}

void ConnectionPool::run_event_loop() {
  pthread_setname_np(pthread_self(), kThreadNames.at(static_cast<std::size_t>(context_.lane)));
  while (!io_.stopped()) {
    try {
      io_.run_one();
      for (bool is_active = true; is_active && Clock::now() < spin_deadline_.load();) {
        is_active = spin_until([this] { return io_.poll() > 0; });
      }
    } catch (const std::exception& error) {
      spdlog::error("exception in a transport callback: {}", error.what());
    }
  }
}

std::vector<std::shared_ptr<Connection>> ConnectionPool::list_connections() const {
  const std::lock_guard lock(mutex_);
  return {connections_.begin(), connections_.end()};
}

void ConnectionPool::handle_identified(const std::shared_ptr<Connection>& connection) {
  const std::lock_guard lock(mutex_);
  if (Peer& entry = peers_[*connection->get_peer()]; !entry.is_connected()) entry.connection = connection;
}

void ConnectionPool::handle_closed(const std::shared_ptr<Connection>& connection) {
  const std::lock_guard lock(mutex_);
  connections_.erase(connection);
  const std::optional<NodeId> peer = connection->get_peer();
  if (is_shut_down_ || !peer) return;
  if (Peer& entry = peers_[*peer]; entry.connection == connection) entry.connection.reset();
  if (lost_peers_.empty()) {
    report_timer_.expires_after(kDisconnectReportDelay);
    report_timer_.async_wait([this](const boost::system::error_code& error) {
      if (!error) report_lost_peers();
    });
  }
  lost_peers_.insert(*peer);
}

void ConnectionPool::report_lost_peers() {
  std::unique_lock lock(mutex_);
  const std::set<NodeId> lost_peers = std::exchange(lost_peers_, {});
  lock.unlock();
  for (const NodeId peer : lost_peers) disconnect_handler_.try_invoke(peer);
}

}  // namespace dfamin
