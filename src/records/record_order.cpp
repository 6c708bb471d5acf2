#include "records/record_order.h"

#include <algorithm>
#include <tuple>

#include "base/former_placement.h"

namespace dfamin {
namespace {

/// Whether `job` may be of a fork, and has what its clients were told and `other` does not contradict. The
/// coordinator then writes it to etcd, which gives it the present generation.
bool survives_demotion(const StoredJob& job, const StoredJob& other) {
  const JobHeader& header = job.header;
  if (header.generation != kDemotedGeneration || other.header.generation == kDemotedGeneration) return false;
  if (header.stage == RecordStage::kDeleted)
    return header.end_id == kFinalDeletionId && other.header.stage != RecordStage::kDeleted;
  const auto is_included = [&](const StoredEntries::value_type& entry) {
    const auto own = job.entries.find(entry.first);
    return entry.first == kHeadKey || (own != job.entries.end() && own->second.value == entry.second.value);
  };
  return other.header.stage == RecordStage::kUploading &&
         (header.stage == RecordStage::kSealed || header.has_result) && header.name == other.header.name &&
         std::ranges::all_of(other.entries, is_included);
}

}  // namespace

bool is_higher_header(const JobHeader& header, const JobHeader& other) {
  if (header.generation != other.generation) return header.generation > other.generation;
  if (header.stage != other.stage) return header.stage > other.stage;
  if (header.end_id != other.end_id)
    return std::tie(header.end_revision, header.end_id) < std::tie(other.end_revision, other.end_id);
  return std::tie(header.revision, header.name) > std::tie(other.revision, other.name);
}

std::optional<JobChange> compute_job_change(const StoredJob* own, const StoredJob& other) {
  if (own == nullptr || survives_demotion(other, *own)) return JobChange{other, true};
  if (survives_demotion(*own, other)) return std::nullopt;
  if (other.header.generation > own->header.generation) return JobChange{other, true};
  if (other.header.generation < own->header.generation) return std::nullopt;
  const bool is_higher = is_higher_header(other.header, own->header);
  JobChange change{{is_higher ? other.header : own->header}};
  JobHeader& header = change.job.header;
  if (header.stage == RecordStage::kDeleted)
    return is_higher ? std::optional(JobChange{{header}, true}) : std::nullopt;
  if (own->header.end_id == other.header.end_id)
    header.end_revision = std::min(own->header.end_revision, other.header.end_revision);
  bool has_newer_entry = false;
  for (const auto& [key, value] : other.entries) {
    const auto known = own->entries.find(key);
    // The values differ at one revision only between forks.
    const bool is_newer =
        known == own->entries.end() ||
        std::tie(value.revision, value.value) > std::tie(known->second.revision, known->second.value);
    const bool is_other_head = key == kHeadKey && (is_higher || is_higher_header(own->header, other.header));
    if (is_other_head ? !is_higher : !is_newer) continue;
    change.job.entries.emplace(key, value);
    has_newer_entry = true;
  }
  if (!has_newer_entry && header == own->header) return std::nullopt;
  if (has_newer_entry) header.placement_digest = other.header.placement_digest;
  return change;
}

PlacementRecord merge_placements(const PlacementRecord& own, const PlacementRecord& other) {
  if (own.versions.empty() || other.versions.empty()) return other.versions.empty() ? own : other;
  if (own.generation != other.generation) return own.generation > other.generation ? own : other;
  const auto [own_version, other_version] = std::ranges::mismatch(
      own.versions, other.versions, {}, &PlacementVersion::digest, &PlacementVersion::digest);
  const bool keeps_own =
      other_version == other.versions.end() ||
      (own_version != own.versions.end() && std::tie(own_version->revision, own_version->digest) <
                                                std::tie(other_version->revision, other_version->digest));
  PlacementRecord merged = keeps_own ? own : other;
  for (std::ptrdiff_t index = 0; index < own_version - own.versions.begin(); ++index)
    merged.versions[index].revision = std::min(own.versions[index].revision, other.versions[index].revision);
  return merged;
}

bool rebase_job(StoredJob& job, const PlacementRecord& source, const PlacementRecord& target) {
  if (job.header.stage == RecordStage::kDeleted || target.has_version(source.get_latest_digest()) ||
      !source.has_version(job.header.placement_digest))
    return false;
  StoredValue& entry = job.entries[kFormerPlacementKey];
  entry.value +=
      encode_former_placement({source.encoded_log, static_cast<std::uint32_t>(target.versions.size())});
  // The store with the longest `source` prevails.
  entry.revision = std::max(entry.revision + 1, source.versions.back().revision);
  job.header.placement_digest = target.get_latest_digest();
  return true;
}

std::optional<ClusterChange> compute_cluster_change(const ClusterRecord& own, const ClusterRecord& other) {
  if (std::tie(other.generation, other.revision, other.entries) <=
      std::tie(own.generation, own.revision, own.entries))
    return std::nullopt;
  ClusterChange change{{other.generation, other.revision}};
  std::ranges::set_difference(other.entries, own.entries,
                              std::inserter(change.record.entries, change.record.entries.end()));
  for (const auto& [key, value] : own.entries) {
    if (!other.entries.contains(key)) change.deleted_keys.push_back(key);
  }
  return change;
}

ListRelation compare_member_lists(const MemberList& own, const MemberList& other) {
  using enum ListRelation;
  if (own == other) return kEqual;
  if (own.members.empty()) return other.generation < own.generation ? kOlder : kNewer;
  if (other.members.empty()) return kOlder;
  const bool has_own_seen_other = own.changes.has_seen(other.changes);
  if (other.generation < own.generation && own.changes.continues(other.generation, other.changes))
    return kOlder;
  if (other.generation > own.generation && other.changes.continues(own.generation, own.changes))
    return has_own_seen_other ? kNewer : kNewerByChange;
  if (!other.changes.has_seen(own.changes)) return has_own_seen_other ? kOlderByChange : kDiverged;
  if (!has_own_seen_other) return kNewerByChange;
  const auto order =
      std::pair(other.changes.count, other.is_changing()) <=> std::pair(own.changes.count, own.is_changing());
  if (std::is_eq(order)) return kDiverged;
  return std::is_gt(order) ? kNewer : kOlder;
}

}  // namespace dfamin
