#include "node/audit_record.h"

#include <fmt/core.h>

#include "base/hash.h"

namespace dfamin {

static_assert(std::string_view(kAuditKey).starts_with(kMirroredPrefix));

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UnreadableJob, job_id, data, readability)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditRecord, fault_digest, unreadable_jobs)

Readability AuditRecord::get_readability(const Job& job) const {
  const auto entry = std::ranges::find(unreadable_jobs, job.id, &UnreadableJob::job_id);
  if (entry == unreadable_jobs.end()) return Readability::kReadable;
  const bool is_needed =
      entry->data == Retention::kResult ? job.record.state == JobState::kComplete : !job.record.has_ended();
  return is_needed ? entry->readability : Readability::kReadable;
}

std::string encode_audit_record(const AuditRecord& record) { return encode_record(record); }

AuditRecord find_audit_record(const MirrorSnapshot& mirror) {
  const auto entry = mirror.get_entries().find(kAuditKey);
  return entry == mirror.get_entries().end() ? AuditRecord()
                                             : decode_record(entry->second.value).get<AuditRecord>();
}

AuditRecord get_audit_record(const Membership& membership) {
  AuditRecord record = find_audit_record(*membership.get_mirror());
  if (membership.get_view()->are_all_nodes_alive()) {
    std::erase_if(record.unreadable_jobs,
                  [](const UnreadableJob& job) { return job.readability == Readability::kUnreachable; });
  }
  return record;
}

std::uint64_t compute_fault_digest(const ClusterView& view, const std::map<NodeId, NodeStatus>& statuses) {
  std::uint64_t digest = 0;
  for (const auto& [node_id, node] : view.nodes) {
    const auto status = statuses.find(node_id);
    for (const std::uint64_t value :
         {std::uint64_t{node.removed},
          node.alive ? static_cast<std::uint64_t>(node.registration_revision) : 0,
          status == statuses.end() ? 0 : status->second.storage.corrupt_fragment_count})
      digest = mix_bits(digest ^ value);
  }
  return digest;
}

nlohmann::json describe_readability(Readability readability) {
  if (readability == Readability::kReadable) return nullptr;
  return readability == Readability::kLost ? "lost" : "unreachable";
}

std::string explain_readability(const Job& job, Readability readability) {
  return fmt::format("some of the {} is {}", job.record.state == JobState::kComplete ? "result" : "input",
                     readability == Readability::kLost
                         ? "lost, because too many disks failed; delete the job and submit it again"
                         : "unreadable without nodes that are down; start them");
}

}  // namespace dfamin
