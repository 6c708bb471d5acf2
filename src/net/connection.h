// One TCP connection between two nodes, used in both directions. The side that opens it sends the lane as one
// plaintext byte, so that the listener can pass the socket to that lane's threads, then the TLS handshake, a
// hello frame and any other frames.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/clock.h"
#include "net/frame.h"
#include "net/socket_options.h"
#include "net/tls_session.h"
#include "net/transport.h"

namespace dfamin {

/// What the connections of one lane share. Callbacks run on its I/O threads, with no connection locked.
struct LaneContext {
  Lane lane;
  const TransportOptions& options;
  const TlsContext& tls;
  asio::io_context& io;
  std::function<void(NodeId source, MethodId method, Bytes request, const Responder& responder)> on_request;
  /// The peer of an incoming connection has sent its hello frame.
  std::function<void(const std::shared_ptr<Connection>&)> on_identified;
  std::function<void(const std::shared_ptr<Connection>&)> on_closed;
  std::atomic<std::uint64_t> bytes_sent{0};
  std::atomic<std::uint64_t> bytes_received{0};
};

/// Thread-safe. A sender encrypts and writes the first batch on its own thread; I/O threads write the rest.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  /// An outgoing connection. It fails when started if `address` is empty.
  Connection(LaneContext& context, NodeId peer, std::optional<PeerAddress> address);
  /// An incoming connection whose lane byte has been read.
  Connection(LaneContext& context, asio::ip::tcp::socket socket);

  /// Starts connecting or receiving. Idempotent, and implied by sending.
  void start_io();
  /// Fails the pending calls with `reason` and drops unsent frames. Idempotent.
  void close(const std::string& reason);

  bool is_closed() const { return state_ == State::kClosed; }
  /// Whether the connection has been opening for so long that packets must have been lost repeatedly.
  bool is_stalled() const;
  /// Empty for an incoming connection until its hello frame arrives.
  std::optional<NodeId> get_peer() const;

  /// Returns false, with no effect, if the connection is closed.
  bool try_send_frame(const FrameHeader& header, const SharedMessage& body);
  /// Returns false if the connection is closed, and otherwise moves from `callback`.
  bool try_call_method(MethodId method, const SharedMessage& request, std::chrono::milliseconds timeout,
                       Transport::CallCallback& callback);

 private:
  enum class State : std::uint8_t { kNew, kConnecting, kHandshaking, kOpen, kClosed };

  struct PendingCall {
    Transport::CallCallback callback;
    asio::steady_timer timer;
  };

  /// Returns an Asio completion handler that locks the open connection, runs `action` and closes on an error.
  template <typename Action>
  auto make_completion(Action action);
  /// Closes the connection if `action` throws. Requires `mutex_`, as do all methods named *_locked.
  template <typename Action>
  void run_or_close_locked(const Action& action);

  void start_locked();
  void resolve_host_locked();
  /// Tries the numeric `addresses` in order.
  void connect_locked(std::vector<std::string> addresses);
  void start_handshake_locked();
  void enqueue_locked(const FrameHeader& header, const SharedMessage& body);
  asio::const_buffer get_unsent_ciphertext_locked() const;
  /// Fails the call at `deadline`. On the bulk lane, `timeout` counts from `transfer_time_` instead, until
  /// `limit`.
  void await_timeout_locked(CallId call_id, std::chrono::milliseconds timeout, Clock::time_point deadline,
                            Clock::time_point limit);
  void write_batch_locked();
  void await_input_locked();
  void read_batch_locked(std::vector<Frame>& frames);
  void fail_call_locked(PendingCall& call, std::string_view reason);
  void close_locked(std::string_view reason);

  void handle_input();
  void handle_frame(Frame frame);
  void handle_hello(const Frame& frame);
  void handle_reply(Frame frame);

  LaneContext& context_;
  const TlsRole role_;
  const std::optional<PeerAddress> address_;
  const Clock::time_point creation_time_ = Clock::now();

  mutable std::mutex mutex_;  ///< Guards all members below; `state_` may be read without it.
  std::atomic<State> state_ = State::kNew;
  std::optional<NodeId> peer_;  ///< Set at most once, by the reading thread, which may read it unlocked.
  asio::ip::tcp::socket socket_;
  asio::steady_timer lookup_timer_{context_.io};
  asio::steady_timer handshake_timer_{context_.io};
  FrameEncoder encoder_;
  FrameDecoder decoder_{get_max_frame_size(context_.lane)};
  Bytes ciphertext_;
  std::size_t written_size_ = 0;  ///< Of `ciphertext_`.
  bool is_awaiting_writable_ = false;
  TlsSession tls_{context_.tls, role_, ciphertext_};
  /// When the queue last moved: a part of a frame was sent or received, or the oldest call was answered.
  Clock::time_point transfer_time_{};
  CallId last_call_id_ = kNoCall;
  std::unordered_map<CallId, PendingCall> calls_;
};

}  // namespace dfamin
