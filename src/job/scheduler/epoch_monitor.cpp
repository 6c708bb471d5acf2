#include "job/scheduler/epoch_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/clock.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr double kPollSecondsPerNode = 0.005;
constexpr double kMinPollIntervalSeconds = 0.25;
constexpr double kMaxPollIntervalSeconds = 3;
constexpr auto kPollTimeout = 4s;
constexpr auto kProbeTimeout = 6s;

double choose_poll_interval(std::size_t busy_node_count) {
  return std::clamp(kPollSecondsPerNode * static_cast<double>(busy_node_count), kMinPollIntervalSeconds,
                    kMaxPollIntervalSeconds);
}

}  // namespace

struct EpochMonitor::State {
  State(const Job& job, double poll_interval_seconds)
      : detector(job, get_unix_time(), poll_interval_seconds) {}

  std::mutex mutex;  ///< Guards all members.
  FaultDetector detector;
  std::map<NodeId, double> due_times;  ///< Of the participants without a pending poll.
};

EpochMonitor::EpochMonitor(Transport& transport, const Job& job, std::size_t busy_node_count)
    : transport_(transport),
      epoch_(job.revision),
      root_node_(job.record.plan.participants.at(0).node),
      poll_interval_seconds_(choose_poll_interval(busy_node_count)),
      state_(std::make_shared<State>(job, poll_interval_seconds_)) {
  double due_time = check_time_;
  const std::vector<Participant>& participants = job.record.plan.participants;
  for (const Participant& participant : participants) {
    due_time += poll_interval_seconds_ / static_cast<double>(participants.size());
    state_->due_times[participant.node] = due_time;
  }
}

std::optional<Fault> EpochMonitor::check_participants(const ClusterView& view) {
  const double previous_check_time = std::exchange(check_time_, get_clock_seconds());
  std::unique_lock lock(state_->mutex);
  std::optional<Fault> fault = state_->detector.detect_fault(check_time_ - previous_check_time, view);
  std::map<NodeId, ReportRequest> requests;
  for (const auto& [node_id, due_time] : state_->due_times) {
    if (due_time > check_time_ && view.is_healthy(node_id)) continue;
    state_->detector.record_poll(node_id);
    requests[node_id] = {epoch_, node_id == root_node_ ? state_->detector.get_usage() : UsageSummary{}};
  }
  std::erase_if(state_->due_times, [&](const auto& entry) { return requests.contains(entry.first); });
  lock.unlock();
  for (const auto& [node_id, request] : requests) send_poll(node_id, request);
  return fault;
}

bool EpochMonitor::are_all_computing() const {
  const std::lock_guard lock(state_->mutex);
  return state_->detector.are_all_computing();
}

EpochAge EpochMonitor::get_age() const {
  const std::lock_guard lock(state_->mutex);
  return state_->detector.get_age();
}

bool EpochMonitor::take_new_commit() {
  const std::uint64_t commit_count = get_age().commit_count;
  return std::exchange(taken_commit_count_, commit_count) != commit_count;
}

void EpochMonitor::send_poll(NodeId node_id, const ReportRequest& request) {
  auto handle_reply = [state = state_, node_id, due_time = check_time_ + poll_interval_seconds_,
                       refusal_deadline = Clock::now() + kPollTimeout / 2](const CallResult& result) {
    const std::lock_guard lock(state->mutex);
    state->due_times[node_id] = result.error ? 0 : due_time;
    try {
      if (!result.error) {
        state->detector.record_report(node_id, decode_message<WorkerReport>(result.reply));
      } else if (Clock::now() < refusal_deadline) {
        state->detector.record_refusal(node_id);
      }
    } catch (const CorruptDataError&) {
      state->detector.record_refusal(node_id);
    }
  };
  transport_.call_method(node_id, Lane::kControl, kWorkerReportMethod, encode_message(request), kPollTimeout,
                         std::move(handle_reply));
}

ProbeResult probe_nodes(const NodeContext& node, std::span<const NodeId> node_ids) {
  const auto deadline = Clock::now() + kProbeTimeout;
  const Bytes request = encode_message(ReportRequest{});
  const auto send_probe = [&](NodeId node_id) {
    return node.transport.call_method(node_id, Lane::kControl, kWorkerReportMethod, request,
                                      2 * kProbeTimeout);
  };
  std::map<NodeId, std::future<Bytes>> replies;
  for (const NodeId node_id : node_ids) replies[node_id] = send_probe(node_id);

  ProbeResult result;
  std::set<NodeId> repeated_nodes;
  const auto try_finish_probe = [&](NodeId node_id) {
    std::future<Bytes>& reply = replies.at(node_id);
    if (!node.membership.get_view()->is_healthy(node_id)) return true;
    if (reply.wait_for(0s) != std::future_status::ready) return false;
    try {
      result.reports[node_id] = decode_message<WorkerReport>(reply.get());
    } catch (const std::exception& error) {
      // An older connection may have timed out. Only a stopped process also fails the second call in time.
      if (repeated_nodes.insert(node_id).second) {
        reply = send_probe(node_id);
        return false;
      }
      spdlog::info("event=probe_failed node={} error=\"{}\"", node_id, error.what());
    }
    return true;
  };
  std::vector<NodeId> pending_nodes(node_ids.begin(), node_ids.end());
  while (!pending_nodes.empty() && Clock::now() < deadline) {
    replies.at(pending_nodes.front()).wait_for(50ms);
    std::erase_if(pending_nodes, try_finish_probe);
  }
  result.timed_out_nodes = std::move(pending_nodes);
  return result;
}

}  // namespace dfamin
