#pragma once

#include "refine/bitmap.h"
#include "refine/output/chunk_table.h"
#include "refine/output/record_router.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What a rank tells the owners of the blocks, and asks of them. See RecordRouter for packed indexes.
struct DirectoryKeys {
  Buffer<std::uint32_t> representative_counts;  ///< For each of Shard::chunks.
  /// Ascending, with packed indexes. May omit the blocks that have no records and are not published.
  Buffer<BlockKey> representatives;
  Bitmap is_published;  ///< By packed index. Set for each block that some rank requests or sends a record.
  Buffer<BlockKey> requests;  ///< Ascending, with the index of the state that needs the block's output state.
  BlockId start_block = kNoBlock;  ///< Only on the rank of the start state. It is published.
};

/// Finds the output states of blocks, through the owners of the blocks.
class BlockDirectory {
 public:
  BlockDirectory(const Shard& shard, const ChunkTable& chunk_table, DirectoryKeys keys)
      : shard_(shard), chunk_table_(chunk_table), keys_(std::move(keys)) {}

  /// Collective: two exchanges, which also carry the records of `router`. Sets the element of `results` for
  /// each request for a block of `owners`. The ranges of the calls start at 0, and are adjacent.
  void look_up_blocks(const BlockOwners& owners, RecordRouter& router, std::span<StateId> results);

  /// For each chunk of the automaton and for the end, the number of representatives in lower chunks. Valid
  /// after the first look_up_blocks.
  std::span<const StateId> get_first_output_states() const { return first_output_states_; }

  /// Valid after the last look_up_blocks.
  StateId get_start_state() const { return start_state_; }

 private:
  std::vector<Bytes> make_requests(const BlockOwners& owners) const;
  void read_chunk_counts(std::span<ByteReader> requests);
  StateId get_output_state(StateId packed_state) const;
  Delivery<std::byte> answer_requests(const BlockOwners& owners, const RecordRouter& router,
                                      Delivery<std::byte> requests);

  const Shard& shard_;
  const ChunkTable& chunk_table_;
  DirectoryKeys keys_;
  Buffer<StateId> first_output_states_;
  StateId start_state_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
