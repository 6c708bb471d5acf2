#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <set>

#include "rows/row_hasher.h"

namespace dfamin {
namespace {

constexpr RowHashKey kKey{1, 2};
constexpr std::array<StateId, 3> kStates{7, 8, 9};
constexpr std::uint32_t kSymbolCount = 20;
constexpr std::size_t kRowSize = 1 + kSymbolCount;

std::vector<std::uint32_t> make_table() {
  std::vector<std::uint32_t> table(3 * kRowSize);
  std::iota(table.begin(), table.end(), UINT32_MAX - table.size());
  return table;
}

TEST(RowHashTest, AddsUpOverRanges) {
  const RowHasher hasher(kKey, kSymbolCount);
  const std::vector table = make_table();
  RowHash sum = hasher.hash_table(std::span(kStates).subspan(1), std::span(table).subspan(kRowSize));
  sum += hasher.hash_table(std::span(kStates).first(1), std::span(table).first(kRowSize));
  EXPECT_EQ(sum, hasher.hash_table(kStates, table));
}

TEST(RowHashTest, DependsOnTheKeyTheStatesAndEveryValue) {
  const RowHasher hasher(kKey, kSymbolCount);
  std::vector table = make_table();
  std::set hashes = {hasher.hash_table(kStates, table).words,
                     hasher.hash_table(std::array{8U, 7U, 9U}, table).words,
                     RowHasher(generate_row_hash_key(), kSymbolCount).hash_table(kStates, table).words,
                     RowHasher(generate_row_hash_key(), kSymbolCount).hash_table(kStates, table).words};
  for (std::uint32_t& value : table) {
    value ^= 1U << 31;
    hashes.insert(hasher.hash_table(kStates, table).words);
  }
  EXPECT_EQ(hashes.size(), 4 + table.size());
}

// etcd stores these hashes, and clients and nodes compute them on different processors.
TEST(RowHashTest, HasAFixedValueOnEveryInstructionSet) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(RowHasher(kKey, kSymbolCount).hash_table(kStates, make_table()),
              (RowHash{{0x9F13F4EA8718038E, 0x7D5F9DD9F053CD75}}));
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace dfamin
