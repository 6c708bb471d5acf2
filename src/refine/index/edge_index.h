#pragma once

#include <array>
#include <vector>

#include "refine/blocks.h"
#include "refine/index/edge_runs.h"
#include "refine/index/paged_buckets.h"

namespace dfamin {

/// The transitions of some chunks, as runs (edge_runs.h) sorted by target. Independent of the
/// placement, so that it outlives an epoch.
///
/// A run is one 64-bit entry: the low bits of its target, its first position, its length and its symbol
/// set. The high bits of the target select one of up to about 1,024 partitions. Each partition is sorted by
/// itself, in the cache, and has a directory in proportion to its size.
class EdgeIndex {
 public:
  using Entry = std::uint64_t;

  /// Small enough for a hot loop to keep in registers.
  struct EntryFormat {
    std::uint32_t get_position(Entry entry) const { return (entry >> position_shift) & position_mask; }
    std::uint32_t get_symbol_set(Entry entry) const { return (entry >> kLengthBits) & set_mask; }
    static std::uint32_t get_length(Entry entry) { return (entry & (kMaxLength - 1)) + 1; }

    /// Requires that `entry` is in the partition of `target`.
    bool has_target(Entry entry, StateId target) const {
      return (entry ^ Entry{target} << target_shift) < Entry{1} << target_shift;
    }

    /// Requires that both are in one partition.
    bool has_same_target(Entry left, Entry right) const { return (left ^ right) >> target_shift == 0; }

    /// No entry of `target` is greater.
    Entry get_last_entry(StateId target) const { return ((Entry{target} + 1) << target_shift) - 1; }

    unsigned target_shift;
    unsigned position_shift;
    std::uint32_t position_mask;
    std::uint32_t set_mask;
  };

  /// Only orders the rows. The members that concern entries or symbol sets require build_entries.
  EdgeIndex(const Shard& shard, InputRows& input, std::span<const Chunk> chunks);

  /// Has no effect the second time.
  void build_entries(const Shard& shard, InputRows& input);

  /// Chunk i of this list has the positions from i * chunk size on.
  std::span<const StateId> get_chunk_starts() const { return chunk_starts_; }
  std::size_t get_position_count() const { return chunk_starts_.size() << chunk_bits_; }
  /// Returns kNoState for the unused positions of the automaton's last chunk.
  StateId get_state(std::size_t position) const {
    return position < row_order_.size() ? chunk_starts_[position >> chunk_bits_] + row_order_[position]
                                        : kNoState;
  }
  EntryFormat get_format() const { return format_; }
  std::span<const SymbolSet> get_symbol_sets() const { return symbol_sets_; }
  std::uint64_t get_entry_count() const { return entry_count_; }

  static constexpr std::size_t kMaxLookupCount = 64;

  /// For the state of each of up to kMaxLookupCount `changes`, sets the element of `ranges` to a range that
  /// starts with all its entries, and prefetches them. The cache misses of the lookups overlap.
  void find_entries(std::span<const Change> changes, std::span<const Entry>* ranges) const;

  /// The transitions on a set of symbols from the states at the positions [`first`, `end`).
  struct Run {
    std::uint32_t first;
    std::uint32_t end;
    std::uint32_t symbol_set;  ///< An index into get_symbol_sets.
  };

  /// Calls `visit(target, run)` for each run into the `state` of each of `targets`.
  template <typename Target, typename Visit>
  void for_each_run(std::span<const Target> targets, Visit visit) const {
    std::array<Change, kMaxLookupCount> changes;
    std::array<std::span<const Entry>, kMaxLookupCount> ranges;
    for (std::size_t count = 0; !targets.empty(); targets = targets.subspan(count)) {
      count = std::min(targets.size(), kMaxLookupCount);
      for (std::size_t index = 0; index < count; ++index) changes[index].state = targets[index].state;
      find_entries(std::span(changes).first(count), ranges.data());
      for (std::size_t index = 0; index < count; ++index) {
        for (const Entry entry : ranges[index]) {
          if (!format_.has_target(entry, targets[index].state)) break;
          visit(targets[index], get_run(entry));
        }
      }
    }
  }

  /// Calls `visit(target, run)` for each run into [`first_target`, `end_target`), in ascending order of
  /// target.
  template <typename Visit>
  void for_each_run(StateId first_target, StateId end_target, Visit visit) const {
    for (StateId index = first_target >> target_bits_; index <= (end_target - 1) >> target_bits_; ++index) {
      for (const Entry entry : select_entries(index, first_target, end_target))
        visit(get_target(index, entry), get_run(entry));
    }
  }

  /// Appends `pack_pair(target, in_degree)` for each distinct target in [first_target, end_target), in
  /// ascending order. The in-degree counts the transitions of this index, up to 2^32 - 1.
  void list_targets(StateId first_target, StateId end_target, Buffer<std::uint64_t>& targets) const;

  /// Calls `visit` with the entries of each partition. Together they ascend by target.
  void for_each_partition(auto visit) const {
    for (const Partition& partition : partitions_) visit(std::span<const Entry>(partition.entries));
  }

 private:
  static constexpr unsigned kLengthBits = 7;
  static constexpr std::uint32_t kMaxLength = 1U << kLengthBits;

  struct Partition {
    Buffer<Entry> entries;
    Buffer<std::uint32_t> directory;  ///< Offsets into `entries`, by the leading bits of the entry.
    unsigned directory_shift = 0;     ///< The target bits that the directory does not resolve.
  };
  class SymbolSetIds;

  StateId get_target(StateId partition_index, Entry entry) const {
    return partition_index << target_bits_ | entry >> format_.target_shift;
  }
  Run get_run(Entry entry) const {
    const std::uint32_t first = format_.get_position(entry);
    return {first, first + EntryFormat::get_length(entry), format_.get_symbol_set(entry)};
  }
  std::span<const Entry> select_entries(StateId partition_index, StateId first_target,
                                        StateId end_target) const;
  const std::uint32_t* find_slot(StateId target) const {
    const Partition& partition = partitions_[target >> target_bits_];
    return &partition.directory[(target & ((StateId{1} << target_bits_) - 1)) >> partition.directory_shift];
  }
  void add_runs(std::span<const EdgeRun> runs, std::uint32_t base_position, SymbolSetIds& set_ids,
                PagedBuckets& buckets) const;
  Partition sort_partition(std::span<const PagedBuckets::Page> pages, Partition& scratch) const;

  unsigned chunk_bits_;
  unsigned target_bits_ = 0;
  EntryFormat format_{};
  std::uint64_t entry_count_ = 0;
  std::vector<Partition> partitions_;
  Buffer<StateId> chunk_starts_;
  Buffer<std::uint16_t> row_order_;  ///< For each position, the offset of its state in the chunk.
  Buffer<SymbolSet> symbol_sets_;    ///< Starts with the single symbols.
};

/// Makes `indexes` cover exactly the chunks of `shard`: drops each index that has a chunk of another rank,
/// and adds one for the chunks that are then missing.
void update_edge_indexes(const Shard& shard, InputRows& input, std::vector<EdgeIndex>& indexes);

}  // namespace dfamin
