#include "node/disk_monitor.h"

#include "cluster/membership/records.h"
#include "node/audit_record.h"
#include "storage/stripe.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kCheckInterval = 500ms;
/// Exceeds the interval of the disk probe, so that the nodes which share a fault have all noticed it.
constexpr auto kMinFailureDuration = 7s;
/// How long a node stays in the cluster after its withdrawal has left a job unreadable.
constexpr auto kWithdrawalBackoff = 10min;

}  // namespace

DiskMonitor::DiskMonitor(const NodeContext& node, StatusPoller& poller)
    : node_(node),
      poller_(poller),
      restart_task_("checking for a restart", kCheckInterval, [this] { report_restart(); }),
      withdrawal_task_("checking the disks", kCheckInterval, [this] { update_withdrawal(); }) {}

void DiskMonitor::report_restart() {
  if (!node_.membership.is_connected()) return;
  if (!restart_revision_) {
    const std::optional<KeyValue> entry =
        node_.etcd.get_key(make_node_key(kNodePrefix, node_.config.address.id));
    if (!entry) return;
    restart_revision_ = entry->create_revision == entry->mod_revision ? 0 : entry->mod_revision;
  }
  // The report is repeated, because an older job may be adopted later.
  const auto snapshot = node_.mirror.get_snapshot();
  if (snapshot->revision < *restart_revision_ ||
      std::exchange(reported_revision_, snapshot->revision) == snapshot->revision)
    return;
  std::set<JobId> job_ids;
  for (const auto& [name, job] : snapshot->jobs) {
    if (job->record.creation_position <= *restart_revision_) job_ids.insert(job->id);
  }
  node_.storage.set_jobs_before_restart(std::move(job_ids));
}

void DiskMonitor::update_withdrawal() {
  const std::string error = node_.storage.get_disk_error();
  const Clock::time_point now = Clock::now();
  if (error.empty()) last_working_time_ = now;
  if (is_withdrawn_ && std::ranges::count(find_audit_record(*node_.membership.get_mirror()).unreadable_jobs,
                                          Readability::kUnreachable, &UnreadableJob::readability) > 0)
    next_withdrawal_time_ = now + kWithdrawalBackoff;
  const bool should_withdraw = now - last_working_time_ >= kMinFailureDuration &&
                               now >= next_withdrawal_time_ && are_other_nodes_sufficient();
  if (std::exchange(is_withdrawn_, should_withdraw) == should_withdraw) return;
  node_.membership.set_withdrawn(is_withdrawn_);
  if (is_withdrawn_) spdlog::error("event=node_withdrawn error=\"{}\"", error);
}

bool DiskMonitor::are_other_nodes_sufficient() const {
  const auto view = node_.membership.get_view();
  const auto member_count =
      std::ranges::count_if(view->nodes, [](const auto& node) { return node.second.is_member(); });
  const auto working_count =
      std::ranges::count_if(poller_.fetch_fresh_statuses(*view),
                            [](const auto& status) { return status.second.storage.disk_error.empty(); });
  return member_count <= storage::kMaxSmallClusterSize ? 2 * working_count > member_count
                                                       : 3 * working_count >= 2 * member_count;
}

}  // namespace dfamin
