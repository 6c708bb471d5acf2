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

  /// Whether this history equals or continues `other`. A rebuild continues all earlier generations.
  bool contains(const EtcdHistory& other) const {
    // The survivor of an abandoned recovery of release 0.4.0 has a higher counter.
    if (other.has_stored_records() && !has_stored_records()) return false;
    return generation == other.generation ? member_changes.contains(other.member_changes)
                                          : generation > other.generation;
  }

  bool operator==(const EtcdHistory&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Generation, counter, nonce)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdHistory, generation, member_changes)

}  // namespace dfamin
