#pragma once

#include "shardfile/shard_file.h"

namespace dfamin {

/// The index of an ID in an array of distinct IDs: an immutable hash table with linear probing.
class IdIndex {
 public:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;
  static constexpr std::size_t kBytesPerId = 24;

  /// The indexes of the two IDs of a TransitionRecord.
  struct Endpoints {
    std::uint32_t source;
    std::uint32_t target;
  };

  /// Requires fewer than kAbsent `ids`.
  IdIndex(std::span<const UserId> ids, unsigned thread_count);

  /// Returns kAbsent if `id` is not in the array.
  std::uint32_t find_index(UserId id) const { return probe_slots(id, get_first_slot(id)); }

  /// Replaces `indexes` by find_index of each of `ids`, and overlaps the cache misses.
  void find_indexes(std::span<const UserId> ids, Buffer<std::uint32_t>& indexes) const;

  /// Replaces `endpoints` by one element for each of `records`, and overlaps the cache misses.
  void find_endpoints(std::span<const TransitionRecord> records, Buffer<Endpoints>& endpoints) const;

 private:
  struct Slot {
    PackedUint64 id;
    std::uint32_t index;  ///< kAbsent in an empty slot.
  };

  std::size_t get_first_slot(UserId id) const;
  std::size_t get_next_slot(std::size_t slot) const { return slot + 1 == slots_.size() ? 0 : slot + 1; }
  std::uint32_t probe_slots(UserId id, std::size_t slot) const;

  std::uint64_t seed_;  ///< Random, so that no input is slow in every run.
  Buffer<Slot> slots_;
};

}  // namespace dfamin
