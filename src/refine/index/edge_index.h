#pragma once

#include <array>
#include <vector>

#include "refine/blocks.h"
#include "refine/index/edge_runs.h"
#include "refine/index/index_partition.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The transitions of some chunks, as runs (edge_runs.h) sorted by target. Independent of the
/// placement, so that it outlives an epoch. Not thread-safe, not even for reading.
///
/// The high bits of a target select an IndexPartition. Each is sorted by itself, in the cache. Those that do
/// not fit the rank's memory are in a scratch file, and reading them throws ScratchError. A visitor must not
/// read the index that calls it.
class EdgeIndex {
 public:
  using Run = IndexedRun;

  struct MemoryLimits {
    std::uint64_t unsorted_bytes;  ///< For the runs during the construction.
    std::uint64_t index_bytes;     ///< For the result. The directories stay in memory even beyond it.
  };

  /// Only orders the rows. The members that concern entries or symbol sets require build_entries.
  EdgeIndex(const Shard& shard, InputRows& input, std::span<const Chunk> chunks);

  /// A later call only spills what exceeds its `limits`.
  void build_entries(const Shard& shard, InputRows& input, MemoryLimits limits);

  /// Chunk i of this list has the positions from i * chunk size on.
  std::span<const StateId> get_chunk_starts() const { return chunk_starts_; }
  std::size_t get_position_count() const { return chunk_starts_.size() << chunk_bits_; }
  /// For each used position, the offset of its state in the chunk.
  std::span<const std::uint16_t> get_row_order() const { return row_order_; }
  /// Returns kNoState for the unused positions of the automaton's last chunk.
  StateId get_state(std::size_t position) const {
    return position < row_order_.size() ? chunk_starts_[position >> chunk_bits_] + row_order_[position]
                                        : kNoState;
  }
  std::span<const SymbolSet> get_symbol_sets() const { return symbol_sets_; }
  std::size_t get_partition_count() const { return partitions_.size(); }
  std::uint64_t get_entry_count() const { return entry_count_; }
  std::uint64_t get_memory_bytes() const { return memory_bytes_; }

  /// Calls `visit(target, run)` for each run into the `state` of each of `targets`. A spilled index is
  /// fastest if they ascend.
  template <typename Target, typename Visit>
  void for_each_run(std::span<const Target> targets, Visit visit) const {
    const RunFormat format = format_;
    std::array<StateId, kMaxLookupCount> states;
    std::array<IndexPartition::Search, kMaxLookupCount> searches;
    for (std::size_t count = 0; !targets.empty(); targets = targets.subspan(count)) {
      count = std::min(targets.size(), kMaxLookupCount);
      for (std::size_t index = 0; index < count; ++index) states[index] = targets[index].state;
      const std::uint64_t spilled_mask = search_in_memory(std::span(states).first(count), searches.data());
      for (std::size_t index = 0; index < count; ++index) {
        if ((spilled_mask >> index & 1) != 0) [[unlikely]] {
          // The entries of a hot target may exceed the memory, so they are read in blocks.
          for_each_run(states[index], states[index] + 1,
                       [&](StateId, Run run) { visit(targets[index], run); });
          continue;
        }
        if (!searches[index].is_found()) continue;
        EntryPointer entry = searches[index].first;
        do {
          visit(targets[index], format.get_run(entry));
          entry = entry + 1;
        } while (!entry.starts_target());
      }
    }
  }

  /// Calls `visit(target, run)` for each run into [`first_target`, `end_target`), in ascending order of
  /// target.
  template <typename Visit>
  void for_each_run(StateId first_target, StateId end_target, Visit visit) const {
    const std::uint64_t size = std::uint64_t{1} << target_bits_;
    for (std::uint64_t base = first_target / size * size; base < end_target; base += size) {
      partitions_[base / size].visit_targets(
          to_id(std::max<std::uint64_t>(first_target, base) - base), to_id(std::min(end_target - base, size)),
          window_, [&](EntryPointer entries, std::span<const StateId> targets) {
            const RunFormat format = format_;
            for (std::size_t index = 0; index < targets.size(); ++index)
              visit(static_cast<StateId>(base + targets[index]), format.get_run(entries + index));
          });
    }
  }

  /// The fastest sweep: visits all entries in ascending order of target, in the format of get_format.
  void for_each_entry_block(IndexPartition::EntryVisitor visit) const {
    for (const IndexPartition& partition : partitions_) partition.visit_entries(window_, visit);
  }
  RunFormat get_format() const { return format_; }

 private:
  static constexpr std::size_t kMaxLookupCount = 64;

  /// Completes a search for each of `targets`, with overlapping cache misses. Returns a mask of those that it
  /// skipped because their partition is spilled.
  std::uint64_t search_in_memory(std::span<const StateId> targets, IndexPartition::Search* searches) const;

  StateId get_relative_target(StateId target) const { return target & ((StateId{1} << target_bits_) - 1); }
  /// Returns the sort keys of each partition, and sets `symbol_sets_`.
  PagedBuckets list_runs(const Shard& shard, InputRows& input, std::uint64_t max_memory_bytes);

  unsigned chunk_bits_;
  unsigned position_bits_;
  unsigned target_bits_ = 0;
  RunFormat format_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t memory_bytes_ = 0;
  std::vector<IndexPartition> partitions_;
  Buffer<StateId> chunk_starts_;
  Buffer<std::uint16_t> row_order_;
  Buffer<SymbolSet> symbol_sets_;  ///< Starts with the single symbols.
  mutable ScratchWindow window_;
};

/// Makes `indexes` cover exactly the chunks of `shard`: drops each index that has a chunk of another rank,
/// and adds one for the chunks that are then missing.
void update_edge_indexes(const Shard& shard, InputRows& input, std::vector<EdgeIndex>& indexes);

/// Builds the entries that `indexes` lack, and spills those that would leave under `reserved_bytes_per_state`
/// of the budget.
void build_edge_entries(const Shard& shard, InputRows& input, std::span<EdgeIndex> indexes,
                        std::uint64_t reserved_bytes_per_state = kRoundBytesPerState);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
