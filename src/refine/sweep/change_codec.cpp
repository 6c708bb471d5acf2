// A message has the first positions of the dense blocks, their values if there are any, and the sparse code.
#include "refine/sweep/change_codec.h"

#include "refine/split/sections.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint32_t kMinDenseCount = 48;

}  // namespace

void ChangeEncoder::finish_block() {
  const std::span values(block_.data(), std::exchange(block_size_, 0));
  const std::uint32_t first = narrow_cast(block_end_ - values.size());
  std::uint32_t nonzero_count = 0;
  for (const std::uint32_t value : values) nonzero_count += value != 0 ? 1 : 0;
  if (nonzero_count >= kMinDenseCount && values.size() == kPlaneBlockSize) {
    dense_positions_.push_back(first);
    dense_values_.append(values);
  } else if (nonzero_count != 0) {
    sparse_encoder_.add_values(first, block_end_,
                               [=](std::size_t position) { return values[position - first]; });
  }
}

Bytes ChangeEncoder::take_bytes() {
  finish_block();
  const Bytes sparse_bytes = sparse_encoder_.take_bytes();
  Bytes message;
  if (dense_positions_.empty() && sparse_bytes.empty()) return message;
  append_section(message, dense_positions_);
  if (!dense_positions_.empty()) append_section(message, dense_values_);
  message.reserve(message.size() + sparse_bytes.size());
  message.append(sparse_bytes);
  dense_positions_.clear();
  dense_values_.clear();
  return message;
}

ChangeDecoder::ChangeDecoder(ByteSpan bytes, std::uint32_t size) : size_(size) {
  ByteReader reader(bytes);
  read_section(reader, dense_positions_);
  if (!dense_positions_.empty()) read_section(reader, dense_values_);
  sparse_bytes_ = reader.get_remaining();
  if (dense_values_.size() != dense_positions_.size() * kPlaneBlockSize ||
      std::ranges::any_of(dense_positions_,
                          [=](std::uint32_t first) { return first + kPlaneBlockSize > size; }))
    throw CorruptDataError("dense blocks do not match their array");
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
