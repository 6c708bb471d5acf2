#include "verify/kernels/signature_piece.h"

#include <numeric>

#include "verify/kernels/unrolled_loops.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Sets `ranges` to the rounds in which each state of `piece` and each of its patch targets is read.
void find_ranges(const SignaturePiece& piece, std::span<RoundRange> ranges) {
  const std::size_t row_count = piece.rows.get_row_count();
  const std::span<RoundRange> state_ranges = ranges.first(row_count);
  if (!piece.has_births()) {
    std::ranges::fill(state_ranges, RoundRange());
  } else if (piece.births.size() != row_count) {
    fail_check("a task has {} births, expected {}", piece.births.size(), row_count);
  }
  std::ranges::transform(piece.births, state_ranges.begin(), [](Birth birth) {
    return RoundRange(get_first_signature_round(birth), std::max<Birth>(birth, 1) - 1);
  });
  for (const SplitCount& split : piece.splits)
    state_ranges[split.parent - piece.first_state].include_range(
        {piece.has_births() ? split.round : 0, split.round});

  // A row has only patches of its own and of its direct or indirect references.
  Buffer<RoundRange> subtree_ranges(state_ranges);
  for (std::size_t row = row_count; row-- > 0;)
    subtree_ranges[piece.rows.references[row]].include_range(subtree_ranges[row]);
  spread_to_patches(piece.rows, subtree_ranges, ranges.subspan(row_count));

  // Births descend, so only a late one allows too many ancestors. Those are then all fetched.
  for (std::size_t row = 0; row < piece.births.size(); ++row) {
    if (piece.births[row] > kMaxLineageDepth) state_ranges[row].include_range({0, 0});
  }
}

}  // namespace

void SignaturePiece::check_births(const AncestorForest& forest, std::span<const NodeHandle> handles) const {
  for (std::size_t row = 0; row < births.size(); ++row) {
    if (const Birth birth = forest.nodes[handles[row] & ~kHasDistance].birth; births[row] != birth)
      fail_check("a task has birth {} for output state {}, expected {}", births[row], first_state + row,
                 birth);
  }
}

ForestSelection select_ancestors(const Ancestry& ancestry,
                                 std::span<const std::optional<SignaturePiece>> pieces) {
  std::size_t count = 0;
  for (const std::optional<SignaturePiece>& piece : pieces) count += piece ? piece->get_handle_count() : 0;
  if (count == 0) return {};
  AncestorRequest request{Buffer<StateId>(count), Buffer<RoundRange>(ancestry.uses_ranges() ? count : 0)};
  std::size_t offset = 0;
  for (const std::optional<SignaturePiece>& piece : pieces) {
    if (!piece) continue;
    StateId* states = &request.states[offset];
    std::iota(states, states + piece->rows.get_row_count(), piece->first_state);
    std::ranges::copy(piece->rows.patch_targets, states + piece->rows.get_row_count());
    if (ancestry.uses_ranges())
      find_ranges(*piece, std::span(request.ranges).subspan(offset, piece->get_handle_count()));
    offset += piece->get_handle_count();
  }
  return ancestry.select_states(std::move(request));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
