#pragma once

#include "base/sort.h"
#include "refine/bitmap.h"
#include "refine/split/keys.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What a round reads of each touched state, in 4 bytes beside its block.
struct BlockMembership {
  static constexpr unsigned kSizeMantissaBits = 9;

  /// See numbering.h.
  StateCount get_weighted_size() const { return StateId{size_mantissa} << size_exponent; }
  /// Rounds down.
  void set_weighted_size(StateCount size) {
    size_exponent = get_bit_width(size >> kSizeMantissaBits);
    size_mantissa = narrow_cast(size >> size_exponent);
  }

  BlockId block;
  std::uint32_t size_mantissa : kSizeMantissaBits;
  std::uint32_t state_offset : kMaxChunkBits;  ///< From the first state of its chunk.
  SizeClass size_class : 2;
  std::uint32_t size_exponent : 5;
};

/// Finds the untouched members of a block, which is needed only when they are not its largest subblock.
///
/// It uses a sorted list of the members, which is built on demand, and dropped when many states have moved
/// since. While that happens often, a wide round scans the untouched states instead.
class BlockMemberIndex {
 public:
  explicit BlockMemberIndex(std::size_t position_count) : is_touched_(position_count) {}

  /// Records that a state joined `block`, which can split. Requires that `block` is greater than all blocks
  /// at the last call of find_remainders.
  void add_member(BlockId block, Position position) {
    ++moved_count_;
    if (entries_.empty()) return;
    if (entries_.size() == entries_.capacity()) return release_memory();
    entries_.push_back({block, position});
  }

  void release_memory() { entries_ = {}; }

  /// Returns the `members` of `blocks` that have none of `keys`, in ascending order and with the
  /// index of the block as `key_index`. The amortized time is proportional to the number of touched and
  /// returned states, times a logarithm.
  Buffer<TouchedState> find_remainders(std::span<const BlockMembership> members, const RoundKeys& keys,
                                       std::span<const BlockId> blocks);

 private:
  using Entry = SortKey<BlockId, Position>;

  Buffer<TouchedState> scan_remainders(std::span<const BlockMembership> members,
                                       std::span<const BlockId> blocks) const;
  Buffer<TouchedState> look_up_remainders(std::span<const BlockMembership> members,
                                          std::span<const BlockId> blocks);
  void sort_entries(std::span<const BlockMembership> members);
  std::span<const Entry> find_entries(std::span<const BlockMembership> members, BlockId block);

  /// Empty if the list is not built. Stale if the state has since left the block.
  Buffer<Entry> entries_;
  std::size_t sorted_count_ = 0;
  std::size_t moved_count_ = 0;  ///< Since the last call of find_remainders.
  Bitmap is_touched_;            ///< Clear outside find_remainders.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
