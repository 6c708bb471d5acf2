#include "refine/sweep/sweep_graph.h"

#include "base/sort.h"
#include "refine/sweep/delta_builder.h"
#include "refine/sweep/slot_table.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// What the rounds need beside the graph, when none of their steps economizes.
constexpr std::uint64_t kAmpleBytesPerState = 64 + 8 * sizeof(StateId);
constexpr std::uint64_t kAmpleBytesPerGhost = 16;

std::uint64_t count_decoded_bytes(const PackedRows& rows) {
  return std::span(rows.labels).size_bytes() + std::span(rows.references).size_bytes() +
         std::span(rows.patch_offsets).size_bytes() + std::span(rows.patch_targets).size_bytes() +
         std::span(rows.patch_symbols).size_bytes() + std::span(rows.symbol_sets).size_bytes();
}

/// Sets `results[1 + row]` to the result of its reference plus `get_change(patch)` for each of its patches.
/// Sums wrap around. As in RowSummer, no branch depends on the number of patches of a row.
template <typename Result>
void accumulate_changes(const DeltaRows& rows, Result* results, auto get_change) {
  Buffer<Result> prefixes(rows.targets.size() + 1);
  Result total = prefixes[0] = 0;
  for (std::size_t patch = 0; patch < rows.targets.size(); ++patch)
    prefixes[patch + 1] = total += get_change(patch);
  const Result* prefix = prefixes.data();
  for (std::size_t row = 0; row < rows.references.size(); ++row) {
    const Result previous = *prefix;
    prefix += rows.patch_counts[row];
    results[1 + rows.first_row + row] = results[rows.references[row]] + (*prefix - previous);
  }
}

/// Returns for each removal the mask of its symbols among the 64 from `first_symbol` on.
Buffer<SymbolMask> list_removal_masks(const DeltaRows& rows, std::uint32_t first_symbol) {
  Buffer<SymbolMask> masks(rows.removed_sets.size());
  std::ranges::transform(rows.removed_sets, masks.begin(), [&](std::uint16_t set) {
    return select_value(rows.sets[set].first_symbol == first_symbol, rows.sets[set].mask, 0);
  });
  return masks;
}

}  // namespace

/// The result of a first pass, which finds the ghosts.
struct SweepGraph::ScannedInput {
  ScannedInput(const Shard& shard, InputRows& input) : slots(shard), decoded_chunks(shard.chunks.size()) {
    if (shard.rank_count == 1) return;
    // Nothing else is allocated yet, and the delta rows take the place of these rows.
    const std::uint64_t max_bytes = shard.memory.get_spare_bytes(input.get_memory_bytes()) / 4;
    std::uint64_t byte_count = 0;
    for (const Chunk& chunk : shard.chunks) {
      shard.report_step({"finding ghosts", chunk.first_index, shard.local_state_count});
      const bool keeps_rows = byte_count < max_bytes;
      input.for_each_piece(chunk, [&](StateId, const PackedRows& rows) {
        slots.add_targets(rows.patch_targets);
        if (keeps_rows)
          byte_count +=
              count_decoded_bytes(decoded_chunks[chunk.first_index >> shard.chunk_bits].emplace_back(rows));
      });
    }
  }

  SlotTable slots;
  std::vector<std::vector<PackedRows>> decoded_chunks;  ///< Empty for a chunk that must be decoded again.
};

SweepGraph::SweepGraph(const Shard& shard, InputRows& input) : SweepGraph(shard, input, {shard, input}) {}

SweepGraph::SweepGraph(const Shard& shard, InputRows& input, ScannedInput&& scanned)
    : shard_(shard), ghosts_(shard, scanned.slots.assign_slots()) {
  const std::uint64_t spare_bytes =
      shard.memory.get_spare_bytes(kAmpleBytesPerState * shard.local_state_count +
                                   kAmpleBytesPerGhost * (get_slot_count() - shard.local_state_count) +
                                   ghosts_.get_memory_bytes() + input.get_memory_bytes());
  ScratchWriter writer(shard.memory.scratch_space, "sweep");
  const auto store_part = [&](const DeltaRows& rows) {
    StoredPart& part = chunk_parts_.back().emplace_back(StoredPart{rows.serialize_rows()});
    if (row_memory_bytes_ + part.bytes.size() > spare_bytes) part.record = writer.append_record(part.bytes);
    if (part.record) part.bytes = {};
    row_memory_bytes_ += part.bytes.size();
  };
  DeltaBuilder builder;
  Buffer<Slot> patch_slots;
  for (const Chunk& chunk : shard.chunks) {
    shard.report_step({"deriving delta rows", chunk.first_index, shard.local_state_count});
    const std::vector<PackedRows> pieces = std::move(scanned.decoded_chunks[chunk_parts_.size()]);
    chunk_parts_.emplace_back();
    std::uint32_t row_count = 0;
    const auto convert_piece = [&](const PackedRows& rows) {
      scanned.slots.find_slots(rows.patch_targets, patch_slots);
      target_pages_.add_targets(patch_slots);
      builder.convert_piece(rows, patch_slots, row_count, store_part);
      row_count += narrow_cast(rows.get_row_count());
    };
    std::ranges::for_each(pieces, convert_piece);
    if (pieces.empty())
      input.for_each_piece(chunk, [&](StateId, const PackedRows& rows) { convert_piece(rows); });
    target_pages_.finish_chunk(row_count);
  }
  input.release_buffers();
}

DeltaRows SweepGraph::read_part(const StoredPart& part) const {
  if (!part.record) return DeltaRows::view_bytes(part.bytes);
  part_bytes_.clear();
  part_bytes_.resize(part.record->get_size());
  part.record->read_pages(0, part_bytes_);
  return DeltaRows::view_bytes(part_bytes_);
}

void SweepGraph::for_each_part(const Chunk& chunk, absl::FunctionRef<void(const DeltaRows&)> visit) const {
  for (const StoredPart& part : get_parts(chunk)) visit(read_part(part));
}

std::span<const Slot> SweepGraph::find_targets(const Chunk& chunk, std::uint32_t symbol) const {
  symbol_targets_.resize(1 + chunk.state_count);
  symbol_targets_[0] = 0;
  const unsigned bit = symbol % kSymbolsPerMask;
  for_each_part(chunk, [&](const DeltaRows& rows) {
    const Buffer<SymbolMask> masks = list_removal_masks(rows, symbol - bit);
    accumulate_changes(rows, symbol_targets_.data(), [&](std::size_t patch) {
      return select_value((masks[rows.removals[patch]] >> bit & 1) != 0,
                          rows.targets[patch] - rows.get_removed_target(patch), 0);
    });
  });
  return std::span<const Slot>(symbol_targets_).subspan(1);
}

void SweepGraph::mask_selected_symbols(const DeltaRows& rows, std::uint32_t first_symbol) const {
  const Buffer<SymbolMask> masks = list_removal_masks(rows, first_symbol);
  accumulate_changes(rows, masks_.data(), [&](std::size_t patch) {
    const std::size_t removal = rows.removals[patch];
    return masks[removal] *
           (SymbolMask{lister_.is_target_selected[patch]} - SymbolMask{lister_.is_removal_selected[removal]});
  });
}

Buffer<std::uint16_t> SweepGraph::list_references(const Chunk& chunk) const {
  Buffer<std::uint16_t> references;
  for_each_part(chunk, [&](const DeltaRows& rows) { references.append(rows.references); });
  std::uint16_t row = 0;
  for (std::uint16_t& reference : references) reference = std::min<std::uint16_t>(reference - 1, row++);
  return references;
}

const RowTargets& SweepGraph::list_rows(const Chunk& chunk, std::span<const std::uint16_t> references,
                                        std::span<const RowOffset> rows) const {
  Buffer<bool> is_listed(references.size(), false);
  for (RowOffset row : rows) {
    while (!std::exchange(is_listed[row], true)) row = references[row];
  }
  for_each_part(
      chunk, [&](const DeltaRows& part) { lister_.list_part(part, shard_.shape.symbol_count, is_listed); });
  return lister_.lists;
}

/// The transpose of a sweep: a patch counts for its row and for each row that inherits from that.
Buffer<std::uint32_t> SweepGraph::count_predecessors() const {
  Buffer<std::uint32_t> counts(get_slot_count(), 0);
  Buffer<std::uint32_t> subtree_sizes;  // Of the base row, and then by row.
  Buffer<std::uint32_t> drop_counts;    // By removal.
  Buffer<std::uint32_t> size_changes;   // By patch: its subtree size minus that of the patch before.
  for (const Chunk& chunk : shard_.chunks) {
    subtree_sizes.assign(1 + chunk.state_count, 1);
    const std::vector<StoredPart>& parts = get_parts(chunk);
    for (auto part = parts.rbegin(); part != parts.rend(); ++part) {
      const DeltaRows rows = read_part(*part);
      size_changes.assign(rows.targets.size() + 1, 0);
      for (std::size_t row = rows.references.size(), patch = rows.targets.size(); row-- > 0;) {
        const std::uint32_t size = subtree_sizes[1 + rows.first_row + row];
        subtree_sizes[rows.references[row]] += size;
        size_changes[patch] -= size;
        patch -= rows.patch_counts[row];
        size_changes[patch] += size;
      }
      drop_counts.assign(rows.removed_targets.size(), 0);
      std::uint32_t size = 0;
      for (std::size_t patch = 0; patch < rows.targets.size(); ++patch) {
        prefetch_element(counts.data(), rows.targets, patch);
        size += size_changes[patch];
        counts[rows.targets[patch]] += select_value(rows.has_flag(patch, kAddsTarget), size, 0);
        drop_counts[rows.removals[patch]] += select_value(rows.has_flag(patch, kDropsTarget), size, 0);
      }
      for (std::size_t removal = 0; removal < drop_counts.size(); ++removal)
        counts[rows.removed_targets[removal]] -= drop_counts[removal];
    }
  }
  return counts;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
