#include "cluster/usage_reporter.h"

#include <spdlog/spdlog.h>

#include "cluster/machine.h"
#include "cluster/records.h"

namespace dfamin {

using namespace std::chrono_literals;

NodeUsage measure_usage(const NodeConfig& config) {
  const std::uint64_t available_bytes = std::filesystem::space(config.data_directory).available;
  const std::uint64_t usable_bytes = available_bytes - std::min(available_bytes, config.disk_reserve_bytes);
  return {.free_disk_bytes = usable_bytes / config.nodes_per_host, .resident_bytes = get_resident_bytes()};
}

void UsageReporter::report_usage(LeaseId lease, std::size_t node_count) {
  // The first delay depends on the node's ID, which staggers nodes that start together.
  const int slot_count = has_reported_ ? node_count : std::min<std::size_t>(node_count, config_.address.id);
  const std::chrono::duration<double> elapsed = Clock::now() - report_time_;
  if (elapsed < std::max(2000ms, slot_count * 250ms)) return;
  NodeUsage usage = measure_usage(config_);
  const std::clock_t previous_cpu_time = std::exchange(report_cpu_time_, std::clock());
  usage.cpu_load =
      static_cast<double>(report_cpu_time_ - previous_cpu_time) / CLOCKS_PER_SEC / elapsed.count();
  report_time_ = Clock::now();
  has_reported_ = true;
  etcd_.put_key(make_node_key(kUsagePrefix, config_.address.id), nlohmann::json(usage).dump(), lease);
}

std::map<NodeId, NodeUsage> UsageReporter::fetch_usage(Revision minimum_revision) {
  const std::lock_guard lock(cache_mutex_);
  if (Clock::now() < cache_deadline_ && cache_revision_ >= minimum_revision) return cached_usage_;
  try {
    const RangeResult result = etcd_.get_prefix(kUsagePrefix, Consistency::kMonotonic);
    cached_usage_.clear();
    for (const KeyValue& entry : result.entries)
      cached_usage_[parse_node_key(entry.key)] = nlohmann::json::parse(entry.value);
  } catch (const UnavailableError& error) {
    spdlog::debug("cannot read the usage of nodes: {}", error.what());
  }
  cache_deadline_ = Clock::now() + 1s;
  cache_revision_ = minimum_revision;
  return cached_usage_;
}

std::map<NodeId, NodeUsage> UsageReporter::get_cached_usage() {
  const std::lock_guard lock(cache_mutex_);
  return cached_usage_;
}

}  // namespace dfamin
