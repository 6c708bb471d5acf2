// Authenticated, encrypted messaging between nodes: asynchronous calls and one-way messages over TLS 1.3.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/clock.h"
#include "base/program_version.h"

namespace dfamin {

using NodeId = std::uint32_t;

/// Selects a handler. Ranges by module: collective 0 to 99, storage 100 to 199, cluster 200 to 299, job 300
/// to 399, server 400 to 499.
using MethodId = std::uint16_t;

/// A traffic class. Each lane has its own connection to a peer and its own I/O threads, so a message never
/// queues behind those of another lane. A reply uses the lane of its request.
enum class Lane : std::uint8_t {
  kControl,     ///< Small requests with small replies.
  kCollective,  ///< Reserved for the network communicator.
  kBulk,        ///< Large requests or large replies.
};
inline constexpr std::size_t kLaneCount = 3;

/// The size limit of a request, reply or one-way message on the control and bulk lanes. Sending a larger
/// request throws std::length_error, and a larger reply becomes an error reply.
inline constexpr std::size_t kMaxMessageSize = std::size_t{256} << 20;

struct PeerAddress {
  std::string host;  ///< A name, resolved at each connection attempt, or a numeric address.
  std::uint16_t port = 0;

  bool operator==(const PeerAddress&) const = default;
};

/// As a listen address: all IPv4 addresses, and all IPv6 addresses if the kernel has IPv6.
inline constexpr const char* kAllAddresses = "*";

inline PeerAddress make_loopback_address(std::uint16_t port) { return {"127.0.0.1", port}; }

/// PEM files. A peer is accepted only if the CA signed its certificate and the certificate's extended key
/// usage lists both serverAuth and clientAuth, which distinguishes nodes from clients. Nodes trust each other
/// to state their IDs; host names are not compared.
struct TransportCredentials {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct TransportOptions {
  NodeId node_id = 0;
  PeerAddress listen_address = make_loopback_address(0);  ///< Port 0 selects a free port.
  TransportCredentials credentials;
  std::string program_version = get_program_version();  ///< A peer with another one is refused.
  unsigned bulk_thread_count = 2;
  /// A connection is closed if its handshake, or the acknowledgment of sent data, takes longer. The next
  /// message opens a new one, so a healed partition is not prolonged by TCP's exponential backoff.
  std::chrono::milliseconds connection_timeout{10'000};
  /// Further incoming connections are closed at once.
  std::size_t max_connection_count = 16'384;
};

/// Bytes on the wire since the transport was created, TLS overhead included.
struct TrafficCounters {
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
};

/// The outcome of a call.
struct CallResult {
  Bytes reply;
  /// Set after a timeout, a connection failure or a handler's error. The handler may or may not have run.
  std::optional<std::string> error;
};

class Connection;
using CallId = std::uint32_t;

/// Answers one request, at most once, from any thread. Copyable. Must not outlive its transport.
/// Does nothing if the request was a one-way message or its connection has closed.
class Responder {
 public:
  Responder(std::weak_ptr<Connection> connection, CallId call_id)
      : connection_(std::move(connection)), call_id_(call_id) {}

  void send_reply(Bytes reply) const;
  void send_error(std::string_view message) const;

 private:
  std::weak_ptr<Connection> connection_;
  CallId call_id_;
};

/// A message that is the concatenation of its buffers. The sender may retain it without a copy.
using SharedMessage = std::shared_ptr<const std::vector<Bytes>>;

/// One per node process. Thread-safe, and no method waits for the network. Connections open on first use and
/// after a failure. Send queues are unbounded: callers limit their bytes in flight.
///
/// Handlers and callbacks run on I/O threads, never inside the call that passed them. They may use the
/// transport, and must not block: pass disk access and long computations to another thread.
class Transport {
 public:
  /// An exception from a handler is sent as an error reply.
  using Handler = std::function<void(NodeId source, Bytes request, Responder responder)>;
  using CallCallback = std::function<void(CallResult result)>;
  using DisconnectHandler = std::function<void(NodeId peer)>;

  /// Starts listening. Throws if the credentials are unreadable or the address cannot be bound.
  explicit Transport(TransportOptions options);
  /// Calls shut_down.
  ~Transport();
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;

  /// Closes all connections, joins the I/O threads and fails pending calls. Later messages are dropped, and
  /// later calls fail on the calling thread. Idempotent. Not callable from a handler or callback.
  void shut_down();

  NodeId get_node_id() const;
  std::uint16_t get_listen_port() const;
  TrafficCounters get_traffic(Lane lane) const;
  TrafficCounters get_total_traffic() const;
  /// The peers that have not answered a pending connection attempt for seconds.
  std::set<NodeId> list_stalled_peers() const;

  /// Adds a peer or changes its address. A node reaches itself without an entry.
  void set_peer_address(NodeId peer, const PeerAddress& address);
  /// Removes the address of `peer` and closes its connections.
  void remove_peer(NodeId peer);

  /// Handles calls and one-way messages of `method`. A call of a method without a handler fails.
  void register_handler(MethodId method, Handler handler);
  /// Returns when no invocation of the handler is running. Not callable from a handler or callback.
  void unregister_handler(MethodId method);

  /// Sends `request` at most once, and invokes `callback` exactly once. A refused or lost connection fails
  /// the call before its `timeout`.
  void call_method(NodeId peer, Lane lane, MethodId method, Bytes request, std::chrono::milliseconds timeout,
                   CallCallback callback);
  void call_with_shared_message(NodeId peer, Lane lane, MethodId method, const SharedMessage& request,
                                std::chrono::milliseconds timeout, CallCallback callback);
  /// The same with a future, which throws UnavailableError and whose destructor does not block.
  std::future<Bytes> call_method(NodeId peer, Lane lane, MethodId method, Bytes request,
                                 std::chrono::milliseconds timeout);

  /// Delivers `message` at most once. Messages to one peer on one lane keep their order while the connection
  /// lasts.
  void send_shared_message(NodeId peer, Lane lane, MethodId method, const SharedMessage& message);

  /// Until `deadline`, the thread of the collective lane spins after each event. That shortens the next hop,
  /// but takes processor time from threads that compute.
  void set_spin_deadline(Clock::time_point deadline);

  /// Opens the connection in the background, unless it exists.
  void connect_peer(NodeId peer, Lane lane);
  /// Closes all connections to `peer`. Their pending calls fail.
  void disconnect_peer(NodeId peer);

  /// `handler` runs shortly after each loss of a connection, or failure to connect, on `lane`. The delay
  /// makes it safe to retransmit from the handler. An empty `handler` unregisters, as unregister_handler
  /// does.
  void set_disconnect_handler(Lane lane, DisconnectHandler handler);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace dfamin
