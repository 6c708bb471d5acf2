#include "verify/checks/reachability.h"

#include <numeric>

#include "verify/kernels/row_walk.h"
#include "verify/kernels/unrolled_loops.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Collective. Returns a sum over the states of all ranks whose element of `flags` is set.
std::uint64_t sum_flagged_states(const Shard& shard, std::span<const std::uint32_t> flags) {
  std::uint64_t sum = 0;
  for (const Chunk& chunk : shard.chunks) {
    for (RowOffset row = 0; row < chunk.state_count; ++row)
      sum += flags[chunk.first_index + row] * (mix_bits(chunk.first_state + row) | 1);
  }
  return sum_summaries(exchange_summaries(shard.communicator, {sum}), 0);
}

/// Collective. A flag that is lost in the coding or in storage would let an unreachable state pass.
Buffer<std::uint32_t> read_saved_flags(const Shard& shard, const SavedInput& saved) {
  Buffer<std::uint32_t> flags = read_column<std::uint32_t>(shard, saved.unproved_states);
  if (const std::uint64_t sum = sum_flagged_states(shard, flags); sum != saved.unproved_sum)
    fail_check("the saved unproved states have the sum {:016x}, expected {:016x}", sum, saved.unproved_sum);
  return flags;
}

/// Collective. Returns 1 for each local state that still needs a predecessor.
Buffer<std::uint8_t> find_unproved_states(const Context& context, std::span<const StateId> state_map,
                                          std::span<const SearchDepth> depths) {
  const Shard& shard = context.shard;
  const SavedInput& saved = context.progress.get_saved_input();
  Buffer<std::uint32_t> saved_flags;
  if (saved.position != 0) saved_flags = read_saved_flags(shard, saved);
  Buffer<std::uint8_t> flags(shard.local_state_count);
  for (const Chunk& chunk : shard.chunks) {
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      const std::size_t index = chunk.first_index + row;
      const bool is_start = chunk.first_state + row == shard.shape.start_state;
      const bool is_mapped = state_map[index] != kNoState;
      if (!depths.empty() && is_mapped && (depths[index] == 0) != is_start) {
        fail_check("state {} has search depth {}, expected 0 for the start state and no other",
                   chunk.first_state + row, depths[index]);
      }
      flags[index] = is_mapped && !is_start && (saved_flags.empty() || saved_flags[index] != 0) ? 1 : 0;
    }
  }
  return flags;
}

/// A repeated request may still be running.
bool read_flag(std::uint8_t& flag) { return std::atomic_ref(flag).load(std::memory_order_relaxed) != 0; }

/// Sets each patch's element of `patch_values` to the lowest of `row_values` among the rows that contain it.
void find_patch_minimums(const PackedRows& rows, std::span<const SearchDepth> row_values,
                         std::span<SearchDepth> patch_values) {
  spread_to_patches(rows, row_values, patch_values);
  // A row can lower an inherited patch only if its value is below that of its reference.
  const auto is_lower = [&](std::size_t row) { return row_values[row] < row_values[rows.references[row]]; };
  std::size_t first_lower_row = 0;
  while (first_lower_row < row_values.size() && !is_lower(first_lower_row)) ++first_lower_row;
  if (first_lower_row == row_values.size()) return;
  Buffer<std::uint32_t> patches(patch_values.size());
  std::iota(patches.begin(), patches.end(), 0);
  RowWalk(rows).visit_indexes(patches, [&](const RowWindow<std::uint32_t>& window) {
    for (std::size_t index = 0; index < window.steps.size(); ++index) {
      if (!is_lower(window.steps[index].row)) continue;
      const SearchDepth value = row_values[window.steps[index].row];
      for (const std::uint32_t patch : std::span(window.get_targets(index), window.symbol_count)) {
        if (value < patch_values[patch]) patch_values[patch] = value;
      }
    }
  });
}

}  // namespace

ReachabilityCheck::ReachabilityCheck(const Context& context, Buffer<StateId> state_map,
                                     Buffer<SearchDepth> depths)
    : shard_(context.shard),
      is_unproved_(shard_, find_unproved_states(context, state_map, depths)),
      state_map_(shard_, std::move(state_map)) {
  if (context.progress.has_search_depths()) depths_.emplace(shard_, std::move(depths));
  lookup_.emplace(shard_, state_map_.get_memory(), std::bind_front(&ReachabilityCheck::mark_proved, this));
}

/// Sets each patch's element of `source_depths` to the lowest depth of the mapped rows that contain it.
void ReachabilityCheck::find_source_depths(const InputPiece& piece,
                                           std::span<SearchDepth> source_depths) const {
  Buffer<SearchDepth> row_depths(piece.output_states.size());
  for (RowOffset row = 0; row < row_depths.size(); ++row) {
    const StateId state = piece.first_state + row;
    const SearchDepth depth = depths_ ? piece.depths[row] : state == shard_.shape.start_state ? 0 : state + 1;
    row_depths[row] = piece.output_states[row] == kNoState ? std::numeric_limits<SearchDepth>::max() : depth;
  }
  find_patch_minimums(piece.rows, row_depths, source_depths);
  if (!depths_)
    std::ranges::transform(source_depths, piece.rows.patch_targets, source_depths.begin(), std::greater{});
}

void ReachabilityCheck::mark_proved(std::span<const std::uint32_t> indexes,
                                    std::span<const SearchDepth> source_depths) const {
  const SearchDepth* depths = depths_ ? depths_->get_memory().data() : nullptr;
  std::uint8_t* flags = is_unproved_.get_memory().data();
  // Both tests are unpredictable, so each shortens a list. Needless stores would make the ranks contend for
  // their cache lines.
  std::array<std::uint32_t, 1024> selected;
  // The loads precede each loop that shortens a list: its stores would wait for their cache misses.
  std::array<std::uint8_t, selected.size()> is_selected;
  for (std::size_t first = 0; first < indexes.size(); first += selected.size()) {
    const std::span<const std::uint32_t> group =
        indexes.subspan(first, std::min(selected.size(), indexes.size() - first));
    for (std::size_t offset = 0; offset < group.size(); ++offset)
      is_selected[offset] = std::atomic_ref(flags[group[offset]]).load(std::memory_order_relaxed);
    std::size_t unproved_count = 0;
    for (std::uint32_t offset = 0; offset < group.size(); ++offset) {
      selected[unproved_count] = offset;
      unproved_count += is_selected[offset];
    }
    for (std::size_t position = 0; position < unproved_count; ++position) {
      const std::uint32_t offset = selected[position];
      is_selected[position] = static_cast<std::uint8_t>(source_depths[first + offset] <
                                                        (depths == nullptr ? 1 : depths[group[offset]]));
    }
    std::size_t count = 0;
    for (std::size_t position = 0; position < unproved_count; ++position) {
      selected[count] = group[selected[position]];
      count += is_selected[position];
    }
    for (const std::uint32_t index : std::span(selected.data(), count))
      std::atomic_ref(flags[index]).store(0, std::memory_order_relaxed);
  }
}

Buffer<StateId> ReachabilityCheck::map_targets(std::span<const InputPiece> pieces) const {
  std::size_t patch_count = 0;
  for (const InputPiece& piece : pieces) patch_count += piece.rows.patch_targets.size();
  Buffer<SearchDepth> source_depths(patch_count);
  if (pieces.size() == 1) {
    find_source_depths(pieces[0], source_depths);
    return lookup_->fetch_values(pieces[0].rows.patch_targets, source_depths);
  }
  Buffer<StateId> targets;
  targets.reserve(patch_count);
  for (const InputPiece& piece : pieces) {
    find_source_depths(piece,
                       std::span(source_depths).subspan(targets.size(), piece.rows.patch_targets.size()));
    targets.append(piece.rows.patch_targets);
  }
  return lookup_->consume_states(std::move(targets), std::move(source_depths));
}

void ReachabilityCheck::check_all_proved() const {
  for (const Chunk& chunk : shard_.chunks) {
    const std::span<std::uint8_t> flags = is_unproved_.select_chunk(chunk);
    const auto unproved = std::ranges::find_if(flags, read_flag);
    if (unproved == flags.end()) continue;
    fail_check("state {} is mapped but not proved reachable: no mapped predecessor has a lower depth",
               chunk.first_state + (unproved - flags.begin()));
  }
}

void ReachabilityCheck::save_unproved_states(SavedInput& saved) const {
  Buffer<std::uint32_t> flags(shard_.local_state_count);
  for (const Chunk& chunk : shard_.chunks)
    std::ranges::transform(is_unproved_.select_chunk(chunk), &flags[chunk.first_index], read_flag);
  saved.unproved_states = write_column<std::uint32_t>(shard_, flags, Retention::kSave);
  saved.unproved_sum = sum_flagged_states(shard_, flags);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
