#include "base/standard_input.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/serialization.h"

namespace dfamin {
namespace {

constexpr std::size_t kBlockBytes = 32 << 10;

std::optional<std::string> stream_magic;

}  // namespace

void StandardInput::allow_stream(std::string_view magic) { stream_magic = magic; }

StandardInput& StandardInput::get_instance() {
  static StandardInput instance;
  return instance;
}

StandardInput::StandardInput() : first_block_(kBlockBytes) {
  enlarge_pipe(STDIN_FILENO);
  first_block_.resize(read_next_bytes(first_block_));
  if (stream_magic && view_as_text(first_block_).starts_with(*stream_magic)) return;
  const File& copy = copy_.emplace(create_scratch_file(std::filesystem::temp_directory_path()));
  for (Bytes block = std::move(first_block_);; block.resize(read_next_bytes(block))) {
    blocks_.push_back(write_spill_block(copy, consumed_size_ - block.size(), block));
    if (block.size() < kBlockBytes) return;
  }
}

std::size_t StandardInput::read_at(std::uint64_t offset, std::span<std::byte> bytes) {
  return is_stream() ? read_stream(offset, bytes) : read_copy(offset, bytes);
}

std::size_t StandardInput::read_next_bytes(std::span<std::byte> bytes) {
  const std::size_t size = std::fread(bytes.data(), 1, bytes.size(), stdin);
  if (std::ferror(stdin) != 0) throw_file_error("read", "standard input");
  consumed_size_ += size;
  return size;
}

std::size_t StandardInput::read_stream(std::uint64_t offset, std::span<std::byte> bytes) {
  std::size_t size = 0;
  if (offset < first_block_.size()) {
    size = std::min(bytes.size(), first_block_.size() - offset);
    std::copy_n(&first_block_[offset], size, bytes.data());
  }
  if (size == bytes.size()) return size;
  if (offset + size != consumed_size_)
    throw std::runtime_error("standard input cannot be read a second time; repeat the command");
  return size + read_next_bytes(bytes.subspan(size));
}

std::size_t StandardInput::read_copy(std::uint64_t offset, std::span<std::byte> bytes) const {
  Bytes content;
  std::size_t total = 0;
  while (total < bytes.size() && offset + total < consumed_size_) {
    const SpillBlock& block = blocks_[(offset + total) / kBlockBytes];
    read_spill_block(*copy_, block, content);
    const std::size_t first_index = offset + total - block.offset;
    const std::size_t count = std::min(block.size - first_index, bytes.size() - total);
    std::copy_n(&content[first_index], count, &bytes[total]);
    total += count;
  }
  return total;
}

}  // namespace dfamin
