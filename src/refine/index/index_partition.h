#pragma once

#include "refine/index/paged_buckets.h"
#include "refine/index/run_format.h"
#include "rows/ids.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The entries of an edge index whose targets agree in their high bits, sorted by target. A directory has a
/// *slot* for each range of targets, so an entry needs only the few bits that tell those apart. The entries
/// are as narrow as that allows: 5 or 6 bytes for most inputs. They are in memory or in a scratch file.
///
/// All targets in this interface are relative to the first target of the partition.
class IndexPartition {
 public:
  struct Layout {
    RunFormat format;
    unsigned target_bits = 0;  ///< The partition has 2^target_bits targets.
    /// With this many entries or more, each target gets its own slot, which saves the search.
    std::size_t min_direct_count = 0;
    std::size_t entries_per_slot = 0;  ///< The upper limit of their mean.
  };

  /// A binary search for the entries of a target. Several can advance in lockstep, without branches.
  struct Search {
    /// Requires `count` > 1.
    void halve_range() {
      const std::uint32_t half = count / 2;
      first = first + (half & -static_cast<std::uint32_t>((first[half - 1] & key_mask) < key));
      count -= half;
    }
    /// Whether `first` is the first entry of the target. Requires `count` <= 1.
    bool is_found() const { return count != 0 && (first[0] & key_mask) == key; }

    EntryPointer first;
    std::uint64_t key;
    std::uint64_t key_mask;
    std::uint32_t count;
  };

  /// Receives consecutive entries and their targets, or only their number.
  using TargetVisitor = absl::FunctionRef<void(EntryPointer, std::span<const StateId>)>;
  using EntryVisitor = absl::FunctionRef<void(EntryPointer, std::size_t)>;

  /// The form in which the constructor takes a run. `packed_run` is from RunFormat::pack_run.
  static RunKey make_sort_key(StateId target, unsigned target_bits, std::uint64_t packed_run) {
    return RunKey{target} << (kRunKeyBits - target_bits) | packed_run;
  }

  /// `buffer` is working memory.
  IndexPartition(const BucketContent& sort_keys, const Layout& layout, Buffer<RunKey>& buffer);

  /// Returns a partition whose entries are spilled to `writer`, or nothing if the disk refuses a write. Holds
  /// about `max_key_count` of `sort_keys` in memory, and the others in `space`.
  static std::optional<IndexPartition> sort_on_disk(const BucketContent& sort_keys, const Layout& layout,
                                                    std::size_t max_key_count, ScratchSpace* space,
                                                    ScratchWriter& writer);

  /// Moves the entries to `writer`, unless it refuses them.
  void spill_entries(ScratchWriter& writer);

  bool is_spilled() const { return spilled_ != nullptr; }
  std::uint32_t get_entry_count() const { return directory_.back(); }
  std::size_t get_memory_bytes() const { return entries_.size() + std::span(directory_).size_bytes(); }

  void prefetch_slot(StateId target) const { prefetch_to_l2(&directory_[target >> slot_bits_]); }

  /// Requires that the partition is not spilled.
  Search start_search(StateId target) const {
    const std::uint32_t* slot = &directory_[target >> slot_bits_];
    return {EntryPointer{entries_.data(), entry_bytes_} + slot[0],
            std::uint64_t{target} << target_shift_ & get_key_mask(), get_key_mask(), slot[1] - slot[0]};
  }

  // The entries of a spilled partition are valid until `window` is used again. Reading throws ScratchError.

  /// Visits the entries of the targets [`first_target`, `end_target`) in blocks.
  void visit_targets(StateId first_target, StateId end_target, ScratchWindow& window,
                     TargetVisitor visit) const;

  /// Visits all entries in blocks.
  void visit_entries(ScratchWindow& window, EntryVisitor visit) const;

 private:
  static constexpr std::size_t kSentinelBytes = 8;

  /// Chooses the format, and has neither entries nor a directory.
  IndexPartition(std::size_t entry_count, const Layout& layout);

  std::uint64_t get_key_mask() const { return ((std::uint64_t{1} << slot_bits_) - 1) << target_shift_; }

  /// The entry at `end` is readable too.
  EntryPointer read_entries(std::size_t first, std::size_t end, ScratchWindow& window) const {
    if (!spilled_) return {entries_.data() + first * entry_bytes_, entry_bytes_};
    return {window.read_range(*spilled_, first * entry_bytes_, end * entry_bytes_ + kSentinelBytes),
            entry_bytes_};
  }

  void scatter_entries(const BucketContent& sort_keys, unsigned target_bits, unsigned ignored_bits);
  void flag_first_entries();

  Bytes entries_;
  Buffer<std::uint32_t> directory_;  ///< The first entry of each slot, and the entry count.
  std::unique_ptr<const ScratchRecord> spilled_;
  std::uint8_t target_shift_;
  std::uint8_t slot_bits_ = 0;  ///< A slot has 2^slot_bits_ targets.
  std::uint8_t entry_bytes_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
