#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "refine/bitmap.h"
#include "refine/context.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

using StateFilter = absl::FunctionRef<bool(LocalIndex)>;

/// Calls `visit(index, targets)` with the row of each selected state of `chunks`, in ascending order. Decodes
/// only the chunks that have one.
void for_each_row(const RefineContext& context, std::span<const Chunk> chunks, StateFilter is_selected,
                  absl::FunctionRef<void(LocalIndex, std::span<const StateId>)> visit);

/// The targets of the states of this rank, for searches that ignore symbols.
///
/// The rows stay in the form of patches (rows/packed_rows.h), at 8 bytes a state and 6 a patch. A search
/// seldom needs the inherited targets of a row: they are also targets of its reference, and so are of no
/// interest if that state is *covered*, which means that the search makes at least as good an offer from it.
///
/// Patches that do not fit in memory are in a scratch file, and reading them throws ScratchError. Not
/// thread-safe, not even for reading.
class ForwardEdges {
 public:
  /// Refers to the stored targets of `context.input` where it can, and keeps up to `max_memory_bytes` of
  /// other patches in memory.
  ForwardEdges(const RefineContext& context, std::uint64_t max_memory_bytes);

  /// Lists the edges of the chunk of a state, unless they are listed. Must precede all other calls for it.
  void list_edges(LocalIndex index) {
    if (!is_listed_.test_bit(index >> chunk_bits_)) [[unlikely]]
      list_chunk(index >> chunk_bits_);
  }

  /// Of the patches.
  std::uint64_t get_memory_bytes() const { return memory_bytes_; }

  /// Returns the targets of a state, without those that it inherits from or through a state for which
  /// `is_covered(index)` holds. Their order and repetitions depend on how the rows were packed, and their
  /// number is at most `symbol_count`. The result is valid until the calling thread's next call.
  template <typename IsCovered>
  std::span<const StateId> get_targets(LocalIndex index, IsCovered is_covered) const {
    const std::uint32_t distance = rows_[index].reference_distance;
    if (distance == 0 || is_covered(LocalIndex(index - distance))) return get_patch_targets(index);
    return collect_patches(index, is_covered).targets;
  }

  std::span<const StateId> get_targets(LocalIndex index) const {
    return get_targets(index, [](LocalIndex) { return false; });
  }

  static constexpr std::size_t kGroupSize = 32;

  /// Prefetches what get_targets reads for the first kGroupSize `indexes`. Their cache misses overlap.
  template <typename IsCovered>
  [[gnu::always_inline]] void prefetch_group(std::span<const LocalIndex> indexes,
                                             IsCovered is_covered) const {
    std::array<LocalIndex, kGroupSize> group;
    std::size_t count = std::min(indexes.size(), kGroupSize);
    for (std::size_t offset = 0; offset < count; ++offset) prefetch_row(group[offset] = indexes[offset]);
    for (bool is_inherited = false; count > 1; is_inherited = true) {
      for (const LocalIndex index : std::span(group).first(std::exchange(count, 0))) {
        const LocalIndex reference(index - rows_[index].reference_distance);
        const bool inherits = reference != index && !is_covered(reference);
        prefetch_targets(index);
        if ((inherits || is_inherited) && chunks_[index >> chunk_bits_].spilled == nullptr)
          __builtin_prefetch(chunks_[index >> chunk_bits_].symbols.data() + rows_[index].first_patch);
        if (inherits) prefetch_row(group[count++] = reference);
      }
    }
  }

  // GCC drops a call of a function that only prefetches. prefetch_targets reads what prefetch_row prefetches.
  [[gnu::always_inline]] void prefetch_row(LocalIndex index) const { __builtin_prefetch(&rows_[index]); }
  [[gnu::always_inline]] void prefetch_targets(LocalIndex index) const {
    if (chunks_[index >> chunk_bits_].spilled != nullptr) [[unlikely]]
      return;
    const std::span<const StateId> targets = get_patch_targets(index);
    for (std::size_t offset = 0; offset < targets.size(); offset += 16) __builtin_prefetch(&targets[offset]);
    __builtin_prefetch(targets.data() + targets.size());
  }

 private:
  struct Row {
    StateId first_patch;  ///< In its chunk. If the other fields are 0, the only target instead.
    std::uint16_t patch_count;
    std::uint16_t reference_distance;  ///< 0 if the row has no reference.
  };

  /// The arrays of ChunkPatches in one record: the symbol sets, the targets and the symbols.
  struct SpilledPatches {
    ScratchRecord record;
    std::size_t targets_offset;
    std::size_t symbols_offset;
  };

  /// Of several patches with one symbol, the first one of the row, or else of the nearest reference, counts.
  struct ChunkPatches {
    const StateId* targets = nullptr;         ///< In the stored rows, or in `copied_targets`.
    const SpilledPatches* spilled = nullptr;  ///< If set, the other fields are empty.
    Buffer<StateId> copied_targets;
    Buffer<std::uint16_t> symbols;  ///< As in PackedRows. Empty if no row has a reference.
    Buffer<SymbolSet> symbol_sets;
  };

  struct PatchList {
    std::span<const StateId> targets;
    std::span<const std::uint16_t> symbols;
  };

  std::span<const StateId> get_patch_targets(LocalIndex index) const {
    const Row& row = rows_[index];
    if ((row.patch_count | row.reference_distance) == 0) return {&row.first_patch, 1};
    const ChunkPatches& patches = chunks_[index >> chunk_bits_];
    if (patches.spilled != nullptr) [[unlikely]]
      return read_spilled_targets(*patches.spilled, row);
    return {patches.targets + row.first_patch, row.patch_count};
  }

  /// Returns `count` elements from index `first` of the array at `offset`, until the next read of a `Value`.
  template <typename Value>
  const Value* read_spilled_values(const SpilledPatches& patches, std::size_t offset, std::size_t first,
                                   std::size_t count) const;
  std::span<const StateId> read_spilled_targets(const SpilledPatches& patches, Row row) const;
  ChunkPatches& get_patches(LocalIndex index) { return chunks_[index >> chunk_bits_]; }
  void list_chunk(std::size_t chunk_index);
  void spill_patches(ChunkPatches& patches);
  PatchList collect_patches(LocalIndex index, StateFilter is_covered) const;
  void add_chunk(InputRows& input, const Chunk& chunk, PackedRows& packed);
  /// Returns whether some row has a reference.
  bool add_rows(const Chunk& chunk, const PackedRows& packed);
  void copy_patches(const Chunk& chunk, const PackedRows& packed);
  bool inherits_few_targets(const Chunk& chunk) const;
  void flatten_row(LocalIndex index);
  void flatten_all_rows(const Chunk& chunk);
  void inline_single_targets(const Chunk& chunk);
  void flatten_long_chains(const Chunk& chunk);

  const RefineContext& context_;
  unsigned chunk_bits_;
  std::uint32_t symbol_count_;
  std::vector<ChunkPatches> chunks_;
  IndexedBuffer<LocalIndex, Row> rows_;
  Bitmap is_listed_;  ///< By chunk.
  ScratchWriter writer_;
  std::uint64_t max_memory_bytes_;
  PackedRows packed_;  ///< Reused by add_chunk, until all chunks are listed.
  std::size_t listed_count_ = 0;
  std::uint64_t memory_bytes_ = 0;
  std::deque<SpilledPatches> spilled_chunks_;
  mutable std::vector<ScratchWindow> windows_;  ///< A direct-mapped cache of pages for each type of value.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
