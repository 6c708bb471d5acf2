#include "cluster/membership/upgrade.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "cluster/membership/records.h"

namespace dfamin {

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
  const Transaction upgrade{{compare_no_write_after(prefix, prefix + '~', view->revision),
                             compare_mod_revision(kVersionKey, view->version_revision)},
                            {make_put(kVersionKey, version)}};
  if (context.etcd.commit_transaction(upgrade).succeeded)
    spdlog::info("event=cluster_version_set version={}", version);
}

}  // namespace dfamin
