#include "records/stored_records.h"

#include <algorithm>

namespace dfamin {

bool MemberList::has_majority(const std::set<NodeId>& nodes) const {
  const auto is_majority_of = [&](const std::set<NodeId>& list) {
    return 2 * std::ranges::count_if(list, [&](NodeId node) { return nodes.contains(node); }) >
           std::ssize(list);
  };
  return is_majority_of(members) && (!is_changing() || is_majority_of(previous_members));
}

bool PlacementRecord::has_version(std::uint64_t digest) const {
  return digest == 0 || std::ranges::count(versions, digest, &PlacementVersion::digest) > 0;
}

}  // namespace dfamin
