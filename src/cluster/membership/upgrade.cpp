#include "cluster/membership/upgrade.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "cluster/membership/records.h"
#include "etcd/client/revision_offset.h"
#include "etcd/supervisor/etcd_supervisor.h"

namespace dfamin {
namespace {

std::optional<LegacyUpgrade> find_legacy_upgrade(const MembershipContext& context, const ClusterView& view) {
  if (view.voters_revision == 0) return std::nullopt;  // The cluster is new.
  const auto entries =
      context.etcd
          .commit_transaction({.on_success = {make_get(kStartRevisionsKey), make_get(kNonceKey),
                                              make_get(kMemberChangesKey), make_get(kLegacyUpgradeKey)}})
          .entries;
  const RevisionOffset offset(entries.at(0), entries.at(1));
  const bool has_stored_records = !entries.at(2).empty();
  // Release 0.5.0 has kept the etcd of an earlier recovery.
  if (offset.get_generation().nonce != 0 || !entries.at(3).empty() ||
      (has_stored_records && offset.get_start_revisions().empty()))
    return std::nullopt;
  return LegacyUpgrade{view.revision, offset.get_start_revisions(),
                       !is_local_cluster(context.config) || get_voter_record(view).current.size() == 2 ||
                           !offset.get_start_revisions().empty()};
}

}  // namespace

bool awaits_upgrade_rebuild(const MirrorSnapshot& mirror) {
  const MirrorSnapshot::Entries& entries = mirror.get_entries();
  return entries.contains(kLegacyUpgradeKey) && !entries.contains(kNonceKey) &&
         nlohmann::json::parse(entries.at(kLegacyUpgradeKey).value).get<LegacyUpgrade>().needs_rebuild;
}

bool is_upgrade_due(const ClusterView& view, const std::string& version) {
  if (strverscmp(version.c_str(), view.version.c_str()) <= 0) return false;
  std::size_t node_count = 0;
  std::size_t upgraded_count = 0;
  for (const auto& [node_id, node] : view.nodes) {
    if (node.alive && !node.drained) return false;
    if (!node.is_member()) continue;
    ++node_count;
    if (node.standby && node.version == version) ++upgraded_count;
  }
  return 2 * upgraded_count > node_count;
}

void upgrade_cluster(const MembershipContext& context) {
  const auto view = context.views.get_value();
  const std::string& version = context.config.program_version;
  if (!is_upgrade_due(*view, version)) return;
  const std::string prefix = get_lease_prefix(view->version);
  Transaction upgrade{{compare_no_write_after(prefix, prefix + '~', view->revision),
                       compare_mod_revision(kVersionKey, view->version_revision)},
                      {make_put(kVersionKey, version)}};
  if (const std::optional<LegacyUpgrade> legacy_upgrade = find_legacy_upgrade(context, *view))
    upgrade.on_success.push_back(make_put(kLegacyUpgradeKey, nlohmann::json(*legacy_upgrade).dump()));
  if (context.etcd.commit_transaction(upgrade).succeeded)
    spdlog::info("event=cluster_version_set version={}", version);
}

}  // namespace dfamin
