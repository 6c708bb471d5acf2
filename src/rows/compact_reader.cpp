#include "base/ordered_pipeline.h"
#include "compact/mapped_file.h"
#include "rows/layout_readers.h"
#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct Scratch {
  std::vector<StateNumber> row;
  DenseRows rows;
  PackedRows packed;
};

}  // namespace

void read_compact_file(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                       const PieceConsumer& consume) {
  const compact::MappedFile file(part);
  file.check_pages(options.thread_count);
  OrderedPipeline<Scratch, InputPiece> pipeline(options.thread_count, consume);
  for (StateNumber state = part.range.first_state; state < part.range.get_end_state();) {
    const StateRange range = get_aligned_range(part, state, get_chunk_bits(part.shape));
    pipeline.submit_task([&, range](Scratch& scratch) {
      scratch.row.resize(part.shape.symbol_count);
      scratch.rows.resize_rows(range.row_count, part.shape.symbol_count);
      for (std::size_t row = 0; row < range.row_count; ++row) {
        scratch.rows.labels[row] = file.read_row(range.first_state + row, scratch.row);
        std::ranges::transform(scratch.row, scratch.rows.get_row(row).begin(),
                               [](StateNumber target) { return static_cast<StateId>(target); });
      }
      InputPiece piece{range, checksum_rows(range.first_state, scratch.rows)};
      encode(scratch.rows, scratch.packed, piece);
      return piece;
    });
    state = range.get_end_state();
  }
  pipeline.drain_results();
  part.get_file().require_unchanged();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
