// The stored forms of state numbers beyond 2^32.
#include <gmock/gmock.h>

#include "automaton/digest.h"
#include "automaton/state_map_writer.h"
#include "base/memory_store.h"
#include "base/record_codec.h"
#include "checkpoint/checkpoint.h"
#include "engine/result_index.h"
#include "job/records/manifests.h"
#include "job/transfer/receipt.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

constexpr Shape kShape{StateNumber{1} << 40, 64, (StateNumber{1} << 40) - 1};
constexpr DatasetSegment kSegment{{{1, 2, 3}, 4}, StateNumber{5} << 32, kShape.state_count, 6, 7};

void expect_segment(std::span<const DatasetSegment> dataset) {
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(dataset), std::as_bytes(std::span(&kSegment, 1))));
}

TEST(LargeStoredFormatsTest, Checkpoint) {
  Checkpoint expected{.input = {kShape}, .id_width = IdWidth::k64};
  expected.input.rows.push_back(kSegment);
  expected.block_counts = {2, kShape.state_count};
  const Checkpoint actual = decode_checkpoint(encode_checkpoint(expected));
  EXPECT_EQ(actual.id_width, IdWidth::k64);
  EXPECT_EQ(actual.input.shape, kShape);
  EXPECT_EQ(actual.block_counts, expected.block_counts);
  expect_segment(actual.input.rows);
  EXPECT_THROW(encode_checkpoint({.input = {kShape}}), std::overflow_error);
}

TEST(LargeStoredFormatsTest, Manifests) {
  MemoryStore store;
  const InputManifest input =
      read_input_manifest(store, write_input_manifest(store, {{kShape, {kSegment}}, 8}));
  EXPECT_EQ(input.automaton.shape, kShape);
  EXPECT_EQ(input.checksum, 8);
  expect_segment(input.automaton.rows);
  const ResultManifest result =
      read_result_manifest(store, write_result_manifest(store, {9, {kSegment}, {kSegment}}));
  expect_segment(result.row_index);
  expect_segment(result.state_map_index);
}

TEST(LargeStoredFormatsTest, Receipt) {
  const SegmentReceipt receipt =
      issue_receipt({.extent = kSegment, .extra_patch_count = 8}, /*job_id=*/1, kShape);
  const StoredSegment stored = find_stored_segment(receipt, /*job_id=*/1, kShape).value_or(StoredSegment{});
  expect_segment({&stored.extent, 1});
  EXPECT_EQ(stored.extra_patch_count, 8);
  Shape other_shape = kShape;
  other_shape.start_state -= StateNumber{1} << 32;
  EXPECT_FALSE(find_stored_segment(receipt, /*job_id=*/1, other_shape));
}

TEST(LargeStoredFormatsTest, ResultIndexOnBothSidesOf32Bits) {
  MemoryStore store;
  DatasetWriter writer(store, Retention::kResult);
  const std::array<StateNumber, 4> first_states{0, UINT32_MAX - 11, UINT32_MAX - 1, kShape.state_count - 10};
  for (const StateNumber state : first_states)
    add_index_piece(std::array{VerifiedPiece{{state, 10}, ~state}}, writer);
  const Dataset index = writer.take_segments();
  const Buffer<VerifiedPiece> entries = read_result_index(store, index);
  const std::vector<PieceLocation> pieces = read_piece_locations(store, index);
  ASSERT_EQ(entries.size(), first_states.size());
  for (std::size_t entry = 0; entry < entries.size(); ++entry) {
    EXPECT_EQ(entries[entry].location.first_state, first_states[entry]);
    EXPECT_EQ(entries[entry].digest, ~first_states[entry]);
    EXPECT_EQ(pieces.at(entry).first_state, first_states[entry]);
  }
}

TEST(LargeStoredFormatsTest, StateMapHasTheEntriesOfItsInput) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "map";
  const auto write_map = [&](StateNumber state_count, const std::vector<std::uint64_t>& entries) {
    const StateRange range{state_count - entries.size(), entries.size()};
    StateMapWriter writer(path, state_count, range);
    writer.add_piece({range.first_state, range.row_count, share_bytes(encode_records(entries))});
    writer.validate_entries(digest_state_map(range.first_state, entries));
    writer.take_file()->commit_file();
    return Bytes(view_as_bytes(read_file(path)));
  };
  EXPECT_THAT(write_map(UINT32_MAX - 1, {7, UINT64_MAX}).reinterpret_as<std::uint32_t>(),
              testing::ElementsAre(7, UINT32_MAX));
  EXPECT_THAT(write_map(UINT32_MAX, {7, UINT64_MAX}).reinterpret_as<std::uint64_t>(),
              testing::ElementsAre(7, UINT64_MAX));
  EXPECT_THROW(write_map(UINT32_MAX - 1, {StateNumber{1} << 32}), CorruptDataError);
}

}  // namespace
}  // namespace dfamin
