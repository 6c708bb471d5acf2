#include "verify/kernels/output_pieces.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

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

}  // namespace

std::vector<const Dataset*> list_output_datasets(const Quotient& quotient) {
  std::vector<const Dataset*> datasets{&quotient.output.rows, &quotient.lineage};
  if (!quotient.rules.empty()) datasets.push_back(&quotient.records);
  return datasets;
}

OutputPieces locate_output_pieces(const Context& context, const PieceLists& directories) {
  const OutputLayout& layout = context.layout;
  // The last owner rejects a piece beyond the last state.
  auto found = route_pieces(context.shard, directories, [&](std::size_t /*dataset*/, StateNumber state) {
    return layout.find_owner(std::min(state, layout.get_shape().state_count - 1)).owner;
  });
  for (const std::vector<PieceLocation>& pieces : found) require_output_coverage(layout, pieces);
  found.resize(3);
  return {std::move(found[0]), std::move(found[1]), std::move(found[2])};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
