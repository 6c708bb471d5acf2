// The receiver's side of the split: merges the keys of one exchange into subblocks, without sorting them.
#pragma once

#include "refine/sweep_split/heavy_tallies.h"
#include "refine/sweep_split/key_table.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The touched members of one block that have one fingerprint.
struct SweepSubblock {
  StateId first_state;  ///< The least member.
  StateCount weighted_size;
  ChildIndex
      child_index;  ///< 0 if it retains the block's number. In a heavy block, 1 until the owner decides.
  Radius radius;
  CompactRank source;  ///< The rank of `first_state`.
};

struct HeavySubblock {
  std::uint32_t index;  ///< In FoundSubblocks::subblocks.
  HeavyPosition position;
};

struct FoundSubblocks {
  Buffer<std::uint32_t> key_subblocks;  ///< For each key, an index into `subblocks`.
  Buffer<SweepSubblock> subblocks;
  Buffer<HeavySubblock> heavy_subblocks;
  StateCount renumbered_size = 0;  ///< Of the new blocks of light blocks.
};

/// Most keys of a light block have the fingerprint of its first key. Until find_subblocks, the block's
/// element of the BlockTable therefore points to that one. Only other keys need a hash table.
class SubblockFinder {
 public:
  /// `block_sizes` are those of the BlockTable.
  explicit SubblockFinder(std::span<StateId> block_sizes) : block_sizes_(block_sizes) {}

  /// Takes a result of SectionCodec::read_keys, and overwrites it. Throws CorruptDataError.
  void add_keys(std::span<SweepKey> keys);

  /// Requires all keys of each light block. Updates the sizes of those, and adds the others to `tallies`.
  FoundSubblocks find_subblocks(HeavyTallies& tallies) &&;

 private:
  struct LightBlock {
    SweepKey first_subblock;
    std::uint32_t untouched_size;  ///< Counts all subblocks but the first.
    std::uint32_t preferred;       ///< A reference to a subblock, see is_preferred_subblock.
  };

  void add_light_keys(std::span<SweepKey> batch, std::uint32_t* references);
  const SweepKey& get_subblock(std::uint32_t reference);

  std::span<StateId> block_sizes_;
  Buffer<LightBlock> light_blocks_;
  /// The subblocks of heavy blocks, and the further ones of light blocks, whose SweepKey::block is an index
  /// into `light_blocks_`.
  KeyTable table_;
  /// For each key, a *reference* to its subblock: an index into `light_blocks_`, or into `table_` plus a
  /// flag.
  Buffer<std::uint32_t> references_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
