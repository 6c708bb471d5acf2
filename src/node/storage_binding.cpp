#include "node/storage_binding.h"

#include "cluster/membership/outage_timers.h"
#include "job/records/job_lifecycle.h"

namespace dfamin {
namespace {

constexpr const char* kPlacementKey = "mirrored/storage/placement";
static_assert(std::string_view(kPlacementKey).starts_with(kMirroredPrefix));

}  // namespace

PlacementRegister::Snapshot EtcdPlacementRegister::load_value() {
  const auto mirror = membership_.get_mirror();
  const auto entry = mirror->get_entries().find(kPlacementKey);
  if (entry == mirror->get_entries().end()) return {};
  return {entry->second.value, entry->second.mod_revision};
}

bool EtcdPlacementRegister::compare_and_swap(std::int64_t expected_version, const std::string& value) {
  return membership_.get_etcd()
      .commit_transaction(
          {{compare_mod_revision(kPlacementKey, expected_version)}, {make_put(kPlacementKey, value)}})
      .succeeded;
}

StorageOptions make_storage_options(const NodeConfig& config) {
  return {.directory = config.data_directory / "fragments",
          .probed_directories = {config.data_directory, config.runtime_directory},
          .memory_limit_bytes = config.memory_limit_bytes,
          .reserved_disk_bytes = config.disk_reserve_bytes,
          .replacement_delay = std::chrono::ceil<std::chrono::milliseconds>(get_replacement_delay(config))};
}

std::vector<StorageMember> list_storage_members(const ClusterView& view) {
  std::vector<StorageMember> members;
  members.reserve(view.nodes.size());
  for (const auto& [node_id, node] : view.nodes)
    members.push_back({node_id, node.address.host, node.zone, node.alive, node.removed,
                       node.registration_revision, node.drained, node.retired});
  return members;
}

EndedJobs list_ended_jobs(std::span<const KeyValue> records, std::span<const KeyValue> tombstones) {
  EndedJobs ended;
  for (const KeyValue& entry : records) {
    const Job job = decode_job(entry);
    if (job.record.has_ended())
      (job.record.state == JobState::kComplete ? ended.complete_ids : ended.discarded_ids).insert(job.id);
  }
  for (const KeyValue& entry : tombstones) ended.discarded_ids.insert(decode_tombstone_id(entry.key));
  return ended;
}

}  // namespace dfamin
