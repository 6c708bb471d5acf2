// The completed changes of the member list. Voters that are rolled back to before such a change can be a
// quorum of their own, and continue a second history, a fork. The changes distinguish it from the first.
#pragma once

#include <algorithm>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <vector>

#include "config/generation.h"

namespace dfamin {

struct MemberChanges {
  static constexpr std::size_t kMaxIdCount = 32;

  std::uint64_t count = 0;
  std::vector<std::uint64_t> ids;  ///< Random. Of the latest changes, oldest first.
  std::uint64_t next_id = 0;       ///< Of the change that has begun, or 0.
  /// That of the operator's latest rebuild, which has overruled the changes of all earlier generations.
  Generation settled_generation;
  /// Above the ID of each node that was a member, or was known at the first member list. 0 if unknown.
  std::uint64_t node_id_count = 0;
  /// Of etcd before the first member list. No earlier release has written a later one. 0 if unknown.
  std::int64_t migration_revision = 0;

  /// False for a fork from before a growth to `required_id_count` node IDs.
  bool covers_node_ids(std::uint64_t required_id_count) const {
    return node_id_count == 0 || node_id_count >= required_id_count;
  }

  void add_change(std::uint64_t id) {
    ++count;
    ids.push_back(id);
    if (ids.size() > kMaxIdCount) ids.erase(ids.begin());
  }

  /// Whether these changes include the last one of `other`. One that precedes `ids` counts as included.
  /// So does the first member list once there is a later one: machines that return to before their first
  /// start form the cluster again, with another ID. So does the first list after a recovery of an earlier
  /// release that this history has not joined: it has the nodes which that recovery gave up.
  bool contains(const MemberChanges& other) const {
    if (other.count > count) return false;
    if (other.ids.size() == 1 &&
        get_generation_counter(migration_revision) < get_generation_counter(other.migration_revision))
      return true;
    return other.ids.empty() || (other.count == 1 && count > 1) || count - other.count >= ids.size() ||
           std::ranges::count(ids, other.ids.back()) > 0;
  }

  /// Like `contains`, but the change that has begun counts too.
  bool has_seen(const MemberChanges& other) const {
    MemberChanges seen_changes = *this;
    if (next_id != 0) seen_changes.add_change(next_id);
    return seen_changes.contains(other);
  }

  /// Requires that these changes are of a later generation than `other_generation`. False if the nodes have
  /// rebuilt a fork by themselves: any other rebuild has seen every completed change.
  bool continues(const Generation& other_generation, const MemberChanges& other) const {
    return other_generation < settled_generation || has_seen(other);
  }

  bool operator==(const MemberChanges&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Generation, counter, nonce)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberChanges, count, ids, next_id, settled_generation,
                                                node_id_count, migration_revision)

/// The etcd key whose JSON value is the MemberChanges.
inline constexpr const char* kMemberChangesKey = "mirrored/cluster/v1/member-changes";

}  // namespace dfamin
