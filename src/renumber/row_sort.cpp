#include "renumber/row_sort.h"

#include <deque>

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

/// A merge expands one small piece of each run.
constexpr std::size_t kMaxMergedRunCount = 16;

struct RunCursor {
  PieceQueue remaining;
  RowSet rows;
  std::size_t row = 0;
};

/// Removes up to kMaxMergedRunCount of the non-empty sorted `runs`, and visits their rows in `order`.
void merge_runs(const Shape& shape, const RowOrder& order, std::deque<PieceQueue>& runs,
                absl::FunctionRef<void(const RowSet&, std::size_t row)> visit) {
  RowSetCodec codec(shape);
  std::vector<std::unique_ptr<RunCursor>> heap;
  for (; !runs.empty() && heap.size() < kMaxMergedRunCount; runs.pop_front()) {
    const RowSet& rows = codec.unpack_piece(runs.front().take_piece());
    heap.push_back(std::make_unique<RunCursor>(RunCursor{std::move(runs.front()), rows}));
  }
  const auto is_later = [&](const auto& left, const auto& right) {
    return order.is_less(right->rows, right->row, left->rows, left->row);
  };
  std::ranges::make_heap(heap, is_later);
  while (!heap.empty()) {
    std::ranges::pop_heap(heap, is_later);
    RunCursor& cursor = *heap.back();
    visit(cursor.rows, cursor.row);
    if (++cursor.row == cursor.rows.get_row_count()) {
      if (cursor.remaining.get_row_count() == 0) {
        heap.pop_back();
        continue;
      }
      cursor.rows = codec.unpack_piece(cursor.remaining.take_piece());
      cursor.row = 0;
    }
    std::ranges::push_heap(heap, is_later);
  }
}

}  // namespace

void sort_queue(const Context& context, const PieceQueue& rows, const RowOrder& order,
                SortedRowVisitor visit) {
  const std::size_t max_row_count = context.get_sorted_row_count();
  if (rows.get_row_count() <= max_row_count)
    return rows.visit_rows(max_row_count, [&](const RowSet& set) { visit(set, order.sort_rows(set)); });

  const Shape& shape = context.shard.shape;
  QueueSpace space(context.shard, /*budget_divisor=*/16);
  std::deque<PieceQueue> runs;
  rows.visit_rows(max_row_count, [&](const RowSet& set) {
    QueueBuilder run(space);
    for (const std::uint32_t row : order.sort_rows(set)) run.append_row(set, row);
    runs.push_back(std::move(run).take_queue());
  });
  while (runs.size() > kMaxMergedRunCount) {
    QueueBuilder run(space);
    merge_runs(shape, order, runs, [&](const RowSet& set, std::size_t row) { run.append_row(set, row); });
    runs.push_back(std::move(run).take_queue());
  }
  RowSet merged(shape.symbol_count);
  std::size_t remaining_count = rows.get_row_count();
  merge_runs(shape, order, runs, [&](const RowSet& set, std::size_t row) {
    merged.append_row(set, row);
    if (--remaining_count != 0 && merged.get_row_count() >> context.shard.chunk_bits == 0) return;
    visit(merged, list_indexes(merged.get_row_count()));
    merged.clear_rows();
  });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
