#include "refine/index/forward_edges.h"

namespace dfamin {

void for_each_row(const RefineContext& context, std::span<const Chunk> chunks, StateFilter is_selected,
                  absl::FunctionRef<void(LocalIndex, std::span<const StateId>)> visit) {
  for (const Chunk& chunk : chunks) {
    const DenseRows* rows = nullptr;
    for (StateId row = 0; row < chunk.state_count; ++row) {
      if (!is_selected(chunk.first_index.add_offset(row))) continue;
      if (rows == nullptr) rows = &context.input.unpack_chunk(chunk);
      visit(chunk.first_index.add_offset(row), rows->get_row(row));
    }
  }
}

ForwardEdges::ForwardEdges(const RefineContext& context)
    : chunk_bits_(context.shard.chunk_bits),
      symbol_count_(context.shard.shape.symbol_count),
      rows_(context.shard.local_state_count) {
  PackedRows packed;
  for (const Chunk& chunk : context.shard.chunks) {
    const ByteSpan piece = context.input.get_first_piece(chunk);
    chunks_.push_back({piece.empty() ? nullptr : find_stored_targets(piece, symbol_count_, packed)});
    if (chunks_.back().targets != nullptr && packed.get_row_count() == chunk.state_count &&
        !add_rows(chunk, packed))
      continue;
    bool is_one_piece = false;
    context.input.for_each_piece(chunk, [&](StateId, const PackedRows& rows) {
      is_one_piece = rows.get_row_count() == chunk.state_count;
      if (is_one_piece) copy_patches(chunk, rows);
    });
    if (is_one_piece) continue;
    pack_rows(context.input.unpack_chunk(chunk), packed);
    chunks_.back().targets = nullptr;
    copy_patches(chunk, packed);
  }
}

bool ForwardEdges::add_rows(const Chunk& chunk, const PackedRows& packed) {
  bool has_references = false;
  for (StateId row = 0; row < chunk.state_count; ++row) {
    const std::uint32_t first_patch = packed.patch_offsets[row];
    rows_[chunk.first_index.add_offset(row)] = {
        first_patch, static_cast<std::uint16_t>(packed.patch_offsets[row + 1] - first_patch),
        static_cast<std::uint16_t>(row - packed.references[row])};
    has_references |= packed.references[row] != row;
  }
  return has_references;
}

void ForwardEdges::copy_patches(const Chunk& chunk, const PackedRows& packed) {
  ChunkPatches& patches = chunks_.back();
  if (patches.targets == nullptr) {
    patches.copied_targets = packed.patch_targets;
    patches.targets = patches.copied_targets.data();
  }
  if (!add_rows(chunk, packed)) return;
  patches.symbols = packed.patch_symbols;
  patches.symbol_sets = packed.symbol_sets;
  flatten_long_chains(chunk);
}

/// Bounds the time of collect_patches, by giving a few rows their inherited patches. Each of them heads a
/// chain of its own with several times as many patches, which bounds the memory too.
void ForwardEdges::flatten_long_chains(const Chunk& chunk) {
  constexpr std::uint32_t kCostPerRow = 2;
  const std::uint32_t max_cost = 3 * symbol_count_ + 8;
  ChunkPatches& patches = chunks_.back();
  Buffer<std::uint32_t> costs(chunk.state_count, 0);
  Buffer<StateId> new_targets;
  Buffer<std::uint16_t> new_symbols;
  // Descending, so that collect_patches meets no flattened row.
  for (StateId offset = chunk.state_count; offset-- > 0;) {
    const LocalIndex index = chunk.first_index.add_offset(offset);
    Row& row = rows_[index];
    if (row.reference_distance == 0) continue;
    if (const std::uint32_t cost = costs[offset] + row.patch_count + kCostPerRow; cost <= max_cost) {
      costs[offset - row.reference_distance] = std::max(costs[offset - row.reference_distance], cost);
      continue;
    }
    const PatchList list = collect_patches(index, [](LocalIndex) { return false; });
    row = {static_cast<std::uint32_t>(patches.symbols.size() + new_symbols.size()),
           static_cast<std::uint16_t>(list.targets.size()), 0};
    new_targets.append(list.targets);
    new_symbols.append(list.symbols);
  }
  if (new_targets.empty()) return;
  const auto concatenate = []<typename Value>(std::span<const Value> first, const Buffer<Value>& second) {
    Buffer<Value> values(first.size() + second.size());
    std::ranges::copy(second, std::ranges::copy(first, values.begin()).out);
    return values;
  };
  patches.copied_targets = concatenate({patches.targets, patches.symbols.size()}, new_targets);
  patches.targets = patches.copied_targets.data();
  patches.symbols = concatenate({patches.symbols.data(), patches.symbols.size()}, new_symbols);
}

ForwardEdges::PatchList ForwardEdges::collect_patches(LocalIndex index, StateFilter is_covered) const {
  thread_local std::array<StateId, kMaxSymbolCount + 1> target_memory;
  thread_local std::array<std::uint16_t, kMaxSymbolCount + 1> symbol_memory;
  StateId* const targets = target_memory.data();
  std::uint16_t* const symbols = symbol_memory.data();
  std::array<SymbolMask, kMaxSymbolCount / kSymbolsPerMask> defined_masks;
  std::fill_n(defined_masks.begin(), (symbol_count_ - 1) / kSymbolsPerMask + 1, 0);
  const ChunkPatches& patches = chunks_[index >> chunk_bits_];
  std::size_t count = 0;
  for (Row row = rows_[index];; row = rows_[index]) {
    for (std::uint32_t patch = row.first_patch; patch < row.first_patch + row.patch_count; ++patch) {
      const std::uint16_t symbol = patches.symbols[patch];
      const SymbolSet set = symbol < symbol_count_
                                ? SymbolSet{SymbolMask{1} << symbol % kSymbolsPerMask, symbol}
                                : patches.symbol_sets[symbol - symbol_count_];
      SymbolMask& defined_mask = defined_masks[set.first_symbol / kSymbolsPerMask];
      targets[count] = patches.targets[patch];
      symbols[count] = symbol;
      count += static_cast<std::size_t>((set.mask & ~defined_mask) != 0);
      defined_mask |= set.mask;
    }
    index = LocalIndex(index - row.reference_distance);
    if (row.reference_distance == 0 || is_covered(index)) return {{targets, count}, {symbols, count}};
  }
}

}  // namespace dfamin
