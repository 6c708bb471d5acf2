#include "verify/kernels/quotient_reader.h"

#include "verify/failure_propagation.h"

namespace dfamin::verify {
namespace {

/// Checks that `found` has exactly one piece for each non-empty range of output states.
std::vector<LocalPiece> match_output_pieces(const OutputLayout& layout,
                                            std::span<const PieceLocation> found) {
  std::vector<LocalPiece> pieces;
  auto piece = found.begin();
  for (const Chunk& range : layout.get_ranges()) {
    if (range.state_count == 0) continue;
    if (piece == found.end() || piece->first_state != range.first_state ||
        piece->row_count != range.state_count)
      fail_check("dataset has no piece of {} rows at output state {}", range.state_count, range.first_state);
    pieces.push_back({*piece++, range.first_index});
  }
  if (piece != found.end()) fail_check("dataset has an extra piece at output state {}", piece->first_state);
  return pieces;
}

Buffer<LocalIndex> list_representatives(const Shard& shard, const OutputLayout& layout,
                                        std::span<const StateId> state_map) {
  Buffer<LocalIndex> representatives(layout.get_local_count() + 1);
  for (const Chunk& chunk : shard.chunks) {
    const Chunk& range = layout.get_ranges()[chunk.first_index >> shard.chunk_bits];
    StateId count = 0;
    for (StateId row = 0; row < chunk.state_count; ++row) {
      representatives[range.first_index + count] = chunk.first_index.add_offset(row);
      count += static_cast<StateId>(state_map[chunk.first_index + row] == range.first_state + count);
    }
  }
  representatives.resize(layout.get_local_count());
  return representatives;
}

}  // namespace

QuotientReader::QuotientReader(const Shard& shard, const OutputLayout& layout, const Quotient& quotient,
                               std::span<const StateId> state_map)
    : shard_(shard), representatives_(list_representatives(shard, layout, state_map)) {
  std::vector<const Dataset*> datasets{&quotient.output.rows};
  for (std::uint32_t pass = 0; pass < std::min(quotient.traces.pass_count, kMaxHashPassCount); ++pass)
    datasets.push_back(&quotient.traces.passes[pass]);
  datasets.push_back(&quotient.lineage);
  for (const JumpCertificate& jump : quotient.jumps) datasets.push_back(&jump.records);
  const auto is_by_input_state = [&](std::size_t index) {
    return index != 0 && datasets[index] != &quotient.lineage;
  };

  // The last owner rejects a piece beyond the last state.
  const auto found = distribute_pieces(shard, datasets, [&](std::size_t index, StateId state) {
    return is_by_input_state(index)
               ? shard.placement.locate_state(std::min(state, shard.shape.state_count - 1)).rank
               : layout.locate_state(std::min(state, layout.get_shape().state_count - 1)).rank;
  });
  output_pieces_ = match_output_pieces(layout, found[0]);
  for (std::size_t index = 1; index < datasets.size(); ++index) {
    const std::vector<LocalPiece> pieces = is_by_input_state(index)
                                               ? match_input_pieces(shard, found[index])
                                               : match_output_pieces(layout, found[index]);
    columns_.push_back({datasets[index], is_by_input_state(index), column_pieces_.size(), pieces.size()});
    column_pieces_.insert(column_pieces_.end(), pieces.begin(), pieces.end());
  }
}

}  // namespace dfamin::verify
