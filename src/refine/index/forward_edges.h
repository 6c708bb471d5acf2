#pragma once

#include <absl/functional/function_ref.h>

#include "refine/context.h"
#include "shard/lookup.h"

namespace dfamin {

using StateFilter = absl::FunctionRef<bool(LocalIndex)>;

/// Calls `visit(index, targets)` with the row of each selected state of `chunks`, in ascending order. Decodes
/// only the chunks that have one.
void for_each_row(const RefineContext& context, std::span<const Chunk> chunks, StateFilter is_selected,
                  absl::FunctionRef<void(LocalIndex, std::span<const StateId>)> visit);

/// Appends the targets of `row` to `targets`, without the repetitions within each 64 symbols unless those
/// look random.
void append_distinct_targets(std::span<const StateId> row, Buffer<StateId>& targets);

// GCC drops a call of a function that only prefetches.
[[gnu::always_inline]] inline void prefetch_targets(std::span<const StateId> targets) {
  for (std::size_t offset = 0; offset < targets.size(); offset += 16) __builtin_prefetch(&targets[offset]);
  __builtin_prefetch(&targets.back());
}

/// The targets, with few repetitions, of the states of this rank, for searches that ignore symbols.
class ForwardEdges {
 public:
  /// Refers to the stored targets of `context.input` where it can. Their order and
  /// repetitions depend on how the rows were packed.
  explicit ForwardEdges(const RefineContext& context);

  /// The result is valid until the calling thread's next call.
  std::span<const StateId> get_targets(LocalIndex index) const {
    const Row& row = rows_[index];
    if (row.count == 1) return {&row.offset_or_target, 1};
    const auto& bases = chunk_bases_[index >> context_.shard.chunk_bits];
    if (row.source == kDerived) [[unlikely]]
      return derive_row(bases[kCopied], row);
    return {bases[row.source] + row.offset_or_target, row.count};
  }

  /// Prefetches what get_targets reads.
  void prefetch_row(LocalIndex index) const { __builtin_prefetch(&rows_[index]); }

 private:
  /// A *derived* row is stored among the copied targets as the offset and size of a full row, and pairs of a
  /// symbol and a target that differ from it. So a wide alphabet does not multiply the memory.
  enum Source : std::uint16_t { kCopied, kStored, kDerived };

  struct Row {
    std::uint16_t count = 0;  ///< Of words.
    Source source = kCopied;
    /// Into the targets of the chunk. A single target is stored here, so a step along a path is one cache
    /// miss.
    StateId offset_or_target = 0;
  };

  static Row make_row(std::span<const StateId> targets, Source source, std::uint32_t offset) {
    return {static_cast<std::uint16_t>(targets.size()), source, targets.size() == 1 ? targets[0] : offset};
  }
  static Row copy_row(std::span<const StateId> row, Buffer<StateId>& targets);
  /// Returns `row` relative to the full row at `base_offset`, or as a full row that then becomes
  /// `base_offset`.
  static Row add_wide_row(std::span<const StateId> row, std::uint32_t& base_offset, Buffer<StateId>& targets);
  static std::span<const StateId> derive_row(const StateId* copied_targets, Row row);
  /// Returns the number of rows that `stored_targets` defines without a reference.
  StateId add_stored_rows(LocalIndex first_index, const PackedRows& packed, const StateId* stored_targets);
  void copy_missing_rows(LocalIndex first_index, const PackedRows& packed, DenseRows& unpacked,
                         Buffer<StateId>& targets);
  void finish_chunk(std::span<const StateId> copied_targets, const StateId* stored_targets);

  const RefineContext& context_;
  std::vector<Buffer<StateId>> copied_targets_;             ///< By chunk.
  std::vector<std::array<const StateId*, 2>> chunk_bases_;  ///< By chunk and Source.
  Buffer<Row> rows_;                                        ///< By local index.
};

}  // namespace dfamin
