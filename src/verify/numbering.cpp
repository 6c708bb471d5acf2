#include "verify/numbering.h"

#include "shard/shard_io.h"
#include "verify/failure_propagation.h"

namespace dfamin::verify {

StateId find_output_limit(std::span<const StateId> state_map) {
  StateId limit = 0;
  for (const StateId output_state : state_map)
    limit = std::max<StateId>(limit, output_state + 1);  // kNoState wraps to 0.
  return limit;
}

Numbering::Numbering(const Shard& shard, const Shape& output_shape, std::span<const StateId> state_map)
    : shape_(output_shape) {
  if (shape_.symbol_count != shard.shape.symbol_count) {
    fail_check("output symbol_count is {}, expected {}", shape_.symbol_count, shard.shape.symbol_count);
  }
  if (shape_.start_state >= shape_.state_count) {
    fail_check("output start_state is {}, expected less than state_count {}", shape_.start_state,
               shape_.state_count);
  }
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank && state_map[start.index] != shape_.start_state) {
    fail_check("the start state maps to {}, expected the output start_state {}", state_map[start.index],
               shape_.start_state);
  }
  assign_ranges(shard, state_map);
  find_representatives(shard, state_map);
  // The ranges of the other ranks are valid only if their checks have passed too.
  exchange_summaries(shard.communicator, {});
  index_owners();
}

void Numbering::assign_ranges(const Shard& shard, std::span<const StateId> state_map) {
  Buffer<StateId> own_limits;
  for (const Chunk& chunk : shard.chunks)
    own_limits.push_back(find_output_limit(state_map.subspan(chunk.first_index, chunk.state_count)));
  Outbox<StateId> outbox(shard.rank_count, own_limits);
  const Delivery<StateId> limits = exchange_records(shard.communicator, outbox);
  std::vector<StateId> owned_counts(shard.rank_count);
  StateId state_count = 0;
  for (std::uint32_t chunk = 0; chunk < shard.placement.get_chunk_count(); ++chunk) {
    const auto [rank, index] = shard.placement.locate_state(chunk << shard.chunk_bits);
    const StateId new_count =
        std::max(state_count, limits.messages[rank][index >> shard.chunk_bits]) - state_count;
    if (rank == shard.rank) ranges_.push_back({state_count, new_count, LocalIndex(owned_counts[rank])});
    if (new_count > 0 && (owners_.empty() || owners_.back().location.rank != rank))
      owners_.push_back({state_count, {rank, LocalIndex(owned_counts[rank])}});
    owned_counts[rank] += new_count;
    state_count += new_count;
  }
  owners_.push_back({kNoState, {}});
  if (state_count != shape_.state_count) {
    fail_check("the state map has {} output states, expected the output state_count {}", state_count,
               shape_.state_count);
  }
}

void Numbering::find_representatives(const Shard& shard, std::span<const StateId> state_map) {
  representatives_.resize(state_map.size());
  LocalIndex* end = representatives_.data();
  for (std::size_t chunk_index = 0; chunk_index < ranges_.size(); ++chunk_index) {
    const Chunk chunk = shard.chunks[chunk_index];
    StateId next_state = ranges_[chunk_index].first_state;
    for (LocalIndex index = chunk.first_index; index < chunk.first_index + chunk.state_count; ++index) {
      const StateId output_state = state_map[index];
      // kNoState wraps to 0.
      if (output_state + 1 > std::uint64_t{next_state} + 1) {
        fail_check("wrong numbering: state {} maps to {}, expected at most {}", shard.get_state(index),
                   output_state, next_state);
      }
      const auto is_representative = static_cast<StateId>(output_state == next_state);
      *end = index;
      end += is_representative;
      next_state += is_representative;
    }
  }
  representatives_.resize(end - representatives_.data());
}

void Numbering::index_owners() {
  bucket_bits_ = std::bit_width(shape_.state_count / owners_.size() / 2);
  const std::uint64_t bucket_count = (std::uint64_t{shape_.state_count} >> bucket_bits_) + 1;
  std::uint32_t owner = 0;
  for (std::uint64_t bucket = 0; bucket <= bucket_count; ++bucket) {
    const auto state = std::min<std::uint64_t>(bucket << bucket_bits_, shape_.state_count - 1);
    while (owners_[owner + 1].first_state <= state) ++owner;
    bucket_owners_.push_back(owner);
  }
}

std::vector<PieceLocation> Numbering::locate_pieces(const Shard& shard, const Dataset& dataset) const {
  std::vector<PieceLocation> pieces = distribute_pieces(shard, dataset, [&](const PieceLocation& piece) {
    return locate_state(std::min(piece.first_state, shape_.state_count - 1)).rank;
  });
  auto piece = pieces.begin();
  for (const Chunk& range : ranges_) {
    if (range.state_count == 0) continue;
    if (piece == pieces.end() || piece->first_state != range.first_state ||
        piece->row_count != range.state_count) {
      fail_check("dataset has no piece of {} rows at output state {}", range.state_count, range.first_state);
    }
    ++piece;
  }
  if (piece != pieces.end()) fail_check("dataset has an extra piece at output state {}", piece->first_state);
  return pieces;
}

}  // namespace dfamin::verify
