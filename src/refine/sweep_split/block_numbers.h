// Numbers the new blocks of a sweep round in the order of their least members.
//
// Consecutive states thus get consecutive blocks, and so do their copies in a product. That makes the keys,
// the replies, the log and the certificate short, and their memory accesses sequential.
//
// The rank that has a subblock asks the rank of its least member for that state's position among all such
// states of its chunk. Every rank gets the count of each chunk. The subblocks of heavy blocks are all
// *candidates*, because their owners decide during the same two exchanges, and then tell all ranks which
// candidates have dropped out.
#pragma once

#include <numeric>

#include "refine/sweep_split/section_codec.h"
#include "refine/sweep_split/subblock_finder.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The read functions throw CorruptDataError.
class BlockNumbers {
 public:
  /// The arguments outlive this object.
  BlockNumbers(const Shard& shard, const SectionCodec& codec)
      : shard_(shard), codec_(codec), requests_(shard.rank_count) {}

  /// Asks for the `subblocks` that have a child index.
  void add_candidates(std::span<const SweepSubblock> subblocks);

  std::size_t get_candidate_count() const {
    return std::reduce(request_counts_.begin(), request_counts_.end());
  }

  /// Appends a section to each of the `messages`.
  void append_requests(std::span<Bytes> messages);

  /// `retained_states` are the candidates that this rank withdraws, in ascending order. Appends a
  /// section to each of the `replies`, and returns the announcement that must travel with them.
  Bytes answer_requests(std::span<ByteReader> requests, std::span<const PackedId> retained_states,
                        std::span<Bytes> replies) const;

  /// Returns the number of new blocks of all ranks, which are numbered from `next_block`.
  StateCount read_replies(std::span<ByteReader> replies, std::span<const Bytes> announcements,
                          BlockId next_block);

  /// Requires each candidate once, in the order of add_candidates. The result for a withdrawn one is
  /// arbitrary.
  BlockId take_block(const SweepSubblock& candidate) {
    const StateId chunk = candidate.first_state >> shard_.chunk_bits;
    const StateId block = chunks_[chunk].first_block + *next_positions_[candidate.source]++;
    const std::span retained(retained_states_.data() + chunks_[chunk].first_retained,
                             retained_states_.data() + chunks_[chunk + 1].first_retained);
    return BlockId(block -
                   to_id(std::ranges::lower_bound(retained, candidate.first_state) - retained.begin()));
  }

 private:
  struct ChunkStart {
    StateId first_block;
    std::uint32_t first_retained;  ///< An index into `retained_states_`.
  };

  const Shard& shard_;
  const SectionCodec& codec_;
  std::vector<Bytes> requests_;
  Buffer<std::size_t> request_counts_ = Buffer<std::size_t>(shard_.rank_count, 0);
  Outbox<std::uint32_t> positions_;  ///< The replies.
  Buffer<const std::uint32_t*> next_positions_;
  Buffer<ChunkStart> chunks_;        ///< By chunk of the automaton, and one more.
  Buffer<StateId> retained_states_;  ///< Of all ranks, ascending.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
