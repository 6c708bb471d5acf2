// Which of two records of one subject a member keeps. The result does not depend on the order of arrival.
#pragma once

#include <optional>

#include "records/stored_records.h"

namespace dfamin {

/// By generation, then stage, then revision, except that a generation's first end stays.
bool is_higher_header(const JobHeader& header, const JobHeader& other);

/// Returns what `other` adds to `own`, which may be null. A higher generation replaces all entries. Within a
/// generation, the higher header decides the head, and each other entry has its highest revision, so that an
/// entry which etcd has lost is kept. `other` may omit entries that `own` has in the same generation. A
/// demoted record outlasts a higher generation only as a final deletion, or as the seal of all that an upload
/// has.
std::optional<JobChange> compute_job_change(const StoredJob* own, const StoredJob& other);

/// Returns the log of the higher generation, else the longer one, or of two that have diverged the one whose
/// first differing version is older.
PlacementRecord merge_placements(const PlacementRecord& own, const PlacementRecord& other);

/// The entry with the encoded list of each FormerPlacement of a job.
inline constexpr const char* kFormerPlacementKey = "former-placement";

/// Lets `job`, which was stored under `source`, continue under `target`. Returns false if it needs no change,
/// or if `source` does not locate its segments either.
bool rebase_job(StoredJob& job, const PlacementRecord& source, const PlacementRecord& target);

/// Returns how to replace `own` with `other` if that is higher by generation, then revision.
std::optional<ClusterChange> compute_cluster_change(const ClusterRecord& own, const ClusterRecord& other);

/// Of another member list to the own one. The later generation is the newer one, unless it is a fork.
enum class ListRelation : std::uint8_t {
  kEqual,
  kNewer,
  kNewerByChange,  ///< The own list has not seen a change that the other has completed.
  kOlder,
  kOlderByChange,  ///< The reverse.
  kDiverged,       ///< Each has a change that the other lacks.
};

ListRelation compare_member_lists(const MemberList& own, const MemberList& other);

}  // namespace dfamin
