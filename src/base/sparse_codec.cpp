// A batch is a byte with its size minus 1, the column of its gaps, and the column of its values minus 1.
//
// A column starts with a byte that has its order k, or kZeroColumn. An element of w > k bits is w - k zeros,
// a one, and its low w - 1 bits. A smaller element is a one and k bits. Zeros pad the column to whole bytes.
#include "base/sparse_codec.h"

#include "base/bits.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

constexpr unsigned kZeroColumn = 255;
constexpr unsigned kWordBits = 64;
/// What one unaligned word holds at any bit offset.
constexpr unsigned kMaxAccessBits = 56;
constexpr std::size_t kMaxColumnBytes = 1 + SparseBatch::kCapacity * 17 + sizeof(std::uint64_t);

constexpr std::uint64_t keep_low_bits(std::uint64_t value, unsigned count) {
  return value & ((std::uint64_t{1} << count) - 1);
}

class BitWriter {
 public:
  explicit BitWriter(std::byte* output) : output_(output) {}

  /// Requires that `value` has at most `count` <= kMaxAccessBits bits.
  void write_short(std::uint64_t value, unsigned count) {
    pending_ |= value << pending_count_;
    pending_count_ += count;
    std::memcpy(output_, &pending_, sizeof pending_);
    output_ += pending_count_ / 8;
    pending_ >>= pending_count_ & ~7U;
    pending_count_ %= 8;
  }

  void write_long(std::uint64_t value, unsigned count) {
    const unsigned low_count = count / 2;
    write_short(keep_low_bits(value, low_count), low_count);
    write_short(keep_low_bits(value >> low_count, count - low_count), count - low_count);
  }

  std::byte* get_end() const { return output_ + (pending_count_ != 0 ? 1 : 0); }

 private:
  std::byte* output_;
  std::uint64_t pending_ = 0;
  unsigned pending_count_ = 0;
};

/// Reads zeros after the end of its bytes.
class BitReader {
 public:
  explicit BitReader(ByteSpan bytes) : bytes_(bytes) {}

  /// Returns at least kMaxAccessBits bits.
  std::uint64_t peek_bits() const {
    const std::size_t offset = position_ / 8;
    std::uint64_t word = 0;
    if (offset + sizeof word <= bytes_.size()) [[likely]] {
      std::memcpy(&word, bytes_.data() + offset, sizeof word);
    } else {
      for (std::size_t index = bytes_.size(); index > offset; --index)
        word = word << 8 | std::to_integer<std::uint64_t>(bytes_[index - 1]);
    }
    return word >> position_ % 8;
  }

  void skip_bits(unsigned count) { position_ += count; }

  std::uint64_t read_long(unsigned count) {
    const unsigned low_count = count / 2;
    const std::uint64_t low = keep_low_bits(peek_bits(), low_count);
    skip_bits(low_count);
    const std::uint64_t high = keep_low_bits(peek_bits(), count - low_count);
    skip_bits(count - low_count);
    return high << low_count | low;
  }

  std::size_t get_read_bytes() const { return (position_ + 7) / 8; }

 private:
  ByteSpan bytes_;
  std::size_t position_ = 0;
};

/// Returns the end of the output, which needs kMaxColumnBytes.
std::byte* write_column(std::span<const std::uint64_t> values, std::byte* output) {
  std::array<std::uint8_t, SparseBatch::kCapacity> widths;
  std::size_t width_sum = 0;
  for (std::size_t index = 0; index < values.size(); ++index)
    width_sum += widths[index] = get_bit_width(values[index] | 1) - (values[index] == 0 ? 1 : 0);
  const unsigned order = std::min(get_low_bits(width_sum / values.size()), kWordBits - 1);
  *output++ = static_cast<std::byte>(width_sum == 0 ? kZeroColumn : order);
  if (width_sum == 0) return output;
  BitWriter writer(output);
  for (std::size_t index = 0; index < values.size(); ++index) {
    const unsigned zero_count = std::max<unsigned>(widths[index], order) - order;
    const unsigned low_count = std::max<unsigned>(widths[index], order + 1) - 1;
    const std::uint64_t low_bits = keep_low_bits(values[index], low_count);
    if (zero_count + 1 + low_count <= kMaxAccessBits) [[likely]] {
      writer.write_short((2 * low_bits + 1) << zero_count, zero_count + 1 + low_count);
    } else {
      writer.write_long(0, zero_count);
      writer.write_long(2 * low_bits + 1, low_count + 1);
    }
  }
  return writer.get_end();
}

std::uint64_t read_long_element(BitReader& reader, unsigned order) {
  unsigned zero_count = 0;
  while (reader.read_long(1) == 0) {
    if (order + ++zero_count > kWordBits) throw CorruptDataError("sparse element has over 64 bits");
  }
  if (zero_count == 0) return reader.read_long(order);
  return reader.read_long(order + zero_count - 1) | std::uint64_t{1} << (order + zero_count - 1);
}

void read_column(ByteReader& input, std::span<std::uint64_t> values) {
  const unsigned order = input.read_value<std::uint8_t>();
  if (order == kZeroColumn) return void(std::ranges::fill(values, 0));
  if (order >= kWordBits) throw CorruptDataError("order of a sparse column exceeds 63");
  BitReader reader(input.get_remaining());
  for (std::uint64_t& value : values) {
    const std::uint64_t bits = reader.peek_bits();
    const unsigned zero_count = std::countr_zero(bits | std::uint64_t{1} << kMaxAccessBits);
    const std::uint64_t has_high_bit = zero_count != 0 ? 1 : 0;
    const unsigned low_count = order + zero_count - get_low_bits(has_high_bit);
    if (zero_count + 1 + low_count <= kMaxAccessBits) [[likely]] {
      value = keep_low_bits(bits >> (zero_count + 1), low_count) | has_high_bit << low_count;
      reader.skip_bits(zero_count + 1 + low_count);
    } else {
      value = read_long_element(reader, order);
    }
  }
  input.read_bytes(reader.get_read_bytes());
}

}  // namespace

Bytes SparseEncoder::take_bytes() {
  if (batch_.size != 0) write_batch();
  next_position_ = 0;
  bytes_.shrink_to_fit();
  return std::exchange(bytes_, {});
}

void SparseEncoder::write_batch() {
  const std::size_t size = std::exchange(batch_.size, 0);
  std::array<std::uint64_t, SparseBatch::kCapacity> gaps;
  for (std::size_t index = 0; index < size; ++index) {
    gaps[index] = batch_.positions[index] - std::exchange(next_position_, batch_.positions[index] + 1);
    --batch_.values[index];
  }
  std::array<std::byte, 1 + 2 * kMaxColumnBytes> encoded;
  encoded[0] = static_cast<std::byte>(size - 1);
  std::byte* end = write_column({gaps.data(), size}, &encoded[1]);
  bytes_.append({encoded.data(), write_column({batch_.values.data(), size}, end)});
}

void SparseDecoder::read_batch() {
  ByteReader input(remaining_);
  batch_.size = input.read_value<std::uint8_t>() + 1;
  const std::span values(batch_.values.data(), batch_.size);
  read_column(input, values);
  std::uint32_t position = next_position_;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index] >= size_ - position) throw CorruptDataError("sparse element is beyond its array");
    position += get_low_bits(values[index]);
    batch_.positions[index] = position++;
  }
  next_position_ = position;
  read_column(input, values);
  for (std::uint64_t& value : values) ++value;
  remaining_ = input.get_remaining();
}

}  // namespace dfamin
