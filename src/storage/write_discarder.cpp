#include "storage/write_discarder.h"

namespace dfamin::storage {
namespace {

constexpr std::chrono::milliseconds kTickInterval{500};

}  // namespace

WriteDiscarder::WriteDiscarder(StorageNode& node)
    : node_(node),
      calls_(node.transport, node.options.operation_timeout),
      task_("discarding failed writes", kTickInterval, [this] { run_tick(); }) {}

void WriteDiscarder::run_tick() {
  for (const auto& entry : plan_calls()) {
    calls_.call_method(entry.first, kDiscardSegments, Bytes(std::as_bytes(std::span(entry.second))),
                       [this, entry](const CallResult& result) {
                         const std::scoped_lock lock(mutex_);
                         called_holders_.erase(entry.first);
                         if (result.error) return;
                         for (const FragmentId& segment : entry.second) {
                           if (finished_holders_.contains(segment))
                             finished_holders_[segment].insert(entry.first);
                         }
                       });
  }
}

std::map<NodeId, std::vector<FragmentId>> WriteDiscarder::plan_calls() {
  const std::vector<FragmentId> new_segments = node_.writer.take_abandoned_segments();
  const std::shared_ptr<const PlacementView> view = node_.tracker.get_view();
  const std::scoped_lock lock(mutex_);
  for (const FragmentId& segment : new_segments) finished_holders_.try_emplace(segment);
  std::map<NodeId, std::vector<FragmentId>> calls;
  std::erase_if(finished_holders_, [&](const auto& entry) {
    const FragmentId& segment = entry.first;
    const std::set<NodeId>& finished = entry.second;
    if (!node_.disk.is_live(segment.get_group())) return true;
    // Repair can copy the segment to any later holder.
    std::set<NodeId> holders;
    for (const FragmentHolders& fragment :
         locate_sources(view->placement->get_job_log(segment.job_id), segment.segment))
      holders.insert(fragment.holders.begin(), fragment.holders.end());
    std::erase_if(holders,
                  [&](NodeId node) { return finished.contains(node) || view->drained_nodes.contains(node); });
    for (const NodeId holder : holders) {
      if (view->healthy_nodes.contains(holder) && !called_holders_.contains(holder))
        calls[holder].push_back(segment);
    }
    return holders.empty();
  });
  for (const auto& call : calls) called_holders_.insert(call.first);
  return calls;
}

}  // namespace dfamin::storage
