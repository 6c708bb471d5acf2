#include "verify/kernels/mapped_rows.h"

#include <gmock/gmock.h>

namespace dfamin::verify {
namespace {

using testing::Contains;
using testing::IsEmpty;

/// Two masks of symbols. Rows 0 and 1 have no reference, and rows 2 and 3 refer to row 0.
PackedRows make_packed_rows() {
  constexpr SymbolMask kAll = get_full_mask(64);
  return {.symbol_count = 128,
          .labels = {0, 1, 2, 3},
          .references = {0, 1, 0, 0},
          .patch_offsets = {0, 2, 4, 6, 7},
          .patch_targets = {1, 2, 3, 4, 5, 6, 7},
          .patch_symbols = {128, 129, 128, 129, 130, 9, 20},
          .symbol_sets = {{kAll, 0}, {kAll, 64}, {0b11, 0}}};
}

class MappedRowsTest : public testing::Test {
 protected:
  /// Returns the output states of the expanded rows, and expects that those rows are correct.
  std::vector<StateId> expand_rows() {
    OutputPiece piece{{10, static_cast<StateId>(output.get_row_count())},
                      std::make_shared<PackedRows>(output)};
    unpack_table(output, piece.table);
    Buffer<std::uint32_t> expected;
    unpack_table(input, expected);
    MappedRows mapped;
    std::vector<StateId> states;
    for (const MemberRow& member : mapped.expand_rows({input, state_map, input.patch_targets}, piece)) {
      const std::size_t row = std::ranges::find(state_map, member.output_state) - state_map.begin();
      const std::size_t row_size = 1 + input.symbol_count;
      EXPECT_TRUE(std::equal(member.words, member.words + row_size, &expected[row * row_size]));
      states.push_back(member.output_state);
    }
    return states;
  }

  PackedRows input = make_packed_rows();
  PackedRows output = make_packed_rows();
  std::vector<StateId> state_map{10, 11, 12, 13};
};

TEST_F(MappedRowsTest, ExpandsNoRowIfOnlyIndexesOfSymbolSetsDiffer) {
  EXPECT_THAT(expand_rows(), IsEmpty());
  output.symbol_sets.push_back(output.symbol_sets.back());
  ++output.patch_symbols[4];
  EXPECT_THAT(expand_rows(), IsEmpty());
}

TEST_F(MappedRowsTest, ExpandsRowAfterEachChangeOfItsPackedOutputRow) {
  const std::vector<std::function<void()>> changes{[&] { output.labels[2] = 0; },
                                                   [&] { output.references[2] = 1; },
                                                   [&] { output.patch_offsets[3] = 5; },
                                                   [&] { output.patch_targets[4] = 0; },
                                                   [&] { output.patch_symbols[5] = 8; },
                                                   [&] { output.symbol_sets[2].mask = 0b110; },
                                                   [&] { output.symbol_sets[2].first_symbol = 64; }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    output = input;
    changes[index]();
    EXPECT_THAT(expand_rows(), Contains(12)) << "change " << index;
  }
}

TEST_F(MappedRowsTest, ExpandsRowsWhoseReferenceMapsOutsideOfPiece) {
  state_map[0] = 9;
  EXPECT_EQ(expand_rows(), (std::vector<StateId>{9, 12, 13}));
  state_map[0] = kNoState;
  EXPECT_EQ(expand_rows(), (std::vector<StateId>{12, 13}));
}

}  // namespace
}  // namespace dfamin::verify
