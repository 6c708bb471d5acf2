#include "net/connection.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <array>
#include <boost/asio/post.hpp>

#include "base/host_lookup.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

using asio::ip::tcp;

/// Of the frame header and the hello. The program version, which follows the hello, covers all other
/// messages.
constexpr std::uint16_t kProtocolVersion = 3;

/// The most that one system call reads or writes, after which other connections get their turn.
constexpr std::size_t kBatchSize = 16 * kTlsRecordSize;

constexpr std::chrono::seconds kStallDuration{2};
/// Ends a call whose handler hangs while other transfers keep its connection busy.
constexpr int kMaxBulkTimeoutCount = 30;

struct Hello {
  std::uint16_t version;
  std::uint16_t lane;
  NodeId source;
  NodeId destination;
};

/// Throws unless `error` is success or a full or empty socket buffer.
void check_socket_error(const boost::system::error_code& error) {
  if (error == asio::error::eof) throw UnavailableError("connection closed by the peer");
  if (error && error != asio::error::would_block) throw std::system_error(error);
}

}  // namespace

Connection::Connection(LaneContext& context, NodeId peer, std::optional<PeerAddress> address)
    : context_(context),
      role_(TlsRole::kClient),
      address_(std::move(address)),
      peer_(peer),
      socket_(context.io) {
  ciphertext_.push_back(static_cast<std::byte>(context.lane));
  ByteWriter hello;
  hello.write_value(
      Hello{kProtocolVersion, static_cast<std::uint16_t>(context.lane), context.options.node_id, peer});
  hello.write_bytes(view_as_bytes(context.options.program_version));
  encoder_.push_frame({.type = FrameType::kHello}, make_shared_message(hello.take_bytes()));
}

Connection::Connection(LaneContext& context, tcp::socket socket)
    : context_(context), role_(TlsRole::kServer), socket_(std::move(socket)) {}

template <typename Action>
void Connection::run_or_close_locked(const Action& action) {
  if (is_closed()) return;
  try {
    action();
  } catch (const std::exception& error) {
    close_locked(error.what());
  }
}

template <typename Action>
auto Connection::make_completion(Action action) {
  return [self = shared_from_this(), action](const boost::system::error_code& error, const auto&... results) {
    if (error == asio::error::operation_aborted) return;
    const std::lock_guard lock(self->mutex_);
    if (error) self->close_locked(error.message());
    self->run_or_close_locked([&] { action(results...); });
  };
}

void Connection::start_io() {
  const std::lock_guard lock(mutex_);
  run_or_close_locked([&] { start_locked(); });
}

void Connection::close(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  close_locked(reason);
}

bool Connection::is_stalled() const {
  return state_ < State::kOpen && Clock::now() - creation_time_ > kStallDuration;
}

std::optional<NodeId> Connection::get_peer() const {
  const std::lock_guard lock(mutex_);
  return peer_;
}

bool Connection::try_send_frame(const FrameHeader& header, const SharedMessage& body) {
  const std::lock_guard lock(mutex_);
  if (is_closed()) return false;
  enqueue_locked(header, body);
  return true;
}

bool Connection::try_call_method(MethodId method, const SharedMessage& request,
                                 std::chrono::milliseconds timeout, Transport::CallCallback& callback) {
  const std::lock_guard lock(mutex_);
  if (is_closed()) return false;
  if (++last_call_id_ == kNoCall) ++last_call_id_;
  const CallId call_id = last_call_id_;
  calls_.emplace(call_id, PendingCall{std::move(callback), asio::steady_timer(context_.io)});
  const Clock::time_point now = Clock::now();
  await_timeout_locked(call_id, timeout, now + timeout,
                       now + timeout * (context_.lane == Lane::kBulk ? kMaxBulkTimeoutCount : 1));
  enqueue_locked({.call_id = call_id, .method = method}, request);
  return true;
}

void Connection::await_timeout_locked(CallId call_id, std::chrono::milliseconds timeout,
                                      Clock::time_point deadline, Clock::time_point limit) {
  asio::steady_timer& timer = calls_.at(call_id).timer;
  timer.expires_at(deadline);
  timer.async_wait(make_completion([this, call_id, timeout, limit] {
    if (!calls_.contains(call_id)) return;
    const Clock::time_point extended_deadline = std::min(transfer_time_ + timeout, limit);
    if (extended_deadline > Clock::now())
      return await_timeout_locked(call_id, timeout, extended_deadline, limit);
    encoder_.cancel_request(call_id);
    fail_call_locked(calls_.extract(call_id).mapped(), fmt::format("no reply within {} ms", timeout.count()));
  }));
}

void Connection::start_locked() {
  if (state_ != State::kNew) return;
  state_ = State::kConnecting;
  handshake_timer_.expires_after(context_.options.connection_timeout);
  handshake_timer_.async_wait(make_completion([this] {
    if (state_ != State::kOpen || !peer_) throw UnavailableError("connection attempt timed out");
  }));
  if (role_ == TlsRole::kServer) return start_handshake_locked();
  if (!address_) throw UnavailableError("address is unknown");
  resolve_host_locked();
}

void Connection::resolve_host_locked() {
  HostLookup lookup = poll_host(address_->host);
  if (!lookup.is_pending) {
    if (lookup.addresses.empty()) throw UnavailableError(lookup.error);
    return connect_locked(std::move(lookup.addresses));
  }
  lookup_timer_.expires_after(kLookupPollInterval + (Clock::now() - creation_time_) / 16);
  lookup_timer_.async_wait(make_completion([this] { resolve_host_locked(); }));
}

// asio::async_connect would reopen the socket for the next endpoint without holding `mutex_`.
void Connection::connect_locked(std::vector<std::string> addresses) {
  const tcp::endpoint endpoint(asio::ip::make_address(addresses.front()), address_->port);
  addresses.erase(addresses.begin());
  socket_.close();
  boost::system::error_code open_error;  // async_connect reports it, if it recurs.
  socket_.open(endpoint.protocol(), open_error);
  if (!open_error && context_.lane == Lane::kCollective) disable_pacing(socket_.native_handle());
  socket_.async_connect(endpoint, [this, self = shared_from_this(),
                                   next = std::move(addresses)](const boost::system::error_code& error) {
    const std::lock_guard lock(mutex_);
    run_or_close_locked([&] {
      if (!error) return start_handshake_locked();
      if (!next.empty()) return connect_locked(next);
      throw std::system_error(error, fmt::format("cannot connect to {}:{}", address_->host, address_->port));
    });
  });
}

void Connection::start_handshake_locked() {
  configure_connected_socket(socket_, context_.options.connection_timeout);
  state_ = State::kHandshaking;
  tls_.advance_handshake();
  write_batch_locked();
  await_input_locked();
}

void Connection::enqueue_locked(const FrameHeader& header, const SharedMessage& body) {
  run_or_close_locked([&] {
    encoder_.push_frame(header, body);
    start_locked();
    if (state_ == State::kOpen) write_batch_locked();
  });
}

asio::const_buffer Connection::get_unsent_ciphertext_locked() const {
  return asio::buffer(ciphertext_.data(), ciphertext_.size()) + written_size_;
}

void Connection::write_batch_locked() {
  if (is_awaiting_writable_) return;
  thread_local std::array<std::byte, kTlsRecordSize> plaintext;
  while (state_ == State::kOpen && !encoder_.is_empty() && ciphertext_.size() < kBatchSize) {
    const std::size_t size = encoder_.pop_bytes(plaintext);
    if (!encoder_.is_empty()) ciphertext_.reserve(kBatchSize + 2 * kTlsRecordSize);
    tls_.encrypt_bytes(std::span(plaintext).first(size));
  }
  if (ciphertext_.empty()) return;

  boost::system::error_code error;
  const std::size_t size = socket_.write_some(get_unsent_ciphertext_locked(), error);
  check_socket_error(error);
  context_.bytes_sent += size;
  written_size_ += size;
  if (written_size_ == ciphertext_.size()) {
    ciphertext_ = {};
    written_size_ = 0;
    if (state_ != State::kOpen || encoder_.is_empty()) return;
  }
  if (size > 0 && state_ == State::kOpen) transfer_time_ = Clock::now();
  is_awaiting_writable_ = true;
  socket_.async_wait(tcp::socket::wait_write, make_completion([this] {
                       is_awaiting_writable_ = false;
                       write_batch_locked();
                     }));
}

void Connection::await_input_locked() {
  socket_.async_wait(
      tcp::socket::wait_read,
      [self = shared_from_this()](const boost::system::error_code& /*error*/) { self->handle_input(); });
}

void Connection::read_batch_locked(std::vector<Frame>& frames) {
  thread_local Bytes input(kBatchSize);
  boost::system::error_code error;
  const std::size_t input_size = socket_.read_some(asio::buffer(input.data(), input.size()), error);
  check_socket_error(error);
  context_.bytes_received += input_size;
  tls_.set_input(ByteSpan(input).first(input_size));
  if (state_ == State::kHandshaking) {
    if (tls_.advance_handshake()) state_ = State::kOpen;
    write_batch_locked();
    if (state_ != State::kOpen) return;
  }
  while (const std::size_t size = tls_.decrypt_into(decoder_.get_write_buffer())) {
    if (std::optional<Frame> frame = decoder_.commit_bytes(size)) frames.push_back(std::move(*frame));
  }
  if (input_size > 0 && frames.empty()) transfer_time_ = Clock::now();
}

void Connection::fail_call_locked(PendingCall& call, std::string_view reason) {
  asio::post(context_.io,
             [callback = std::move(call.callback), error = fmt::format("node {}: {}", *peer_, reason)] {
               callback({.error = error});
             });
}

void Connection::close_locked(std::string_view reason) {
  const State previous_state = state_.exchange(State::kClosed);
  if (previous_state == State::kClosed) return;
  spdlog::debug("connection closed: peer={} lane={} reason={}", peer_ ? std::to_string(*peer_) : "unknown",
                static_cast<unsigned>(context_.lane), reason);
  boost::system::error_code ignored_error;
  // A pending TLS alert tells the peer why the handshake failed.
  if (previous_state == State::kHandshaking)
    socket_.write_some(get_unsent_ciphertext_locked(), ignored_error);
  socket_.close(ignored_error);
  lookup_timer_.cancel();
  handshake_timer_.cancel();
  encoder_ = {};
  for (auto& [call_id, call] : calls_) fail_call_locked(call, reason);
  calls_.clear();
  asio::post(context_.io, [self = shared_from_this()] { self->context_.on_closed(self); });
}

// The next wait starts only after the frames are handled, which keeps them in order on a multithreaded lane.
void Connection::handle_input() {
  std::vector<Frame> frames;
  std::unique_lock lock(mutex_);
  run_or_close_locked([&] { read_batch_locked(frames); });
  lock.unlock();
  try {
    for (Frame& frame : frames) handle_frame(std::move(frame));
  } catch (const std::exception& error) {
    spdlog::warn("closing a connection after an unprocessable frame: {}", error.what());
    close(error.what());
  }
  lock.lock();
  run_or_close_locked([&] { await_input_locked(); });
}

void Connection::handle_frame(Frame frame) {
  const FrameHeader header = frame.header;
  if ((header.type == FrameType::kHello) == peer_.has_value())
    throw CorruptDataError("hello frame is missing or repeated");
  if (header.type == FrameType::kHello) return handle_hello(frame);
  if (header.type != FrameType::kRequest) return handle_reply(std::move(frame));
  context_.on_request(*peer_, header.method, std::move(frame.body),
                      Responder(weak_from_this(), header.call_id));
}

void Connection::handle_hello(const Frame& frame) {
  ByteReader reader(frame.body);
  const auto hello = reader.read_value<Hello>();
  const auto require_equal = [&](std::string_view field, const auto& actual, const auto& expected) {
    if (actual == expected) return;
    throw UnavailableError(
        fmt::format("hello of node {}: {} is {}, expected {}", hello.source, field, actual, expected));
  };
  require_equal("protocol version", hello.version, kProtocolVersion);
  require_equal("program version", view_as_text(reader.get_remaining()), context_.options.program_version);
  require_equal("lane", hello.lane, static_cast<std::uint16_t>(context_.lane));
  require_equal("destination node", hello.destination, context_.options.node_id);
  {
    const std::lock_guard lock(mutex_);
    peer_ = hello.source;
  }
  context_.on_identified(shared_from_this());
}

void Connection::handle_reply(Frame frame) {
  std::unique_lock lock(mutex_);
  auto call = calls_.extract(frame.header.call_id);
  if (!call) return;  // It timed out.
  if (context_.lane == Lane::kBulk &&
      std::ranges::all_of(calls_, [&](const auto& other) { return other.first > call.key(); }))
    transfer_time_ = Clock::now();
  if (frame.header.type == FrameType::kError)
    return fail_call_locked(call.mapped(), view_as_text(frame.body));
  lock.unlock();
  call.mapped().callback({.reply = std::move(frame.body)});
}

}  // namespace dfamin
