// Identifies what an etcd database descends from, and so orders the databases that a cluster has had.
#pragma once

#include "config/generation.h"
#include "config/member_changes.h"

namespace dfamin {

struct EtcdHistory {
  Generation generation;
  MemberChanges member_changes;

  /// False until the first member list is written. Until then, only etcd has the jobs of an earlier release.
  bool has_stored_records() const { return generation.nonce != 0 || member_changes.count > 0; }

  /// Whether this history equals or continues `other`.
  bool contains(const EtcdHistory& other) const {
    // The survivor of an abandoned recovery of release 0.4.0 has a higher counter.
    if (other.has_stored_records() && !has_stored_records()) return false;
    // See VoterList::get_required_history.
    if (has_stored_records() && !other.has_stored_records() &&
        !member_changes.covers_node_ids(other.member_changes.node_id_count))
      return false;
    if (generation == other.generation) return member_changes.contains(other.member_changes);
    // A recovery of an earlier release precedes all stored records, and so continues none.
    return generation > other.generation &&
           (generation.nonce == 0 ? !other.has_stored_records()
                                  : member_changes.continues(other.generation, other.member_changes));
  }

  /// Whether a node that has seen `seen_revision`, or none for 0, may use an etcd of this history. A recovery
  /// of an earlier release that the node has not joined may have been abandoned, and nothing could restore
  /// the jobs that the node's own etcd has accepted since.
  bool may_follow(std::int64_t seen_revision) const {
    return has_stored_records() || seen_revision <= 0 ||
           generation.counter <= get_generation_counter(seen_revision);
  }

  bool operator==(const EtcdHistory&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdHistory, generation, member_changes)

}  // namespace dfamin
