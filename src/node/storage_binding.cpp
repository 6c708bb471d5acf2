#include "node/storage_binding.h"

#include <thread>

#include "cluster/membership/outage_timers.h"
#include "etcd/supervisor/etcd_command.h"
#include "job/publication/publication_client.h"
#include "job/publication/stored_job_keys.h"

namespace dfamin {
namespace {

/// The version while etcd has another log than the published one. No swap succeeds from it.
constexpr std::int64_t kUnpublishedVersion = -1;
constexpr std::chrono::milliseconds kPollInterval{10};
/// The publication and the import of a log take larger requests than its own write.
constexpr std::size_t kMaxPlacementLogBytes = kMaxRequestBytes - (std::size_t{64} << 10);

}  // namespace

PlacementRegister::Snapshot EtcdPlacementRegister::load_value() {
  const auto mirror = membership_.get_mirror();
  const auto get_entry = [&](const char* key) {
    return mirror->get_entries().contains(key) ? mirror->get_entries().at(key) : KeyValue();
  };
  const KeyValue latest = get_entry(kPlacementKey);
  const KeyValue published = get_entry(kPublishedPlacementKey);
  return {published.value, latest.value == published.value ? latest.mod_revision : kUnpublishedVersion};
}

bool EtcdPlacementRegister::compare_and_swap(std::int64_t expected_version, const std::string& value) {
  if (value.size() > kMaxPlacementLogBytes) throw UnavailableError("it is full");
  write_barrier_.await_recent_publication();
  if (expected_version == kUnpublishedVersion ||
      !membership_.get_etcd()
           .commit_transaction(
               {{compare_mod_revision(kPlacementKey, expected_version)}, {make_put(kPlacementKey, value)}})
           .succeeded)
    return false;
  for (const auto deadline = Clock::now() + kPublicationTimeout; load_value().value != value;) {
    if (Clock::now() >= deadline) throw UnavailableError("its new version is not published yet");
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

StorageOptions make_storage_options(const NodeConfig& config) {
  return {.directory = config.data_directory / "fragments",
          .probed_directories = {config.data_directory, config.runtime_directory},
          .memory_limit_bytes = config.memory_limit_bytes,
          .reserved_disk_bytes = config.disk_reserve_bytes,
          .replacement_delay = std::chrono::ceil<std::chrono::milliseconds>(get_replacement_delay(config))};
}

std::map<std::uint64_t, std::string> list_former_placements(const MirrorSnapshot& mirror) {
  const MirrorSnapshot::Entries& entries = mirror.get_entries();
  const std::string prefix = kFormerPlacementPrefix;
  std::map<std::uint64_t, std::string> placements;
  for (auto entry = entries.lower_bound(prefix); entry != entries.end() && entry->first.starts_with(prefix);
       ++entry) {
    const auto head = entries.find(kRecordPrefix + entry->first.substr(prefix.size()));
    if (head != entries.end()) placements[decode_job(head->second).id] = entry->second.value;
  }
  return placements;
}

std::vector<StorageMember> list_storage_members(const ClusterView& view) {
  std::vector<StorageMember> members;
  members.reserve(view.nodes.size());
  for (const auto& [node_id, node] : view.nodes)
    members.push_back({node_id, node.address.host, node.zone, node.is_running(), node.removed,
                       node.registration_revision, node.drained, node.retired});
  return members;
}

}  // namespace dfamin
