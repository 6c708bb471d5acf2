#include "job/scheduler/disk_watch.h"

namespace dfamin {
namespace {

constexpr std::chrono::seconds kPollInterval{1};

}  // namespace

DiskWatch::DiskWatch(const NodeContext& node, StatusPoller& poller)
    : node_(node),
      poller_(poller),
      task_("polling the disks", kPollInterval, [this] { poll_if_due(); }),
      subscription_(node.mirror.subscribe([this](const JobSnapshot&) {
        if (node_.is_coordinator()) task_.request_run();
      })) {}

void DiskWatch::poll_if_due() {
  if (Clock::now() < next_poll_time_ || !node_.is_coordinator()) return;
  const auto snapshot = node_.mirror.get_snapshot();
  const auto is_unfinished = [](const auto& entry) { return !entry.second->record.has_ended(); };
  if (std::ranges::count_if(snapshot->jobs, is_unfinished) < 2) return;
  next_poll_time_ = Clock::now() + kPollInterval;
  auto free_bytes = std::make_shared<std::vector<std::uint64_t>>();
  for (const auto& [node_id, status] : poller_.fetch_statuses(*node_.membership.get_view()))
    free_bytes->push_back(status.free_disk_share_bytes);
  free_bytes_.publish_value(std::move(free_bytes));
}

}  // namespace dfamin
