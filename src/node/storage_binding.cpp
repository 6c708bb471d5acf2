#include "node/storage_binding.h"

#include "job/records/job_table.h"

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
          .replacement_delay = config.repair_delay};
}

std::vector<StorageMember> list_storage_members(const ClusterView& view) {
  std::vector<StorageMember> members;
  members.reserve(view.nodes.size());
  for (const auto& [node_id, node] : view.nodes)
    members.push_back({node_id, node.address.host, node.zone, node.alive, node.removed,
                       node.registration_revision, node.drained});
  return members;
}

LiveGroups list_live_groups(const RangeResult& job_records) {
  LiveGroups live{.job_id_limit = static_cast<JobId>(job_records.revision) + 1};
  for (const KeyValue& entry : job_records.entries) {
    const Job job = decode_job(entry);
    if (!job.record.has_ended()) {
      using enum Retention;
      for (const Retention retention : {kInput, kScratch, kResult, kSave, kCheckpoint})
        live.groups.insert({job.id, retention});
    } else if (job.record.state == JobState::kComplete) {
      live.groups.insert({job.id, Retention::kResult});
    }
  }
  return live;
}

}  // namespace dfamin
