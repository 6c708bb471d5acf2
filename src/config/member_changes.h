// The completed changes of the member list. Voters that are rolled back to before such a change can be a
// quorum of their own, and continue a second history, a fork. The changes distinguish it from the first.
#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <vector>

namespace dfamin {

struct MemberChanges {
  static constexpr std::size_t kMaxIdCount = 32;

  std::uint64_t count = 0;
  std::vector<std::uint64_t> ids;  ///< Random. Of the latest changes, oldest first.

  void add_change(std::uint64_t id) {
    ++count;
    ids.push_back(id);
    if (ids.size() > kMaxIdCount) ids.erase(ids.begin());
  }

  /// Whether these changes include the last one of `other`. One that precedes `ids` counts as included.
  /// So does the first member list once there is a later one: machines that return to before their first
  /// start form the cluster again, with another ID.
  bool contains(const MemberChanges& other) const {
    if (other.count > count) return false;
    return other.ids.empty() || (other.count == 1 && count > 1) || count - other.count >= ids.size() ||
           std::ranges::count(ids, other.ids.back()) > 0;
  }

  bool operator==(const MemberChanges&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberChanges, count, ids)

/// The etcd key whose JSON value is the MemberChanges.
inline constexpr const char* kMemberChangesKey = "mirrored/cluster/v1/member-changes";

}  // namespace dfamin
