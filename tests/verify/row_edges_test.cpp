#include "verify/kernels/row_edges.h"

#include <gtest/gtest.h>

#include <numeric>

#include "tests/verify/naive_proof.h"

namespace dfamin::verify {
namespace {

std::vector<StateId> list_targets(const PackedRows& rows, std::span<const RowEdge> edges,
                                  std::uint32_t symbol) {
  std::vector<StateId> targets;
  for (const RowEdge& edge : edges) {
    EXPECT_NE(edge.mask, 0);
    const std::uint32_t bit = symbol - edge.first_symbol;
    if (bit < kSymbolsPerMask && (edge.mask >> bit & 1) != 0)
      targets.push_back(rows.patch_targets[edge.patch]);
  }
  return targets;
}

TEST(RowEdgesTest, EachTransitionIsInExactlyOneEdge) {
  std::mt19937 random(1);
  RowEdges edges;
  for (int iteration = 0; iteration < 100; ++iteration) {
    const DenseRows dense = generate_automaton(random, 60).rows;
    PackedRows rows;
    pack_rows(dense, rows);
    ASSERT_TRUE(edges.list_edges(rows));
    for (std::size_t index = 0; index < dense.targets.size(); ++index) {
      ASSERT_EQ(list_targets(rows, edges.get_edges(index / rows.symbol_count), index % rows.symbol_count),
                std::vector{dense.targets[index]});
    }
  }
}

TEST(RowEdgesTest, SpreadsValueOfEachRowOverItsPatches) {
  std::mt19937 random(2);
  for (int iteration = 0; iteration < 100; ++iteration) {
    PackedRows rows;
    pack_rows(generate_automaton(random, 60).rows, rows);
    std::vector<std::uint32_t> row_values(rows.get_row_count());
    std::iota(row_values.begin(), row_values.end(), 0);
    std::vector<std::uint32_t> expected;
    for (const std::uint32_t row : row_values) expected.resize(rows.patch_offsets[row + 1], row);
    std::vector<std::uint32_t> actual(expected.size());
    spread_row_values(rows, row_values, actual);
    ASSERT_EQ(actual, expected);
  }
}

}  // namespace
}  // namespace dfamin::verify
