#pragma once

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct ChunkScan {
  Buffer<StateId> prefixes;  ///< For each owned chunk, the combination of the values of all lower chunks.
  StateId total = 0;
};

/// Collective. An exclusive scan, starting at 0, over all chunks. `values` has one element per owned chunk.
template <typename Combine>
ChunkScan scan_chunks(const Shard& shard, Buffer<StateId> values, Combine combine) {
  Outbox<StateId> outbox(shard.rank_count);
  outbox[0] = std::move(values);
  outbox = exchange_records(shard.communicator, outbox).messages;
  StateId total = 0;
  if (shard.rank == 0) {
    for (std::uint32_t chunk = 0; chunk < shard.placement.get_chunk_count(); ++chunk) {
      const StateLocation owner = shard.placement.locate_state(shard.placement.get_first_state(chunk));
      StateId& value = outbox[owner.rank][owner.index >> shard.chunk_bits];
      value = std::exchange(total, StateId{combine(total, value)});
    }
  }
  Delivery<StateId> delivery = exchange_records(shard.communicator, outbox, {.summary = {total}});
  return {std::move(delivery.messages[0]), to_id(delivery.summaries[0][0])};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
