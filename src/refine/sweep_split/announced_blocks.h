// Numbers the few new blocks of a round without the exchanges of block_numbers.h and heavy_tallies.h.
//
// Each receiver announces its candidates to all ranks, and the owner of each touched heavy block its size.
// Every rank then takes the same decisions, and gives the same numbers, as those exchanges would. So the
// assignments can travel with the announcements, and name a candidate in place of a block.
#pragma once

#include "refine/options.h"
#include "refine/sweep_split/heavy_tallies.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A subblock that gets a new block, unless it retains the number of a heavy one.
struct Candidate {
  PackedId first_state;
  PackedId weighted_size;
  BlockId heavy_block;  ///< kNoBlock for a subblock of a light block.
};

/// Returns how many candidates, and how many heavy blocks, a rank may announce. Equal on all ranks.
std::size_t choose_announcement_limit(const Shard& shard, const RefineOptions& options);

/// `heavy_blocks` are the touched ones among those of `block_table`.
Bytes encode_announcement(std::span<const Candidate> candidates, std::span<const StateId> heavy_blocks,
                          BlockTable& block_table);

class AnnouncedBlocks {
 public:
  /// Numbers the candidates of all `announcements` from `next_block`, and updates `block_table`. Throws
  /// CorruptDataError.
  AnnouncedBlocks(const Shard& shard, const RefineOptions& options, std::span<const Bytes> announcements,
                  BlockId next_block, BlockTable& block_table);

  StateCount get_new_block_count() const { return new_block_count_; }
  /// The weighted size of the new blocks.
  StateCount get_renumbered_size() const { return renumbered_size_; }

  /// In each of the `assignments` of `receiver` that has a new block, that is the index of a candidate.
  /// Replaces it by the outcome. Throws CorruptDataError.
  void complete_assignments(Rank receiver, std::span<SweepAssignment> assignments) const;

 private:
  struct Outcome {
    BlockId block = kNoBlock;  ///< kNoBlock if the candidate retains a number.
    ChildIndex heavy_child_index = 0;
  };

  /// Returns the sizes of the heavy blocks.
  boost::unordered_flat_map<StateId, StateId> read_announcements(std::span<const Bytes> announcements);
  void choose_child_indexes(const Shard& shard, boost::unordered_flat_map<StateId, StateId> heavy_sizes,
                            BlockTable& block_table);

  Buffer<Candidate> candidates_;          ///< Of all ranks.
  Buffer<std::size_t> first_candidates_;  ///< By rank, and then the size of `candidates_`.
  Buffer<Outcome> outcomes_;              ///< By candidate.
  StateCount new_block_count_ = 0;
  StateCount renumbered_size_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
