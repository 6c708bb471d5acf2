#include "engine/result_index.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "base/memory_store.h"
#include "collective/in_process.h"
#include "engine/result_index_writer.h"
#include "engine/result_read_back.h"
#include "shard/shard.h"

namespace dfamin {
namespace {

TEST(ResultIndexTest, SortsThePiecesOfAllRanksIntoDisjointSegments) {
  constexpr Shape kShape{400'000'000, 1, 0};
  constexpr Rank kRankCount = 7;
  const Placement placement(kShape, kRankCount);
  MemoryStore store;
  Dataset index;
  run_in_process(kRankCount, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    VerifiedDataset rows{kShape.state_count};
    for (const Chunk& chunk : shard.chunks)
      rows.pieces.push_back({{chunk.first_state, chunk.state_count}, mix_bits(chunk.first_state)});
    const std::vector<Dataset> indexes = write_result_indexes(shard, {&rows, 1});
    if (shard.rank == 0) index = indexes[0];
  });
  EXPECT_EQ(index.size(), 3);
  StateId next_state = 0;
  for (const DatasetSegment& segment : index) {
    EXPECT_EQ(segment.first_state, next_state);
    for (const VerifiedPiece& piece : read_result_index(store, {&segment, 1})) {
      ASSERT_EQ(piece.location.first_state, next_state);
      ASSERT_EQ(piece.digest, mix_bits(next_state));
      next_state += piece.location.row_count;
    }
    EXPECT_EQ(segment.end_state, next_state);
  }
  EXPECT_EQ(next_state, kShape.state_count);
}

/// One dataset of 10,000 pieces, so of three index segments.
class ResultReadBackTest : public testing::Test {
 protected:
  /// Counts the bytes that are read of the pieces.
  struct CountingStore : MemoryStore {
    std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
      for (const SegmentRange& range : ranges) byte_count += range.segment == segment ? range.size : 0;
      return MemoryStore::read_ranges(ranges);
    }
    SegmentRef segment = put_segment(Bytes(kPieceCount), Retention::kResult).get();
    std::atomic<std::uint64_t> byte_count = 0;
  };

  /// Applies `edit_piece` to piece 5000 before the index is written, and `edit_index` afterwards.
  void write_and_read_back(const std::function<void(VerifiedPiece&)>& edit_piece,
                           const std::function<void(Dataset&)>& edit_index) {
    const Placement placement({kPieceCount, 1}, kRankCount);
    run_in_process(kRankCount, [&](Communicator& communicator) {
      VerifiedDataset dataset{kPieceCount, digest};
      for (StateNumber state = communicator.get_rank(); state < kPieceCount; state += kRankCount)
        dataset.pieces.push_back({{state, 1, {store.segment, state, 1}}, /*digest=*/1});
      VerifiedDataset written = dataset;
      for (VerifiedPiece& piece : written.pieces) {
        if (piece.location.first_state == 5000) edit_piece(piece);
      }
      const RankEnvironment environment{communicator, store, placement};
      Dataset index = write_result_indexes(environment, {&written, 1})[0];
      if (communicator.get_rank() == 0) edit_index(index);
      read_back_result(environment, {&dataset, 1}, std::array<const Dataset*, 1>{&index}, 4096);
    });
  }

  static constexpr StateNumber kPieceCount = 10'000;
  static constexpr Rank kRankCount = 3;
  static constexpr auto kNoEdit = [](auto&) {};
  CountingStore store;
  std::uint64_t digest = kPieceCount;
};

TEST_F(ResultReadBackTest, ReadsEachPieceAndComparesTheDigest) {
  write_and_read_back(kNoEdit, kNoEdit);
  EXPECT_EQ(store.byte_count, kPieceCount);
  ++digest;
  EXPECT_THROW(write_and_read_back(kNoEdit, kNoEdit), VerificationError);
}

TEST_F(ResultReadBackTest, RejectsAWrongEntry) {
  for (const auto edit : {+[](VerifiedPiece& piece) { ++piece.digest; },
                          +[](VerifiedPiece& piece) { ++piece.location.row_count; },
                          +[](VerifiedPiece& piece) { ++piece.location.range.offset; },
                          +[](VerifiedPiece& piece) { ++piece.location.range.segment.locator[1]; }})
    EXPECT_THROW(write_and_read_back(edit, kNoEdit), CorruptDataError);
}

TEST_F(ResultReadBackTest, RejectsAWrongListOfIndexSegments) {
  for (const auto edit :
       {+[](Dataset& index) { index.pop_back(); }, +[](Dataset& index) { ++index[1].first_state; },
        +[](Dataset& index) { --index[2].end_state; },
        +[](Dataset& index) { index[0].segment = index[1].segment; }})
    EXPECT_THROW(write_and_read_back(kNoEdit, edit), CorruptDataError);
}

}  // namespace
}  // namespace dfamin
