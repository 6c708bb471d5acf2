#include "verify/checks/reachability.h"

#include "shard/shard_io.h"
#include "verify/kernels/row_edges.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

ReachabilityCheck::ReachabilityCheck(const Context& context, std::span<const StateId> state_map,
                                     Buffer<SearchDepth> depths)
    : shard_(context.shard),
      has_depths_(context.progress.has_search_depths()),
      depths_(std::move(depths)),
      targets_(shard_),
      lookup_(shard_, shard_.placement, shard_.chunks, targets_.get_memory()) {
  Buffer<std::uint32_t> saved_flags;
  if (context.progress.get_position(kInputCheck) != 0)
    saved_flags = read_column<std::uint32_t>(shard_, context.progress.unproved_states);
  for (const Chunk& chunk : shard_.chunks) {
    const std::span<Target> targets = targets_.select_range(chunk);
    for (RowOffset row = 0; row < targets.size(); ++row) {
      const std::size_t index = chunk.first_index + row;
      const bool is_start = chunk.first_state + row == shard_.shape.start_state;
      const bool is_mapped = state_map[index] != kNoState;
      const SearchDepth depth = has_depths_ ? depths_[index] : static_cast<SearchDepth>(!is_start);
      if (is_mapped && (depth == 0) != is_start) {
        fail_check("state {} has search depth {}, expected 0 for the start state and no other",
                   chunk.first_state + row, depth);
      }
      targets[row] = {state_map[index],
                      is_mapped && (saved_flags.empty() || saved_flags[index] != 0) ? depth : 0};
    }
  }
}

std::span<const SearchDepth> ReachabilityCheck::select_depths(const Chunk& chunk) const {
  return has_depths_ ? std::span(depths_).subspan(chunk.first_index, chunk.state_count) : std::span(depths_);
}

/// Sets each patch's element of `source_depths` to the lowest depth of the mapped rows that contain it.
void ReachabilityCheck::find_source_depths(const RowPiece& piece,
                                           std::span<SearchDepth> source_depths) const {
  const std::span<const StateId> output_states = piece.select_rows<StateId>(kStateMapColumn);
  const SearchDepth* depths =
      has_depths_ ? piece.select_rows<SearchDepth>(kSearchDepthColumn).data() : nullptr;
  Buffer<SearchDepth> row_depths(output_states.size());
  for (RowOffset row = 0; row < row_depths.size(); ++row) {
    const StateId state = piece.first_state + row;
    const SearchDepth depth = depths != nullptr                   ? depths[row]
                              : state == shard_.shape.start_state ? 0
                                                                  : state + 1;
    row_depths[row] = output_states[row] == kNoState ? std::numeric_limits<SearchDepth>::max() : depth;
  }
  find_patch_minimums(piece.rows, row_depths, source_depths);
  if (!has_depths_)
    std::ranges::transform(source_depths, piece.rows.patch_targets, source_depths.begin(), std::greater{});
}

void ReachabilityCheck::visit_targets(const RowBatch& batch, PieceVisitor visit) const {
  Buffer<SearchDepth> source_depths(batch.targets.states.size());
  for (const RowPiece& piece : batch.pieces) find_source_depths(piece, piece.select_patches(source_depths));
  const auto gather = lookup_.query_states(batch.targets, source_depths);
  Buffer<StateId> mapped_targets;
  for (const RowPiece& piece : batch.pieces) {
    piece.gather_patches(gather, mapped_targets);
    visit(piece, mapped_targets);
  }
}

void ReachabilityCheck::check_all_proved() const {
  for (const Chunk& chunk : shard_.chunks) {
    const std::span<Target> targets = targets_.select_range(chunk);
    const auto unproved = std::ranges::find_if(targets, is_unproved);
    if (unproved == targets.end()) continue;
    fail_check("state {} is mapped but not proved reachable: no mapped predecessor has a lower depth",
               chunk.first_state + (unproved - targets.begin()));
  }
}

Dataset ReachabilityCheck::write_unproved_states() const {
  Buffer<std::uint32_t> flags(shard_.local_state_count);
  for (const Chunk& chunk : shard_.chunks) {
    std::ranges::transform(targets_.select_range(chunk), &flags[chunk.first_index], is_unproved);
  }
  return write_column<std::uint32_t>(shard_, flags, Retention::kSave);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
