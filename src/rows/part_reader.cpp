#include "rows/part_reader.h"

#include "base/ordered_pipeline.h"
#include "rows/layout_readers.h"
#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

void read_memory_part(const Part& part, unsigned thread_count, const PieceEncoder& encode,
                      const PieceConsumer& consume) {
  OrderedPipeline<PackedRows, InputPiece> pipeline(thread_count, consume);
  for (StateNumber state = part.range.first_state; state < part.range.get_end_state();) {
    const StateRange range = get_aligned_range(part, state, get_chunk_bits(part.shape));
    pipeline.submit_task([&, range](PackedRows& scratch) {
      const DenseRows rows = convert_rows<StateId>(
          part.rows->copy_rows(range.first_state - part.range.first_state, range.row_count));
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
  const unsigned thread_count = limit_thread_count(part, options.thread_count);
  if (part.rows) return read_memory_part(part, thread_count, encode, consume);
  const auto read_layout = part.format.layout == PartLayout::kTable ? read_table : read_edge_list;
  read_layout(part, {thread_count, options.partition_memory_bytes}, encode, consume);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
