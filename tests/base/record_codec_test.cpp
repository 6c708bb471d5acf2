#include "base/record_codec.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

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

using RecordCodecTest = testing::TestWithParam<RecordCoding>;
INSTANTIATE_TEST_SUITE_P(Codings, RecordCodecTest,
                         testing::Values(RecordCoding::kCompact, RecordCoding::kStable));

TEST_P(RecordCodecTest, RoundTripsEveryRecordCount) {
  for (std::size_t record_count = 0; record_count < 600; ++record_count) {
    const Bytes records = make_records(record_count, kColumns);
    ASSERT_EQ(decode_records(encode_records(records, kColumns.size(), GetParam())), records) << record_count;
  }
}

TEST_P(RecordCodecTest, RoundTripsEveryWidth) {
  for (unsigned width = 1; width <= 32; ++width) {
    ByteWriter writer;
    for (std::size_t index = 0; index < 510; ++index)
      writer.write_value<std::uint32_t>(mix_bits(index) >> (64 - width));
    const Bytes records = writer.take_bytes();
    for (const std::uint32_t word_count : {1, 2, 3, 255}) {
      ASSERT_EQ(decode_records(encode_records(records, word_count, GetParam())), records) << width;
    }
  }
}

TEST_P(RecordCodecTest, ShrinksStructuredColumns) {
  constexpr std::size_t kRecordCount = 10'000;
  for (const Column& column : kColumns) {
    EXPECT_LE(8 * encode_records(make_records(kRecordCount, {&column, 1}), 1, GetParam()).size(),
              column.max_bits_per_value * kRecordCount);
  }
}

TEST_P(RecordCodecTest, RejectsWrongSizes) {
  Bytes encoded = encode_records(make_records(130, kColumns), kColumns.size(), GetParam());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_THROW(decode_records({encoded.data(), size}), CorruptDataError) << size;
  }
  encoded.push_back(std::byte{0});
  EXPECT_THROW(decode_records(encoded), CorruptDataError);
  EXPECT_THROW(decode_records(view_as_bytes("\x01\xFF\xFF\xFF\xFF\xFF\xFF\x7F")), CorruptDataError);
}

/// Values or differences of `width` bits, among which one in `period` has `outlier_width` bits.
Buffer<std::uint32_t> make_outliers(std::size_t count, unsigned width, unsigned outlier_width,
                                    unsigned period, bool is_cumulative) {
  Buffer<std::uint32_t> words(count);
  std::uint32_t sum = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t hash = mix_bits(index * 64 + width);
    const std::uint32_t value = hash >> 32 >> (32 - (hash % period == 0 ? outlier_width : width));
    words[index] = is_cumulative ? sum += value : value;
  }
  return words;
}

TEST(CompactRecords, SpendLittleOnOutliers) {
  for (const bool is_cumulative : {false, true}) {
    // 3 bits, and for every 20th value a position of 8 bits and 17 more.
    EXPECT_LT(8 * encode_records(make_outliers(10'000, 3, 20, 20, is_cumulative)).size(), 46'000);
  }
}

TEST(CompactRecords, AreEqualOnAllTargets) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    const std::uint64_t hash = mix_bits(seed);
    const Buffer<std::uint32_t> words =
        make_outliers(4 * (hash % 397), seed % 33, seed / 33 % 33, 2 + (hash >> 16) % 40, hash >> 63 != 0);
    const ByteSpan records = std::as_bytes(std::span(words));
    const std::uint32_t word_count = 1U << seed % 3;
    const Bytes expected = encode_records(records, word_count);
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(encode_records(records, word_count) == expected)
          << seed << " on " << hwy::TargetName(target);
      EXPECT_TRUE(decode_records(expected) == Bytes(records)) << seed << " on " << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

}  // namespace
}  // namespace dfamin
