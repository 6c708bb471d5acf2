#include "refine/partition.h"

namespace dfamin {

void MemberIndex::find_members(std::span<const Member> members, BlockId block, Buffer<Position>& positions) {
  sort_keys(std::span(entries_).subspan(sorted_count_));
  sorted_count_ = entries_.size();

  // Stale entries become end markers, which keep the list sorted and are not visited again.
  const std::uint64_t end_marker = pack_pair(block, kNoState);
  std::uint64_t* kept = std::lower_bound(entries_.begin(), entries_.end(), pack_pair(block, 0));
  std::uint64_t* const first = kept;
  std::uint64_t* const end =
      std::find_if(first, entries_.end(), [&](std::uint64_t entry) { return entry >= end_marker; });
  // Without a branch, the cache misses overlap.
  for (const std::uint64_t entry : std::span(first, end)) {
    *kept = entry;
    kept += static_cast<std::size_t>(members[get_low(entry)].block == block);
  }
  std::fill(kept, end, end_marker);
  std::transform(first, kept, std::back_inserter(positions), get_low);
}

}  // namespace dfamin
