#include "base/sparse_codec.h"

#include <gtest/gtest.h>

#include <random>

namespace dfamin {
namespace {

Bytes encode_array(const std::vector<std::uint64_t>& values) {
  SparseEncoder encoder;
  encoder.add_values(0, values.size(), [&](std::size_t position) { return values[position]; });
  return encoder.take_bytes();
}

std::vector<std::uint64_t> decode_array(ByteSpan bytes, std::uint32_t size) {
  std::vector<std::uint64_t> values(size);
  SparseDecoder(bytes, size).for_each_value([&](std::uint32_t position, std::uint64_t value) {
    values.at(position) = value;
  });
  return values;
}

TEST(SparseCodec, RestoresArraysOfAnyDensityAndWidth) {
  std::mt19937_64 random(1);
  for (const unsigned period : {1, 2, 50, 3000}) {
    for (unsigned shift = 0; shift < 64; ++shift) {
      std::vector<std::uint64_t> values(random() % 10000);
      for (std::uint64_t& value : values) {
        if (random() % period == 0) value = random() % 100 == 0 ? UINT64_MAX : random() >> shift;
      }
      ASSERT_EQ(decode_array(encode_array(values), values.size()), values);
    }
  }
}

TEST(SparseCodec, SpendsFewBitsOnZerosAndOnes) {
  EXPECT_TRUE(encode_array(std::vector<std::uint64_t>(10000, 0)).empty());
  EXPECT_LT(encode_array(std::vector<std::uint64_t>(10000, 1)).size(), 200);
}

TEST(SparseCodec, RejectsTruncatedBytesAndElementsBeyondTheArray) {
  const Bytes bytes = encode_array({0, 5, 0, 0, UINT64_MAX, 300});
  for (std::size_t size = 1; size < bytes.size(); ++size)
    EXPECT_THROW(decode_array(ByteSpan(bytes).first(size), 6), CorruptDataError);
  EXPECT_THROW(decode_array(bytes, 5), CorruptDataError);
}

}  // namespace
}  // namespace dfamin
