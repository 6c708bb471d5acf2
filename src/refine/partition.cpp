#include "refine/partition.h"

namespace dfamin {

void MemberIndex::find_members(const Partition& partition, BlockId block, Buffer<LocalIndex>& members) {
  sort_keys(std::span(entries_).subspan(sorted_count_));
  sorted_count_ = entries_.size();

  // Stale entries become end markers, which keep the list sorted and are not visited again.
  const std::uint64_t end_marker = pack_pair(block, kNoState);
  std::uint64_t* kept = std::lower_bound(entries_.begin(), entries_.end(), pack_pair(block, 0));
  std::uint64_t* entry = kept;
  for (; entry != entries_.end() && *entry < end_marker; ++entry) {
    if (partition[get_low(*entry)].block != block) continue;
    members.push_back(get_low(*entry));
    *kept++ = *entry;
  }
  std::fill(kept, entry, end_marker);
}

}  // namespace dfamin
