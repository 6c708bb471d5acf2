#include "rows/row_codec.h"

#include <hwy/targets.h>

#include "rows/row_selection.h"
#include "rows/row_set.h"
#include "rows/sequential_targets.h"
#include "tests/automaton/fixtures.h"

namespace dfamin {
namespace {

PackedRows make_packed_rows(const DenseRows& rows) {
  PackedRows packed;
  pack_rows(rows, packed);
  return packed;
}

void expect_round_trip(const DenseRows& expected) {
  PackedRows packed = make_packed_rows(expected);
  Buffer<std::uint32_t> table;
  unpack_table(packed, table);
  const Shape shape{1'000'000, expected.symbol_count};
  EXPECT_EQ(digest_table(shape, 7, table), digest_rows(shape, 7, expected));
  Buffer<StateId> batched_table(table.size(), kNoState);
  unpack_batches(packed, list_states(0, packed.get_row_count()),
                 [&](std::span<const StateId> states, std::span<const StateId> batch) {
                   const std::size_t stride = 1 + expected.symbol_count;
                   for (std::size_t row = 0; row < states.size(); ++row)
                     std::copy_n(&batch[row * stride], stride, &batched_table[states[row] * stride]);
                 });
  EXPECT_TRUE(batched_table == table) << expected.symbol_count;
  for (const bool compress : {false, true}) {
    DenseRows rows;
    PackedRows decoded;
    decode_rows(encode_rows(packed, compress), expected.symbol_count, decoded);
    unpack_rows(decoded, rows);
    EXPECT_EQ(rows, expected) << expected.symbol_count;
  }
}

TEST(RowCodecTest, PacksEveryRowWidthEquallyWithEveryInstructionSet) {
  for (std::uint32_t symbol_count = 1; symbol_count <= 2 * kSymbolsPerMask + 1; ++symbol_count) {
    DenseRows rows = make_automaton(50, symbol_count, 2).rows;
    for (StateId& target : rows.targets) target += (1U << 31) - 25;  // Comparisons must be unsigned.
    const Bytes expected = encode_rows(make_packed_rows(rows), /*compress=*/false);
    for (const auto instruction_set : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(hwy::TargetName(instruction_set));
      hwy::SetSupportedTargetsForTest(instruction_set);
      expect_round_trip(rows);
      EXPECT_TRUE(encode_rows(make_packed_rows(rows), /*compress=*/false) == expected) << symbol_count;
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(RowCodecTest, FindsTheReferenceOfARowWithANewTargetOnMostSymbols) {
  constexpr std::uint32_t kRowCount = 2000;
  constexpr std::uint32_t kChainCount = 20;
  for (const std::uint32_t symbol_count : {24U, 64U, 100U}) {
    // Interleaved chains, each with its own targets on the first quarter of the symbols.
    DenseRows rows{symbol_count, Buffer<Label>(kRowCount, 0)};
    for (std::uint32_t row = 0; row < kRowCount; ++row) {
      for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol) {
        const StateId chain_target = kRowCount + kChainCount + row % kChainCount * symbol_count + symbol;
        rows.targets.push_back(symbol < symbol_count / 4 ? chain_target : row + kChainCount);
      }
    }
    const std::uint32_t mask_count = symbol_count > kSymbolsPerMask ? 2 : 1;
    EXPECT_LT(make_packed_rows(rows).patch_targets.size(), (mask_count + 1) * kRowCount) << symbol_count;
    expect_round_trip(rows);
  }
}

TEST(RowCodecTest, FindsTheTargetsOfUncompressedRowsInPlace) {
  for (std::uint32_t symbol_count = 1; symbol_count <= 20; ++symbol_count) {
    const PackedRows packed = make_packed_rows(make_automaton(30 + symbol_count, symbol_count, 2).rows);
    PackedRows layout;
    EXPECT_EQ(find_stored_targets(encode_rows(packed, /*compress=*/true), symbol_count, layout), nullptr);
    const Bytes encoded = encode_rows(packed, /*compress=*/false);
    const StateId* targets = find_stored_targets(encoded, symbol_count, layout);
    ASSERT_NE(targets, nullptr);
    EXPECT_EQ(layout.patch_offsets, packed.patch_offsets);
    EXPECT_TRUE(std::equal(packed.patch_targets.begin(), packed.patch_targets.end(), targets));
  }
}

TEST(RowCodecTest, SelectsRowsWithAndWithoutTheirReferences) {
  for (const std::uint32_t symbol_count : {1, 7, 64, 130}) {
    for (const unsigned mutation_count : {0, 2, 40}) {
      for (const StateId stride : {1, 2, 9, 40, 400}) {
        const DenseRows rows = make_automaton(500, symbol_count, mutation_count).rows;
        Buffer<StateId> selected;
        DenseRows expected{symbol_count};
        for (StateId row = 0; row < rows.get_row_count(); ++row) {
          if (row % stride == 1) continue;
          selected.push_back(row);
          expected.labels.push_back(rows.labels[row]);
          expected.targets.append(rows.get_row(row));
        }
        PackedRows source;
        PackedRows packed;
        pack_rows(rows, source);
        select_rows(source, selected, packed);
        decode_rows(encode_rows(packed, /*compress=*/true), symbol_count, packed);
        DenseRows actual;
        unpack_rows(packed, actual);
        EXPECT_TRUE(actual == expected);
      }
    }
  }
}

TEST(RowCodecTest, ComposesThePatchesOfDroppedReferencesWithinABudget) {
  // The rows are {1, 1, 1}, {1, 2, 1}, {3, 2, 1}, and 20 copies of the last.
  PackedRows source{3, {0, 0, 7}, {0, 0, 1}, {0, 1, 2, 3}, {1, 2, 3}, {3, 1, 0}, {SymbolSet{0b111, 0}}};
  for (int copy = 0; copy < 20; ++copy) {
    source.labels.push_back(0);
    source.references.push_back(2);
    source.patch_offsets.push_back(3);
  }
  const Buffer<RowOffset> rows = list_indexes(source.get_row_count());
  PackedRows packed;
  ASSERT_TRUE(compose_rows(source, std::span(rows).subspan(2), packed));
  EXPECT_EQ(packed.labels[0], 7);
  EXPECT_EQ(packed.patch_targets, (Buffer<StateId>{3, 2, 1}));
  EXPECT_EQ(packed.patch_symbols, (Buffer<std::uint16_t>{0, 1, 2}));
  EXPECT_EQ(packed.references, Buffer<std::uint16_t>(21, 0));
  EXPECT_FALSE(compose_rows(source, std::span(rows).subspan(3), packed));
}

TEST(RowCodecTest, CodesInterleavedSequencesOfTargetsInFewBits) {
  std::mt19937 random(1);
  for (const std::size_t count : {0, 1, 2, 3, 10'001}) {
    std::array<std::uint32_t, 4> sequences = {UINT32_MAX - 100, 0, 1'000'000, 3'000'000'000};
    Buffer<std::uint32_t> expected(count);
    for (std::uint32_t& target : expected)
      target = random() % 100 == 0 ? random() : sequences[random() % sequences.size()] += 1 + random() % 3;
    ByteWriter writer;
    compress_sequential_targets(expected, writer);
    const Bytes encoded = writer.take_bytes();
    EXPECT_LT(encoded.size(), 200 + count * 5 / 8);
    Buffer<std::uint32_t> actual;
    ByteReader reader(encoded);
    decompress_sequential_targets(reader, count, actual);
    EXPECT_TRUE(actual == expected) << count;
    reader = ByteReader(encoded);
    EXPECT_THROW(decompress_sequential_targets(reader, count + 2, actual), CorruptDataError);
  }
}

TEST(RowCodecTest, RoundTripsTheLargestPiece) {
  expect_round_trip(make_automaton(1 << kMaxChunkBits, 64).rows);
}

TEST(RowCodecTest, RoundTripsSimilarAndRandomRows) {
  for (const std::uint32_t symbol_count : {1, 2, 7, 16, 33, 64, 65, 130, 256, 4096}) {
    for (const unsigned mutation_count : {0, 2, 40}) {
      expect_round_trip(make_automaton(1, symbol_count, mutation_count).rows);
      expect_round_trip(
          make_automaton(std::min(4096U, 100'000 / symbol_count), symbol_count, mutation_count).rows);
    }
  }
}

TEST(RowCodecTest, RoundTripsRowsThatExhaustSymbolSets) {
  DenseRows rows = make_automaton(4096, 128, 0).rows;
  for (StateId& target : rows.targets) target %= 20;
  ASSERT_EQ(make_packed_rows(rows).symbol_sets.size(), 65536 - 128);
  expect_round_trip(rows);
}

TEST(RowCodecTest, BoundsEncodedSizes) {
  const PackedRows similar = make_packed_rows(make_automaton(4096, 64, 2).rows);
  EXPECT_LT(similar.patch_targets.size(), 2 * 4096);
  EXPECT_LT(encode_rows(similar, true).size(), encode_rows(similar, false).size() / 2);

  const PackedRows random = make_packed_rows(make_automaton(4096, 64, 0).rows);
  EXPECT_LT(encode_rows(random, false).size(), 4.2 * 4096 * 64);
  EXPECT_LT(encode_rows(random, true).size(), 12.5 / 8 * 4096 * 64);
}

TEST(RowCodecTest, UnpacksSubstitutedPatchValues) {
  DenseRows expected = make_automaton(500, 70).rows;
  const PackedRows packed = make_packed_rows(expected);
  Buffer<StateId> values = packed.patch_targets;
  for (StateId& value : values) value /= 3;
  for (StateId& target : expected.targets) target /= 3;
  DenseRows rows;
  unpack_rows(packed, values, rows);
  EXPECT_EQ(rows, expected);
}

TEST(RowCodecTest, RejectsEachViolatedInvariant) {
  // The rows are {7, 7, 8} and {7, 7, 9}.
  const PackedRows valid{3, {0, 0}, {0, 0}, {0, 2, 3}, {7, 8, 9}, {3, 2, 2}, {SymbolSet{0b011, 0}}};
  const std::vector<void (*)(PackedRows&)> violations = {
      [](PackedRows& packed) { packed.references[0] = 1; },
      [](PackedRows& packed) { packed.references[1] = 1; },
      [](PackedRows& packed) { packed.symbol_sets[0].mask = 0b111; },
      [](PackedRows& packed) {
        packed.symbol_sets.push_back({0, 0});
      },
      [](PackedRows& packed) {
        packed.symbol_sets.push_back({0b1000, 0});
      },
      [](PackedRows& packed) {
        packed.symbol_sets.push_back({1, 1});
      },
      [](PackedRows& packed) {
        packed.symbol_sets.push_back({1, 64});
      },
      [](PackedRows& packed) { packed.patch_symbols[2] = 4; },
      [](PackedRows& packed) { packed.patch_targets.resize(2); },
  };
  PackedRows decoded;
  decode_rows(encode_rows(valid, false), 3, decoded);
  for (const auto violate : violations) {
    PackedRows invalid = valid;
    violate(invalid);
    EXPECT_THROW(decode_rows(encode_rows(invalid, false), 3, decoded), CorruptDataError);
  }
  EXPECT_THROW(decode_rows(encode_rows(valid, true), 4, decoded), CorruptDataError);
}

TEST(ChecksumTest, DependsOnPositionOfEveryValue) {
  const std::uint64_t checksum = checksum_rows(0, {2, {0, 1}, {0, 1, 2, 3}});
  EXPECT_EQ(checksum_rows(0, {2, {0}, {0, 1}}) + checksum_rows(1, {2, {1}, {2, 3}}), checksum);
  EXPECT_NE(checksum_rows(0, {2, {1, 0}, {0, 1, 2, 3}}), checksum);
  EXPECT_NE(checksum_rows(0, {2, {0, 1}, {1, 0, 2, 3}}), checksum);
  EXPECT_NE(checksum_rows(0, {2, {0, 1}, {2, 1, 0, 3}}), checksum);
}

}  // namespace
}  // namespace dfamin
