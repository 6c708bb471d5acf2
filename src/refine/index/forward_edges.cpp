#include "refine/index/forward_edges.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kWindowsPerArray = 32;

}  // namespace

void for_each_row(const RefineContext& context, std::span<const Chunk> chunks, StateFilter is_selected,
                  absl::FunctionRef<void(LocalIndex, std::span<const StateId>)> visit) {
  for (const Chunk& chunk : chunks) {
    const DenseRows* rows = nullptr;
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      if (!is_selected(chunk.first_index.add_offset(row))) continue;
      if (rows == nullptr) rows = &context.input.unpack_chunk(chunk);
      visit(chunk.first_index.add_offset(row), rows->get_row(row));
    }
  }
}

ForwardEdges::ForwardEdges(const RefineContext& context, std::uint64_t max_memory_bytes)
    : context_(context),
      chunk_bits_(context.shard.chunk_bits),
      symbol_count_(context.shard.shape.symbol_count),
      chunks_(context.shard.chunks.size()),
      rows_(context.shard.local_state_count),
      is_listed_(chunks_.size()),
      writer_(context.shard.memory.scratch_space, "targets"),
      max_memory_bytes_(max_memory_bytes) {}

void ForwardEdges::list_chunk(std::size_t chunk_index) {
  const Chunk& chunk = context_.shard.chunks[chunk_index];
  ChunkPatches& patches = chunks_[chunk_index];
  add_chunk(context_.input, chunk, packed_);
  if (patches.symbols.empty()) inline_single_targets(chunk);
  const auto count_bytes = [&] {
    return std::span(patches.copied_targets).size_bytes() + std::span(patches.symbols).size_bytes() +
           std::span(patches.symbol_sets).size_bytes();
  };
  if (count_bytes() != 0 && memory_bytes_ + count_bytes() > max_memory_bytes_) spill_patches(patches);
  memory_bytes_ += count_bytes();
  is_listed_.set_bit(chunk_index);
  if (++listed_count_ == chunks_.size()) packed_ = {};
}

/// Does nothing if `writer_` refuses the patches.
void ForwardEdges::spill_patches(ChunkPatches& patches) {
  Bytes bytes(std::as_bytes(std::span(patches.symbol_sets)));
  const std::size_t targets_offset = bytes.size();
  bytes.append(std::as_bytes(
      std::span(patches.targets, std::max(patches.copied_targets.size(), patches.symbols.size()))));
  const std::size_t symbols_offset = bytes.size();
  bytes.append(std::as_bytes(std::span(patches.symbols)));
  std::optional<ScratchRecord> record = writer_.append_record(bytes);
  if (!record) return;
  spilled_chunks_.push_back({*std::move(record), targets_offset, symbols_offset});
  patches = {.spilled = &spilled_chunks_.back()};
  windows_.resize(3 * kWindowsPerArray);
}

template <typename Value>
const Value* ForwardEdges::read_spilled_values(const SpilledPatches& patches, std::size_t offset,
                                               std::size_t first, std::size_t count) const {
  constexpr std::size_t kArrayIndex = std::same_as<Value, SymbolSet> ? 0
                                      : std::same_as<Value, StateId> ? 1
                                                                     : 2;
  if (count == 0) return nullptr;
  offset += first * sizeof(Value);
  ScratchWindow& window =
      windows_[kArrayIndex * kWindowsPerArray + offset / ScratchRecord::kPageBytes % kWindowsPerArray];
  return reinterpret_cast<const Value*>(
      window.read_range(patches.record, offset, offset + count * sizeof(Value)));
}

std::span<const StateId> ForwardEdges::read_spilled_targets(const SpilledPatches& patches, Row row) const {
  return {read_spilled_values<StateId>(patches, patches.targets_offset, row.first_patch, row.patch_count),
          row.patch_count};
}

/// Overwrites `packed`.
void ForwardEdges::add_chunk(InputRows& input, const Chunk& chunk, PackedRows& packed) {
  const ByteSpan piece = input.get_first_piece(chunk);
  const StateId* stored_targets = piece.empty() ? nullptr : find_stored_targets(piece, symbol_count_, packed);
  if (packed.get_row_count() == chunk.state_count) get_patches(chunk.first_index).targets = stored_targets;
  if (get_patches(chunk.first_index).targets != nullptr && !add_rows(chunk, packed)) return;
  bool is_one_piece = false;
  input.for_each_piece(chunk, [&](StateId, const PackedRows& rows) {
    is_one_piece = rows.get_row_count() == chunk.state_count;
    if (is_one_piece) copy_patches(chunk, rows);
  });
  if (is_one_piece) return;
  pack_rows(input.unpack_chunk(chunk), packed);
  copy_patches(chunk, packed);
}

bool ForwardEdges::add_rows(const Chunk& chunk, const PackedRows& packed) {
  bool has_references = false;
  for (RowOffset row = 0; row < chunk.state_count; ++row) {
    const std::uint32_t first_patch = packed.patch_offsets[row];
    rows_[chunk.first_index.add_offset(row)] = {
        first_patch, static_cast<std::uint16_t>(packed.patch_offsets[row + 1] - first_patch),
        static_cast<std::uint16_t>(row - packed.references[row])};
    has_references |= packed.references[row] != row;
  }
  return has_references;
}

void ForwardEdges::copy_patches(const Chunk& chunk, const PackedRows& packed) {
  ChunkPatches& patches = get_patches(chunk.first_index);
  if (patches.targets == nullptr) {
    patches.copied_targets = packed.patch_targets;
    patches.targets = patches.copied_targets.data();
  }
  if (!add_rows(chunk, packed)) return;
  patches.symbols = packed.patch_symbols;
  patches.symbol_sets = packed.symbol_sets;
  if (inherits_few_targets(chunk)) {
    flatten_all_rows(chunk);
  } else {
    flatten_long_chains(chunk);
  }
}

/// Whether a sample shows that whole rows would take at most twice the memory of the patches. Stored targets
/// take none, so they are copied only if most rows have a reference.
bool ForwardEdges::inherits_few_targets(const Chunk& chunk) const {
  constexpr StateCount kSampleSize = 4;
  const ChunkPatches& patches = chunks_[chunk.first_index >> chunk_bits_];
  std::size_t target_count = 0;
  StateCount reference_count = 0;
  for (StateId sample = 1; sample <= kSampleSize; ++sample) {
    const LocalIndex index =
        chunk.first_index.add_offset(narrow_cast(chunk.state_count * sample / (kSampleSize + 1)));
    target_count += get_targets(index).size();
    reference_count += rows_[index].reference_distance != 0 ? 1 : 0;
  }
  const std::size_t row_bytes = target_count * chunk.state_count / kSampleSize * sizeof(StateId);
  const std::size_t patch_bytes = patches.symbols.size() * (sizeof(StateId) + sizeof(std::uint16_t));
  return row_bytes <= 2 * patch_bytes &&
         (!patches.copied_targets.empty() || 2 * reference_count > kSampleSize);
}

/// Gives a row of the chunk that is being listed its inherited patches in place of its reference.
void ForwardEdges::flatten_row(LocalIndex index) {
  ChunkPatches& patches = get_patches(index);
  if (patches.copied_targets.empty())
    patches.copied_targets.append({patches.targets, patches.symbols.size()});
  const PatchList list = collect_patches(index, [](LocalIndex) { return false; });
  rows_[index] = {narrow_cast(patches.symbols.size()), static_cast<std::uint16_t>(list.targets.size()), 0};
  patches.symbols.append(list.symbols);
  patches.copied_targets.append(list.targets);
  patches.targets = patches.copied_targets.data();
}

void ForwardEdges::flatten_all_rows(const Chunk& chunk) {
  ChunkPatches& patches = get_patches(chunk.first_index);
  const std::size_t old_count = patches.symbols.size();
  for (RowOffset row = 0; row < chunk.state_count; ++row) flatten_row(chunk.first_index.add_offset(row));
  for (Row& row : std::span(rows_).subspan(chunk.first_index, chunk.state_count))
    row.first_patch -= old_count;
  patches = {.copied_targets = Buffer<StateId>(std::span(patches.copied_targets).subspan(old_count))};
  patches.targets = patches.copied_targets.data();
}

/// Bounds the time of collect_patches. Each flattened row heads a chain of its own with several times as many
/// patches, which bounds the memory too.
void ForwardEdges::flatten_long_chains(const Chunk& chunk) {
  constexpr std::uint32_t kCostPerRow = 2;
  const std::uint32_t max_cost = 3 * symbol_count_ + 8;
  ChunkPatches& patches = get_patches(chunk.first_index);
  const std::size_t old_count = patches.symbols.size();
  Buffer<std::uint32_t> costs(chunk.state_count, 0);
  for (RowOffset offset = chunk.state_count; offset-- > 0;) {
    const Row row = rows_[chunk.first_index.add_offset(offset)];
    if (row.reference_distance == 0) continue;
    if (const std::uint32_t cost = costs[offset] + row.patch_count + kCostPerRow; cost <= max_cost) {
      costs[offset - row.reference_distance] = std::max(costs[offset - row.reference_distance], cost);
    } else {
      flatten_row(chunk.first_index.add_offset(offset));
    }
  }
  if (patches.symbols.size() == old_count) return;
  patches = ChunkPatches(patches);  // A copy has no spare capacity.
  patches.targets = patches.copied_targets.data();
}

/// Makes a step along a path cost one cache miss.
void ForwardEdges::inline_single_targets(const Chunk& chunk) {
  for (Row& row : std::span(rows_).subspan(chunk.first_index, chunk.state_count)) {
    if (row.patch_count == 1) row = {get_patches(chunk.first_index).targets[row.first_patch], 0, 0};
  }
}

ForwardEdges::PatchList ForwardEdges::collect_patches(LocalIndex index, StateFilter is_covered) const {
  thread_local std::array<StateId, kMaxSymbolCount + 1> target_memory;
  thread_local std::array<std::uint16_t, kMaxSymbolCount + 1> symbol_memory;
  StateId* const targets = target_memory.data();
  std::uint16_t* const symbols = symbol_memory.data();
  std::array<SymbolMask, kMaxSymbolCount / kSymbolsPerMask> defined_masks;
  std::fill_n(defined_masks.begin(), (symbol_count_ - 1) / kSymbolsPerMask + 1, 0);
  const ChunkPatches& patches = chunks_[index >> chunk_bits_];
  const SpilledPatches* const spilled = patches.spilled;
  const auto get_symbol_set = [&](std::size_t set) {
    return spilled == nullptr ? patches.symbol_sets[set]
                              : *read_spilled_values<SymbolSet>(*spilled, 0, set, 1);
  };
  std::size_t count = 0;
  for (Row row = rows_[index];; row = rows_[index]) {
    const PatchList own =
        spilled == nullptr ? PatchList{{patches.targets + row.first_patch, row.patch_count},
                                       {patches.symbols.data() + row.first_patch, row.patch_count}}
                           : PatchList{read_spilled_targets(*spilled, row),
                                       {read_spilled_values<std::uint16_t>(*spilled, spilled->symbols_offset,
                                                                           row.first_patch, row.patch_count),
                                        row.patch_count}};
    for (std::uint32_t patch = 0; patch < row.patch_count; ++patch) {
      const std::uint16_t symbol = own.symbols[patch];
      const SymbolSet set = symbol < symbol_count_
                                ? SymbolSet{SymbolMask{1} << symbol % kSymbolsPerMask, symbol}
                                : get_symbol_set(symbol - symbol_count_);
      SymbolMask& defined_mask = defined_masks[set.first_symbol / kSymbolsPerMask];
      targets[count] = own.targets[patch];
      symbols[count] = symbol;
      count += static_cast<std::size_t>((set.mask & ~defined_mask) != 0);
      defined_mask |= set.mask;
    }
    index = LocalIndex(index - row.reference_distance);
    if (row.reference_distance == 0 || is_covered(index)) return {{targets, count}, {symbols, count}};
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
