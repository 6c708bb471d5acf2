#include "rows/part_reader.h"

#include "rows/layout_readers.h"
#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

void read_memory_part(const Part& part, const PieceEncoder& encode, const PieceConsumer& consume) {
  PackedRows scratch;
  for (StateNumber state = part.range.first_state; state < part.range.get_end_state();) {
    const StateRange range = get_aligned_range(part, state, get_chunk_bits(part.shape));
    const DenseRows rows =
        convert_rows<StateId>(part.rows->copy_rows(state - part.range.first_state, range.row_count));
    InputPiece piece{range, checksum_rows(state, rows)};
    encode(rows, scratch, piece);
    consume(std::move(piece));
    state = range.get_end_state();
  }
}

}  // namespace

void read_part(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
               const PieceConsumer& consume) {
  if (part.rows) return read_memory_part(part, encode, consume);
  const auto read_layout = part.format.layout == PartLayout::kTable ? read_table : read_edge_list;
  read_layout(part, {limit_thread_count(part, options.thread_count), options.partition_memory_bytes}, encode,
              consume);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
