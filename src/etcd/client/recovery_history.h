// `cluster recover` discards the end of etcd's history, and etcd then repeats those revision numbers. So each
// recovery starts a generation, which is in the high bits of a Revision. Job IDs and fencing tokens, which
// are revisions, never repeat, and a revision of a discarded history stays recognizable.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "etcd/client/etcd_client.h"

namespace dfamin {

/// A JSON array with the first revision after each recovery.
inline constexpr const char* kRecoveriesKey = "scrubbed/cluster/recoveries";

inline std::int64_t get_generation(Revision revision) { return revision / kRevisionsPerGeneration; }

class RecoveryHistory {
 public:
  /// `record` is the entry of kRecoveriesKey.
  explicit RecoveryHistory(const std::optional<KeyValue>& record = std::nullopt);

  std::size_t get_recovery_count() const { return start_revisions_.size(); }
  std::int64_t get_current_generation() const {
    return start_revisions_.empty() ? 0 : get_generation(start_revisions_.back());
  }
  bool is_discarded(Revision revision) const;

  /// Replaces the revisions in `request` by etcd's own numbers.
  nlohmann::json translate_request(nlohmann::json request) const;
  /// The inverse.
  nlohmann::json translate_reply(nlohmann::json reply) const;

 private:
  std::int64_t get_number_limit(Revision revision) const;
  std::int64_t get_etcd_number(Revision revision) const;

  std::vector<Revision> start_revisions_;
};

/// Records a recovery in `member`, which no other client may have used since. Returns a revision that exceeds
/// all those of the discarded history, and `known_revision`. Throws UnavailableError.
Revision record_recovery(EtcdClient& member, Revision known_revision);

}  // namespace dfamin
