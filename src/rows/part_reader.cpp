#include "rows/part_reader.h"

#include "base/ordered_pipeline.h"
#include "rows/layout_readers.h"
#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

DenseRows copy_memory_rows(const Part& part, StateRange range) {
  if (part.rows)
    return convert_rows<StateId>(
        part.rows->copy_rows(range.first_state - part.range.first_state, range.row_count));
  BasicDenseRows<StateNumber> rows;
  rows.resize_rows(range.row_count, part.shape.symbol_count);
  part.produce_rows(range.first_state, rows);
  return convert_rows<StateId>(std::move(rows));
}

void read_memory_part(const Part& part, unsigned thread_count, const PieceEncoder& encode,
                      const PieceConsumer& consume) {
  OrderedPipeline<PackedRows, InputPiece> pipeline(thread_count, consume);
  for (StateNumber state = part.range.first_state; state < part.range.get_end_state();) {
    const StateRange range = get_aligned_range(part, state, get_chunk_bits(part.shape));
    pipeline.submit_task([&, range](PackedRows& scratch) {
      const DenseRows rows = copy_memory_rows(part, range);
      InputPiece piece{range, checksum_rows(range.first_state, rows)};
      encode(rows, scratch, piece);
      return piece;
    });
    state = range.get_end_state();
  }
  pipeline.drain_results();
}

}  // namespace

void read_part(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
               const PieceConsumer& consume) {
  const PieceEncoder check_and_encode = [&](const DenseRows& rows, PackedRows& scratch, InputPiece& piece) {
    if (options.check_labels) options.check_labels(piece.range.first_state, rows.labels);
    encode(rows, scratch, piece);
  };
  const unsigned thread_count = limit_thread_count(part, options.thread_count);
  if (part.rows || part.produce_rows) return read_memory_part(part, thread_count, check_and_encode, consume);
  constexpr std::array kLayoutReaders = {read_table, read_edge_list, read_compact_file};
  const auto read_layout = kLayoutReaders.at(static_cast<std::size_t>(part.format.layout));
  read_layout(part, {thread_count, options.partition_memory_bytes}, check_and_encode, consume);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
