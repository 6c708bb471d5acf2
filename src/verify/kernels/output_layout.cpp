#include "verify/kernels/output_layout.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

OutputLayout::OutputLayout(const Shard& shard, std::span<const StateId> state_map)
    : shape_{.symbol_count = shard.shape.symbol_count} {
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
  Outbox<StateId> ends(shard.rank_count, own_ends);
  Delivery<StateId> delivery = exchange_records(shard.communicator, ends, {.summary = summary});
  ends = std::move(delivery.messages);
  start_state_ = to_id(sum_summaries(delivery.summaries, 0));

  std::vector<LocalCount> owned_counts(shard.rank_count);
  StateCount state_count = 0;
  for (std::uint32_t chunk = 0; chunk < shard.placement.get_chunk_count(); ++chunk) {
    const auto [rank, index] = shard.placement.locate_state(shard.placement.get_first_state(chunk));
    // A greater count is as wrong as this one, which check_numbering rejects.
    const LocalCount new_count =
        saturate_to_32_bits(std::max(state_count, ends[rank][index >> shard.chunk_bits]) - state_count);
    const LocalIndex first_index(owned_counts[rank]);
    if (rank == shard.rank) ranges_.push_back({state_count, new_count, first_index});
    if (new_count > 0 && (runs_.empty() || runs_.back().location.rank != rank))
      runs_.push_back({state_count, {rank, first_index}});
    owned_counts[rank] += new_count;
    state_count += new_count;
  }
  shape_.state_count = state_count;
  local_count_ = owned_counts[shard.rank];

  if (runs_.empty()) return;
  bucket_bits_ = get_bit_width(state_count / runs_.size() / 8);
  std::uint32_t run_count = 0;
  for (std::uint64_t bucket = 0; bucket <= (std::uint64_t{state_count} >> bucket_bits_) + 1; ++bucket) {
    while (run_count < runs_.size() && runs_[run_count].first_state < bucket << bucket_bits_) ++run_count;
    bucket_runs_.push_back(run_count);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
