#include "job/scheduler/status_poller.h"

#include <fmt/format.h>

#include <cstring>
#include <set>
#include <thread>

#include "automaton/sha256.h"
#include "base/machine.h"
#include "job/worker/worker_report.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr auto kSampleInterval = 2s;
constexpr std::chrono::milliseconds kMinStatusTimeout = 1s;
/// The first poll of a node takes a TLS handshake with each other one.
constexpr auto kStatusTimeoutPerNode = 5ms;
constexpr auto kCacheTimePerNode = 10ms;
constexpr auto kPollPausePerNode = 1ms;

/// Ignores the order of the tokens in each list.
std::uint64_t compute_token_digest(const AccessTokens& tokens) {
  const std::set<std::string> client(tokens.client.begin(), tokens.client.end());
  const std::set<std::string> read_only(tokens.read_only.begin(), tokens.read_only.end());
  const std::string text = fmt::format("{}\n\n{}", fmt::join(client, "\n"), fmt::join(read_only, "\n"));
  std::uint64_t digest = 0;
  std::memcpy(&digest, compute_sha256(std::as_bytes(std::span(text))).data(), sizeof digest);
  return digest;
}

}  // namespace

StatusPoller::StatusPoller(const NodeContext& node, std::function<bool()> is_admitted)
    : node_(node),
      is_admitted_(std::move(is_admitted)),
      sampling_task_("sampling the load", kSampleInterval, [this] { sample_process(); }) {
  set_tokens(node_.config.tokens);
  serve_calls(node_.transport, kNodeStatusMethod, [this] { return get_local_status(); });
}

StatusPoller::~StatusPoller() { node_.transport.unregister_handler(kNodeStatusMethod); }

NodeStatus StatusPoller::get_local_status() const {
  const StorageStatus storage = node_.storage.get_status();
  std::set<JobId> unknown_job_ids = node_.storage.list_stored_jobs();
  const auto snapshot = node_.mirror.get_snapshot();
  for (const auto& [name, job] : snapshot->jobs) unknown_job_ids.erase(job->id);
  return {storage,         storage.free_bytes / node_.config.nodes_per_host,
          resident_bytes_, cpu_load_,
          token_digest_,   std::move(unknown_job_ids),
          is_admitted_()};
}

void StatusPoller::set_tokens(const AccessTokens& tokens) { token_digest_ = compute_token_digest(tokens); }

std::map<NodeId, NodeStatus> StatusPoller::fetch_statuses(const ClusterView& view) {
  const std::lock_guard lock(mutex_);
  if (Clock::now() >= poll_end_time_ + kCacheTimePerNode * std::ssize(view.get_healthy_node_ids()))
    poll_nodes(view);
  return statuses_;
}

std::map<NodeId, NodeStatus> StatusPoller::fetch_fresh_statuses(const ClusterView& view) {
  const auto call_time = Clock::now();
  const std::lock_guard lock(mutex_);
  if (poll_start_time_ < call_time) {
    std::this_thread::sleep_until(poll_end_time_ + kPollPausePerNode * std::ssize(view.nodes));
    poll_nodes(view);
  }
  return statuses_;
}

void StatusPoller::poll_nodes(const ClusterView& view) {
  poll_start_time_ = Clock::now();
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  statuses_ =
      call_peers<NodeStatus>(node_.transport, node_ids, kNodeStatusMethod, {},
                             std::max(kMinStatusTimeout, kStatusTimeoutPerNode * std::ssize(node_ids)));
  poll_end_time_ = Clock::now();
}

void StatusPoller::sample_process() {
  const Clock::time_point previous_time = std::exchange(sample_time_, Clock::now());
  const std::clock_t previous_cpu_time = std::exchange(sample_cpu_time_, std::clock());
  cpu_load_ = static_cast<double>(sample_cpu_time_ - previous_cpu_time) / CLOCKS_PER_SEC /
              std::chrono::duration<double>(sample_time_ - previous_time).count();
  resident_bytes_ = get_resident_bytes();
}

}  // namespace dfamin
