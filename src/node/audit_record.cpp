#include "node/audit_record.h"

#include <fmt/core.h>

#include "base/hash.h"

namespace dfamin {

static_assert(std::string_view(kAuditKey).starts_with(kMirroredPrefix));

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UnreadableJob, job_id, data, readability, pack_problem,
                                                is_upload)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AuditRecord, fault_digest, unreadable_jobs, degraded_jobs,
                                                awaited_nodes)

Readability AuditRecord::get_readability(const Job& job) const {
  const auto entry = std::ranges::find(unreadable_jobs, job.id, &UnreadableJob::job_id);
  if (entry == unreadable_jobs.end()) return Readability::kReadable;
  if (entry->is_upload && job.record.state != JobState::kUploading) return Readability::kReadable;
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
  if (std::ranges::all_of(membership.get_view()->nodes,
                          [](const auto& node) { return node.second.alive || node.second.drained; })) {
    std::erase_if(record.unreadable_jobs, [](const UnreadableJob& job) {
      return job.readability == Readability::kUnreachable && job.pack_problem.empty();
    });
  }
  return record;
}

std::uint64_t compute_fault_digest(const ClusterView& view, const std::map<NodeId, NodeStatus>& statuses) {
  std::uint64_t digest = 0;
  for (const auto& [node_id, node] : view.nodes) {
    const StorageStatus storage = statuses.contains(node_id) ? statuses.at(node_id).storage : StorageStatus();
    for (const std::uint64_t value :
         {std::uint64_t{node.removed}, std::uint64_t{node.drained}, std::uint64_t{node.retired},
          node.alive ? static_cast<std::uint64_t>(node.registration_revision) : 0,
          storage.corrupt_fragment_count, std::uint64_t{storage.disk_error.empty()}})
      digest = mix_bits(digest ^ value);
  }
  return digest;
}

nlohmann::json describe_readability(Readability readability) {
  if (readability == Readability::kReadable) return nullptr;
  return readability == Readability::kLost ? "lost" : "unreachable";
}

std::string AuditRecord::explain_readability(const Job& job) const {
  const UnreadableJob& entry = *std::ranges::find(unreadable_jobs, job.id, &UnreadableJob::job_id);
  std::string problem =
      entry.pack_problem.empty() ? "unreadable without nodes that are down; start them" : entry.pack_problem;
  if (entry.readability == Readability::kLost)
    problem = fmt::format("lost, because too many disks failed; {}",
                          entry.is_upload ? "repeat the upload" : "delete the job and submit it again");
  return fmt::format("some of the {} is {}", entry.data == Retention::kResult ? "result" : "input", problem);
}

}  // namespace dfamin
