#include "verify/kernels/output_layout.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

OutputLayout::OutputLayout(const Shard& shard, std::span<const StateId> state_map)
    : placement_(shard.placement), shape_{.symbol_count = shard.shape.symbol_count} {
  Buffer<StateId> own_ends;
  Summary summary{};  // Only the owner of the start state sets it.
  for (const Chunk& chunk : shard.chunks) {
    if (const StateNumber row = shard.shape.start_state - chunk.first_state; row < chunk.state_count)
      summary[0] = state_map.subspan(chunk.first_index)[row];
    StateId end_state = 0;
    for (const StateId output_state : state_map.subspan(chunk.first_index, chunk.state_count))
      end_state = std::max<StateId>(end_state, output_state + 1);  // kNoState wraps to 0.
    own_ends.push_back(end_state);
  }
  const Delivery<StateId> delivery = announce_records<StateId>(shard.communicator, own_ends, summary);
  const Outbox<StateId>& ends = delivery.messages;
  start_state_ = to_id(sum_summaries(delivery.summaries, 0));

  StateCount state_count = 0;
  chunk_ends_.resize(placement_.get_chunk_count());
  for (std::uint32_t chunk = 0; chunk < chunk_ends_.size(); ++chunk) {
    const auto [rank, index] = placement_.locate_state(placement_.get_first_state(chunk));
    // A greater count is as wrong as this one, which check_numbering rejects.
    const LocalCount new_count =
        saturate_to_32_bits(std::max(state_count, ends[rank][index >> shard.chunk_bits]) - state_count);
    if (rank == shard.rank) {
      ranges_.push_back({state_count, new_count, LocalIndex(local_count_)});
      local_count_ += new_count;
    }
    chunk_ends_[chunk] = state_count += new_count;
  }
  shape_.state_count = state_count;

  bucket_bits_ = get_bit_width(state_count / chunk_ends_.size());
  std::uint32_t chunk = 0;
  for (std::uint64_t bucket = 0; bucket <= (std::uint64_t{state_count} >> bucket_bits_) + 1; ++bucket) {
    while (chunk + 1 < chunk_ends_.size() && chunk_ends_[chunk] <= bucket << bucket_bits_) ++chunk;
    bucket_chunks_.push_back(chunk);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
