// The sender's side of the split.
//
// A light key goes to the owner of its block, and a heavy one to a rank that its block and fingerprint
// select. If a rank has more states than one exchange may carry keys, the keys are also divided into
// *slices*, so that equal keys, and all keys of a light block, share one.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "refine/block_layout.h"
#include "refine/options.h"
#include "refine/split/spill_store.h"
#include "refine/sweep_split/key_table.h"
#include "refine/sweep_split/section_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A state with a nonzero fingerprint.
struct KeyedState {
  static constexpr unsigned kOffsetBits = 12;
  static constexpr unsigned kKeyBits = 19;

  std::uint32_t offset : kOffsetBits;  ///< The low bits of its LocalIndex.
  std::uint32_t is_duplicate : 1;      ///< Whether a lower state has the same key.
  std::uint32_t key_index : kKeyBits;
};

/// The slices from `first` up to, but not including, `end`.
struct SliceRange {
  std::uint32_t first;
  std::uint32_t end;
};

/// The keys of one rank in one round. They are combined and encoded in *pages* that fit the cache. What a
/// page keeps until the assignments arrive can spill.
class KeyPages {
 public:
  /// Receives the LocalIndex of offset 0, some touched states of a page in ascending order, and the
  /// assignments of the page's keys.
  using PageVisitor =
      absl::FunctionRef<void(std::uint32_t, std::span<const KeyedState>, std::span<const SweepAssignment>)>;

  /// The arguments outlive this object.
  KeyPages(const Shard& shard, const RefineOptions& options, const BlockLayout& layout, const SweepHash& hash,
           SpillStore& store);

  /// In a round with a closure, `values` has the value in the fingerprint of each state, until finish_keys.
  void set_values(std::span<const ClosureValue> values) { values_ = values; }

  /// Precedes add_states. If the weighted size of the new blocks reaches `limit`, their radii are arbitrary,
  /// because the messages omit them. Equal on all ranks.
  void set_radius_limit(std::uint64_t limit) { radius_limit_ = limit; }
  std::uint64_t get_radius_limit() const { return radius_limit_; }

  const SweepHash& get_hash() const { return hash_; }

  /// Adds a key for each of at most KeyTable::kMaxBatchSize states. Their `indexes` ascend over all calls,
  /// and within one differ only in KeyedState::offset.
  void add_states(std::span<const SweepKey> keys, const std::uint32_t* indexes);

  /// Follows the last add_states.
  void finish_keys();

  /// Equal on all ranks.
  std::uint32_t get_slice_count() const { return slice_count_; }
  LocalCount get_key_count() const { return key_count_; }
  LocalCount get_touched_count() const { return touched_count_; }

  /// Returns the heavy blocks of the keys in ascending order, or nothing if the announcements of a round
  /// could hardly have so many.
  std::optional<Buffer<StateId>> list_heavy_blocks() const;

  /// Appends the sections of the keys in `slices` to the `messages`, which are by receiver.
  void append_messages(SliceRange slices, std::span<Bytes> messages);

  /// Reads a section of assignments for each section of append_messages, and passes it to `complete_section`
  /// with its sender. Throws CorruptDataError.
  void read_replies(SliceRange slices, std::span<ByteReader> replies,
                    absl::FunctionRef<void(Rank, std::span<SweepAssignment>)> complete_section);

  /// Calls `visit` with all touched states, and frees the pages. Requires the replies to all slices.
  void apply_assignments(PageVisitor visit);

 private:
  struct PageSlice {
    StoredBuffer<std::byte> sections;
    Buffer<std::uint32_t> byte_offsets;  ///< In `sections`: by receiver, and then the size.
    StoredBuffer<SweepAssignment> assignments;
  };

  /// Consecutive elements of a group of states, whose indexes differ only in KeyedState::offset.
  struct StateRun {
    std::uint32_t first_index;
    std::uint32_t state_count;
  };

  /// Its keys are ordered by their *stream*: slice, receiver, and whether they are heavy.
  struct Page {
    Buffer<std::uint32_t> key_offsets;  ///< By stream, and then the key count.
    std::vector<PageSlice> slices;
    std::vector<StoredBuffer<KeyedState>> state_groups;
    Buffer<StateRun> state_runs;
  };

  std::uint32_t get_stream(std::uint32_t slice, Rank receiver) const {
    return 2 * (slice * shard_.rank_count + receiver);
  }
  /// Calls `visit(first_key, key_count)` for the sections of `page` in `slice` that go to `receiver`.
  void for_each_section(const Page& page, std::uint32_t slice, Rank receiver, auto visit) const;
  void find_streams(std::span<const SweepKey> keys);
  /// Requires heavy `keys`.
  void add_heavy_blocks(std::span<const SweepKey> keys);
  void close_page();
  Buffer<std::uint32_t> sort_by_stream();
  PageSlice encode_slice(const Page& page, std::uint32_t slice);

  const Shard& shard_;
  const BlockLayout& layout_;
  const SweepHash& hash_;
  SpillStore& store_;
  SectionCodec codec_{shard_, hash_};
  std::span<const ClosureValue> values_;
  std::uint64_t radius_limit_ = UINT64_MAX;
  std::uint32_t slice_count_;
  std::size_t max_page_key_count_;
  std::size_t max_page_state_count_;
  std::size_t max_heavy_block_count_;
  boost::unordered_flat_set<StateId> heavy_blocks_;  ///< Incomplete above `max_heavy_block_count_`.
  Buffer<StateId> heavy_block_cache_;                ///< Some of `heavy_blocks_`, by their hash.
  std::vector<Page> pages_;
  LocalCount key_count_ = 0;
  LocalCount touched_count_ = 0;
  std::uint32_t uncombined_page_count_ = 0;  ///< This many pages, from the open one on, skip the table.
  // Of the open page.
  KeyTable table_;
  std::vector<Buffer<KeyedState>> state_groups_;
  Buffer<StateRun> state_runs_;
  std::size_t page_state_count_ = 0;
  Buffer<std::uint32_t> stream_sizes_;
  Buffer<std::uint32_t>
      key_positions_;  ///< By key: its stream, and after sort_by_stream its index in their order.
  Buffer<std::uint32_t> sorted_keys_;  ///< The inverse of `key_positions_`, and padding for prefetches.
  Buffer<SweepKey> section_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
