#pragma once

#include "refine/sweep/delta_rows.h"
#include "refine/sweep/index_list.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collects the targets of a rank, and then maps them to slots. A chunk of targets has a sorted list, or a
/// bitmap if that is dense or memory allows it.
class SlotTable {
 public:
  explicit SlotTable(const Shard& shard);

  void add_targets(std::span<const StateId> targets);

  /// Call it once, after add_targets. No run spans two chunks. Returns the ghosts in the order of their
  /// slots: by owner, then by state. Throws std::length_error if a Slot cannot number them.
  IndexList<StateId> assign_slots();

  /// Requires that `targets` were added.
  void find_slots(std::span<const StateId> targets, Buffer<Slot>& slots) const;

 private:
  static constexpr unsigned kWordBits = 32;

  struct Word {
    std::uint32_t bits;
    Slot first_slot;
  };
  struct TargetChunk {
    StateId first_state = 0;
    Slot first_slot = 0;              ///< Of `offsets`.
    std::uint32_t max_list_size = 0;  ///< At this size, `offsets` is compacted.
    Buffer<Word> words;               ///< The bitmap. If it is empty, `offsets` has the targets.
    Buffer<std::uint16_t> offsets;
  };

  TargetChunk& add_chunk(StateId first_state);
  void add_to_list(StateId target);
  void convert_to_bitmap(TargetChunk& chunk);
  /// Also sets the slots of `chunk`.
  void append_ghosts(TargetChunk& chunk, IndexList<StateId>& ghosts) const;

  const Shard& shard_;
  std::uint32_t word_count_;  ///< Of a bitmap.
  std::int64_t spare_bitmap_count_;
  Buffer<std::uint32_t> chunk_indexes_;  ///< By chunk of the automaton: an index into `chunks_`, or 0.
  std::vector<TargetChunk> chunks_;      ///< An empty one, the shard's, and then those of other ranks.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
