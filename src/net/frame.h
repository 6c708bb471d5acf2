// The plaintext of a connection is a sequence of frames: a FrameHeader, then `size` bytes.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "base/buffer.h"
#include "net/transport.h"

namespace dfamin {

enum class FrameType : std::uint16_t {
  kHello,    ///< The first frame from the side that opened the connection.
  kRequest,  ///< A call, or a one-way message if the call ID is kNoCall.
  kReply,
  kError,  ///< A reply whose body is an error message.
};

inline constexpr CallId kNoCall = 0;

struct FrameHeader {
  std::uint64_t size = 0;
  CallId call_id = kNoCall;
  MethodId method = 0;
  FrameType type = FrameType::kRequest;
};

struct Frame {
  FrameHeader header;
  Bytes body;
};

/// A collective message aggregates all rank pairs of two nodes, so that lane has a higher limit.
constexpr std::size_t get_max_frame_size(Lane lane) {
  return lane == Lane::kCollective ? std::size_t{64} << 30 : kMaxMessageSize;
}

SharedMessage make_shared_message(Bytes bytes);
std::size_t sum_buffer_sizes(std::span<const Bytes> buffers);

/// Serializes queued frames in pieces of any size.
class FrameEncoder {
 public:
  /// Sets `header.size` from `body`.
  void push_frame(FrameHeader header, SharedMessage body);

  /// Removes the request of `call_id` unless it is at the front, where it may be partly sent.
  void cancel_request(CallId call_id);

  bool is_empty() const { return frames_.empty(); }

  /// Moves the next bytes of the stream to `output`, and returns their count.
  std::size_t pop_bytes(std::span<std::byte> output);

 private:
  struct QueuedFrame {
    FrameHeader header;
    SharedMessage body;
  };

  std::deque<QueuedFrame> frames_;
  std::size_t buffer_index_ = 0;  ///< Within the front frame, whose header is buffer 0.
  std::size_t buffer_offset_ = 0;
};

/// Reassembles frames. The caller writes the stream straight into its final buffers.
class FrameDecoder {
 public:
  explicit FrameDecoder(std::size_t max_frame_size) : max_frame_size_(max_frame_size) {}

  /// Returns the destination of the next bytes of the stream. Never empty.
  std::span<std::byte> get_write_buffer();

  /// Accounts for `size` bytes written to that buffer, and returns the frame that they complete, if any.
  /// Throws CorruptDataError.
  std::optional<Frame> commit_bytes(std::size_t size);

 private:
  std::size_t max_frame_size_;
  Frame frame_;
  std::size_t received_size_ = 0;  ///< Of `frame_`, including its header.
};

}  // namespace dfamin
