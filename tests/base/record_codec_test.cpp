#include "base/record_codec.h"

#include <gtest/gtest.h>

#include <array>

#include "base/hash.h"
#include "base/serialization.h"

namespace dfamin {
namespace {

struct Column {
  std::uint64_t (*get_value)(std::uint64_t index);
  double max_bits_per_value;
};

constexpr std::array<Column, 7> kColumns = {{
    {[](std::uint64_t index) { return mix_bits(index); }, 32 * 1.02},
    {[](std::uint64_t /*index*/) { return std::uint64_t{1}; }, 0.2},
    {[](std::uint64_t index) { return 0x7FFFFF00 + 3 * index; }, 0.3},
    {[](std::uint64_t index) { return 100 - index; }, 0.3},
    {[](std::uint64_t index) { return index % 50 == 0 ? mix_bits(index) : 0; }, 3},
    {[](std::uint64_t index) { return 4'000'000'000 + mix_bits(index) % 1000; }, 10.5},
    {[](std::uint64_t index) { return mix_bits(index / 40) + mix_bits(index) % 100; }, 11},
}};

Bytes make_records(std::size_t record_count, std::span<const Column> columns) {
  ByteWriter writer;
  for (std::size_t index = 0; index < record_count; ++index) {
    for (const Column& column : columns) writer.write_value<std::uint32_t>(column.get_value(index));
  }
  return writer.take_bytes();
}

TEST(RecordCodecTest, RoundTripsEveryRecordCount) {
  for (std::size_t record_count = 0; record_count < 400; ++record_count) {
    const Bytes records = make_records(record_count, kColumns);
    ASSERT_EQ(decode_records(encode_records(records, kColumns.size())), records) << record_count;
  }
}

TEST(RecordCodecTest, RoundTripsEveryWidth) {
  for (unsigned width = 1; width <= 32; ++width) {
    ByteWriter writer;
    for (std::size_t index = 0; index < 510; ++index)
      writer.write_value<std::uint32_t>(mix_bits(index) >> (64 - width));
    const Bytes records = writer.take_bytes();
    for (const std::uint32_t word_count : {1, 3, 255}) {
      ASSERT_EQ(decode_records(encode_records(records, word_count)), records) << width;
    }
  }
}

TEST(RecordCodecTest, ShrinksStructuredColumns) {
  constexpr std::size_t kRecordCount = 10'000;
  for (const Column& column : kColumns) {
    EXPECT_LE(8 * encode_records(make_records(kRecordCount, {&column, 1}), 1).size(),
              column.max_bits_per_value * kRecordCount);
  }
}

TEST(RecordCodecTest, RejectsWrongSizes) {
  Bytes encoded = encode_records(make_records(130, kColumns), kColumns.size());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_THROW(decode_records({encoded.data(), size}), CorruptDataError) << size;
  }
  encoded.push_back(std::byte{0});
  EXPECT_THROW(decode_records(encoded), CorruptDataError);
  EXPECT_THROW(decode_records(view_as_bytes("\x01\xFF\xFF\xFF\xFF\xFF\xFF\x7F")), CorruptDataError);
}

}  // namespace
}  // namespace dfamin
