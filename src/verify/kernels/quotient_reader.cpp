#include "verify/kernels/quotient_reader.h"

#include "verify/failure_propagation.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Checks that `found` has exactly one piece for each non-empty range of output states.
void require_output_coverage(const OutputLayout& layout, std::span<const PieceLocation> found) {
  auto piece = found.begin();
  for (const Chunk& range : layout.get_ranges()) {
    if (range.state_count == 0) continue;
    if (piece == found.end() || piece->first_state != range.first_state ||
        piece->row_count != range.state_count)
      fail_check("dataset has no piece of {} rows at output state {}", range.state_count, range.first_state);
    ++piece;
  }
  if (piece != found.end()) fail_check("dataset has an extra piece at output state {}", piece->first_state);
}

Buffer<std::uint16_t> list_representative_offsets(const Shard& shard, const OutputLayout& layout,
                                                  std::span<const StateId> state_map) {
  Buffer<std::uint16_t> offsets(layout.get_local_count() + 1);
  for (const Chunk& chunk : shard.chunks) {
    const Chunk& range = layout.get_ranges()[chunk.first_index >> shard.chunk_bits];
    LocalCount count = 0;
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      offsets[range.first_index + count] = row;
      count += static_cast<LocalCount>(state_map[chunk.first_index + row] == range.first_state + count);
    }
  }
  return offsets;
}

std::size_t get_memory_size(const PackedRows& rows) {
  const auto sum_sizes = [](const auto&... arrays) { return (std::span(arrays).size_bytes() + ...); };
  return sum_sizes(rows.labels, rows.references, rows.patch_offsets, rows.patch_targets, rows.patch_symbols,
                   rows.symbol_sets);
}

}  // namespace

QuotientReader::QuotientReader(const Shard& shard, const OutputLayout& layout, const VerificationTask& task,
                               std::span<const StateId> state_map)
    : shard_(shard),
      layout_(layout),
      batch_bytes_(task.get_batch_bytes()),
      memory_(plan_memory(shard, batch_bytes_)),
      representative_offsets_(list_representative_offsets(shard, layout, state_map)) {
  const Quotient& quotient = task.quotient;
  std::vector<const Dataset*> datasets{&quotient.output.rows, &quotient.lineage};
  const auto is_by_input_state = [count = datasets.size()](std::size_t index) { return index >= count; };
  for (std::uint32_t pass = 0; pass < std::min(quotient.traces.pass_count, kMaxHashPassCount); ++pass)
    datasets.push_back(&quotient.traces.passes[pass]);
  for (const JumpCertificate& jump : quotient.jumps) datasets.push_back(&jump.records);

  // The last owner rejects a piece beyond the last state.
  auto found = distribute_pieces(shard, datasets, [&](std::size_t index, StateNumber state) {
    return is_by_input_state(index)
               ? shard.placement.locate_state(std::min<StateNumber>(state, shard.shape.state_count - 1)).rank
               : layout.locate_state(std::min(state, layout.get_shape().state_count - 1)).rank;
  });
  for (std::size_t index = 0; index < datasets.size(); ++index) {
    if (is_by_input_state(index)) {
      require_chunk_coverage(shard, found[index]);
    } else {
      require_output_coverage(layout, found[index]);
    }
    if (index != 0) columns_.push_back({datasets[index], is_by_input_state(index), std::move(found[index])});
  }
  for (const PieceLocation& location : found[0]) output_pieces_[location.first_state] = {location};
}

void QuotientReader::retain_rows(const TaskPiece& piece) {
  const auto own = output_pieces_.find(piece.location.first_state);
  if (own == output_pieces_.end() || own->second.rows ||
      get_memory_size(*piece.rows) > memory_.retention_bytes)
    return;
  memory_.retention_bytes -= get_memory_size(*piece.rows);
  own->second.rows = piece.rows;
}

void QuotientReader::start_reads() {
  if (reader_) return;
  std::vector<SegmentRange> ranges;
  for (const Column& column : columns_)
    std::ranges::transform(column.pieces, std::back_inserter(ranges), &PieceLocation::range);
  reader_.emplace(shard_.store, std::move(ranges), batch_bytes_, memory_.read_ahead_bytes);
}

const QuotientReader::Column& QuotientReader::take_column(const Dataset& dataset) {
  start_reads();
  const Column& column = columns_.at(next_column_++);
  if (column.dataset != &dataset) throw std::logic_error("dataset is not the next column of the certificate");
  return column;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
