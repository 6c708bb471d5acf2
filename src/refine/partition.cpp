#include "refine/partition.h"

namespace dfamin {

void MemberIndex::find_members(std::span<const Member> members, BlockId block, Buffer<Position>& positions) {
  sort_keys(std::span(entries_).subspan(sorted_count_));
  sorted_count_ = entries_.size();

  // Stale entries become end markers, which keep the list sorted and are not visited again.
  const std::uint64_t end_marker = pack_pair(block, kNoState);
  std::uint64_t* kept = std::lower_bound(entries_.begin(), entries_.end(), pack_pair(block, 0));
  std::uint64_t* entry = kept;
  for (; entry != entries_.end() && *entry < end_marker; ++entry) {
    if (members[get_low(*entry)].block != block) continue;
    positions.push_back(get_low(*entry));
    *kept++ = *entry;
  }
  std::fill(kept, entry, end_marker);
}

}  // namespace dfamin
