#include "engine/result_index.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/memory_store.h"
#include "collective/in_process.h"
#include "engine/result_index_writer.h"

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
    VerifiedPieces pieces;
    for (const Chunk& chunk : shard.chunks)
      pieces.rows.push_back({{chunk.first_state, chunk.state_count}, mix_bits(chunk.first_state)});
    Checkpoint checkpoint{.quotient = {.output = {kShape}}};
    write_result_indexes(shard, pieces, checkpoint);
    if (shard.rank == 0) index = checkpoint.row_index;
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

}  // namespace
}  // namespace dfamin
