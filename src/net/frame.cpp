#include "net/frame.h"

#include <fmt/core.h>

#include "base/memory_budget.h"

namespace dfamin {

SharedMessage make_shared_message(Bytes bytes) {
  auto buffers = std::make_shared<std::vector<Bytes>>();
  buffers->push_back(std::move(bytes));
  return buffers;
}

std::size_t sum_buffer_sizes(std::span<const Bytes> buffers) {
  std::size_t size = 0;
  for (const Bytes& buffer : buffers) size += buffer.size();
  return size;
}

void FrameEncoder::push_frame(FrameHeader header, SharedMessage body) {
  header.size = sum_buffer_sizes(*body);
  frames_.push_back({header, std::move(body)});
}

void FrameEncoder::cancel_request(CallId call_id) {
  const auto found = std::find_if(frames_.begin(), frames_.end(), [&](const QueuedFrame& frame) {
    return frame.header.type == FrameType::kRequest && frame.header.call_id == call_id;
  });
  if (found != frames_.begin() && found != frames_.end()) frames_.erase(found);
}

std::size_t FrameEncoder::pop_bytes(std::span<std::byte> output) {
  std::size_t output_size = 0;
  while (!frames_.empty()) {
    const QueuedFrame& frame = frames_.front();
    const ByteSpan buffer = buffer_index_ == 0 ? ByteSpan(std::as_bytes(std::span(&frame.header, 1)))
                                               : ByteSpan((*frame.body)[buffer_index_ - 1]);
    const std::size_t size = std::min(buffer.size() - buffer_offset_, output.size() - output_size);
    std::copy_n(buffer.data() + buffer_offset_, size, output.data() + output_size);
    output_size += size;
    buffer_offset_ += size;
    if (buffer_offset_ < buffer.size()) break;
    buffer_offset_ = 0;
    if (++buffer_index_ > frame.body->size()) {
      buffer_index_ = 0;
      frames_.pop_front();
    }
  }
  return output_size;
}

std::span<std::byte> FrameDecoder::get_write_buffer() {
  if (received_size_ < sizeof(FrameHeader)) {
    return std::as_writable_bytes(std::span(&frame_.header, 1)).subspan(received_size_);
  }
  return std::span(frame_.body).subspan(received_size_ - sizeof(FrameHeader));
}

std::optional<Frame> FrameDecoder::commit_bytes(std::size_t size) {
  received_size_ += size;
  if (received_size_ < sizeof(FrameHeader)) return std::nullopt;
  const FrameHeader& header = frame_.header;
  if (received_size_ == sizeof(FrameHeader)) {
    if (header.type > FrameType::kError) {
      throw CorruptDataError(fmt::format("unknown frame type {}", static_cast<unsigned>(header.type)));
    }
    if (header.size > max_frame_size_) {
      throw CorruptDataError(
          fmt::format("frame size is {}, expected at most {}", header.size, max_frame_size_));
    }
    require_memory(header.size);
    frame_.body.resize(header.size);
  }
  if (received_size_ < sizeof(FrameHeader) + header.size) return std::nullopt;
  received_size_ = 0;
  return std::exchange(frame_, {});
}

}  // namespace dfamin
