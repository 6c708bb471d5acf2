// `cluster recover` discards the end of etcd's history, and etcd then repeats those revision numbers. So a
// Revision has the number of earlier recoveries in its high bits. Job IDs and fencing tokens, which are
// revisions, never repeat, and a revision of a discarded history stays recognizable.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "etcd/client/etcd_client.h"

namespace dfamin {

/// A JSON array with etcd's own number of the first revision after each recovery.
inline constexpr const char* kRecoveriesKey = "scrubbed/cluster/recoveries";

/// 35 years of 1,000 writes a second. Revisions stay exact as doubles for 8,191 recoveries.
inline constexpr Revision kRevisionsPerRecovery = Revision{1} << 40;

class RecoveryHistory {
 public:
  /// `record` is the entry of kRecoveriesKey.
  explicit RecoveryHistory(const std::optional<KeyValue>& record = std::nullopt);

  std::size_t get_recovery_count() const { return start_numbers_.size(); }
  bool is_discarded(Revision revision) const {
    return get_etcd_number(revision) == get_number_limit(revision);
  }

  /// Replaces the revisions in `request` by etcd's own numbers.
  nlohmann::json translate_request(nlohmann::json request) const;
  /// The inverse.
  nlohmann::json translate_reply(nlohmann::json reply) const;

 private:
  std::int64_t get_number_limit(Revision revision) const;
  std::int64_t get_etcd_number(Revision revision) const;

  std::vector<std::int64_t> start_numbers_;
};

/// Records a recovery in `member`, which no other client may have used since. Returns a revision that exceeds
/// all those of the discarded history. Throws UnavailableError.
Revision record_recovery(EtcdClient& member);

}  // namespace dfamin
