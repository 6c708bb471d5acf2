#include "job/scheduler/fault_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace dfamin {
namespace {

constexpr double kMaxStepSeconds = 0.5;
/// etcd can revoke the leases of healthy nodes, so an expired lease counts only together with this silence.
constexpr double kSilenceWithoutLeaseSeconds = 0.7;
constexpr double kSilenceWithLeaseSeconds = 8;
constexpr double kJoinTimeoutSeconds = 12;
constexpr double kLinkTimeoutSeconds = 8;
constexpr double kDeadlockTimeoutSeconds = 40;
/// The ranks of the previous epoch must end first.
constexpr double kStartTimeoutSeconds = 30;
/// Exceeds the timeouts of storage and etcd, whose errors say more.
constexpr double kInactivityTimeoutSeconds = 60;
constexpr double kStalledDiskTimeoutSeconds = 12;
/// More than a waiting rank uses in that time, and less than one that reads pages from a slow disk.
constexpr double kMinActiveCpuSeconds = 0.05;
/// One reset connection does not prove that the process has ended.
constexpr int kMaxRefusalCount = 2;

/// Leaves a draining node time to learn of the next epoch. See kMaxDrainDuration.
constexpr double kDrainCommitTimeoutSeconds = 10;

/// One node can be silent for this long by chance, but not many at once while most others answer.
constexpr double kPartitionSeconds = 3;
constexpr std::size_t kMinPartitionedCount = 8;
constexpr std::size_t kMaxNodesPerPartitionedNode = 20;

constexpr double kMinOutageSeconds = 1;
constexpr double kMaxOutageSeconds = 10;
constexpr double kToleratedOutageFraction = 0.1;

constexpr std::string_view kSlownessSymptom = "ran much slower than the others";
constexpr double kMinReportedDelaySeconds = 3;
constexpr double kMaxReportedDelaySeconds = 8;
/// A node is slow if it has under 1 / kSlowFactor of the processor time or bandwidth that it should have.
constexpr double kSlowFactor = 4;
/// Lower, because the health probe misses the first 20 ms of each pause.
constexpr double kThrottledFactor = 2.5;
/// For the kernel's exact accounts. A third is slow even if the median node gets only three quarters.
constexpr double kContentionFactor = 2.2;
constexpr double kRankAverageSeconds = 0.7;
constexpr double kMinActiveRankCount = 0.1;
/// If most nodes get less, all are overloaded, and their shares differ by chance.
constexpr double kMinUsualProcessorShare = 0.5;
constexpr double kSlowRoundTripFactor = 10;
constexpr double kMinSlowRoundTripSeconds = 0.01;
constexpr double kMinStragglerWaitSeconds = 0.3;
/// A node with this multiple of the median load may just have more work.
constexpr double kSkewFactor = 1.5;

bool contains_node(std::span<const NodeId> node_ids, NodeId node_id) {
  return std::ranges::find(node_ids, node_id) != node_ids.end();
}

FaultKind get_fault_kind(ErrorKind kind) {
  switch (kind) {
    case ErrorKind::kTransient:
      return FaultKind::kTransientError;
    case ErrorKind::kMemoryShortage:
      return FaultKind::kMemoryShortage;
    case ErrorKind::kMemoryContention:
      return FaultKind::kMemoryContention;
    case ErrorKind::kLostSegment:
      return FaultKind::kLostSegment;
    case ErrorKind::kDamagedScratch:
      return FaultKind::kDamagedScratch;
    case ErrorKind::kRefusedScratch:
      return FaultKind::kRefusedScratch;
    default:
      return FaultKind::kInternalError;
  }
}

std::vector<double> list_exclusion_ages(const JobRecord& record, double unix_time) {
  std::vector<double> ages;
  for (const Recovery& recovery : record.recoveries) {
    if (recovery.cause.find(kSlownessSymptom) != std::string::npos)
      ages.push_back(std::max(0.0, unix_time - recovery.time));
  }
  return ages;
}

}  // namespace

std::string describe_nodes(std::span<const NodeId> node_ids) {
  constexpr std::size_t kMaxListedCount = 8;
  if (node_ids.size() == 1) return fmt::format("node {}", node_ids[0]);
  const auto listed = node_ids.first(std::min(node_ids.size(), kMaxListedCount));
  return fmt::format("{} nodes ({}{})", node_ids.size(), fmt::join(listed, ", "),
                     listed.size() < node_ids.size() ? ", ..." : "");
}

FaultDetector::FaultDetector(const Job& job, double unix_time, double poll_interval_seconds)
    : epoch_(job.revision),
      root_node_(job.record.plan.participants.at(0).node),
      slow_node_policy_(poll_interval_seconds, list_exclusion_ages(job.record, unix_time)) {
  for (const Participant& participant : job.record.plan.participants) {
    members_[participant.node] = {participant.incarnation, {.incarnation = participant.incarnation}};
  }
}

void FaultDetector::record_poll(NodeId node_id) {
  EpochMember& member = members_.at(node_id);
  if (!member.unanswered_since) member.unanswered_since = now_;
}

void FaultDetector::record_report(NodeId node_id, WorkerReport report) {
  EpochMember& member = members_.at(node_id);
  const ActivityCounters& before = member.report.counters;
  const ActivityCounters& after = report.counters;
  if (!member.report.has_joined || report.operation_count != member.report.operation_count ||
      report.unsent_nodes != member.report.unsent_nodes) {
    member.operation_time = now_;
  }
  if (after.collective_bytes_received != before.collective_bytes_received ||
      member.report.awaited_nodes.empty()) {
    member.receive_time = now_;
  }
  if (report.has_joined &&
      (member.operation_time == now_ || report.is_paused || !report.awaited_nodes.empty() ||
       after.storage_bytes != before.storage_bytes ||
       after.collective_bytes_received != before.collective_bytes_received ||
       std::abs(after.rank_cpu_seconds - member.activity_cpu_seconds) >= kMinActiveCpuSeconds)) {
    member.activity_time = now_;
    member.activity_cpu_seconds = after.rank_cpu_seconds;
  }
  double outage_seconds = get_silence(member);
  if (const double seconds = after.clock_seconds - before.clock_seconds;
      member.report.has_joined && seconds > 0) {
    member.cpu_load = (after.cpu_seconds - before.cpu_seconds) / seconds;
    member.paused_fraction = (after.paused_seconds - before.paused_seconds) / seconds;
    member.steal_fraction = (after.steal_seconds - before.steal_seconds) / seconds;
    member.waiting_fraction =
        std::clamp((after.waiting_seconds - before.waiting_seconds) / seconds, 0.0, 1.0);
    // The coordinator does not see its own pauses as silence.
    if (kThrottledFactor * (1 - member.paused_fraction) < 1)
      outage_seconds =
          std::max(outage_seconds, std::min(member.paused_fraction * seconds, kMaxOutageSeconds / 2));
    member.traffic_rate = static_cast<double>(after.traffic_bytes - before.traffic_bytes) / seconds;
    const auto update_average = [&](double& average, double ActivityCounters::*counter) {
      average = std::lerp(std::max(0.0, after.*counter - before.*counter) / seconds, average,
                          std::exp(-seconds / kRankAverageSeconds));
    };
    update_average(member.running_thread_count, &ActivityCounters::cpu_seconds);
    update_average(member.running_rank_count, &ActivityCounters::rank_cpu_seconds);
    update_average(member.runnable_rank_count, &ActivityCounters::rank_runnable_seconds);
    member.active_processor_share = get_processor_share(member).value_or(member.active_processor_share);
    member.peak_cpu_load = std::max(member.peak_cpu_load, member.cpu_load);
    member.peak_traffic_rate = std::max(member.peak_traffic_rate, member.traffic_rate);
  }
  member.report = std::move(report);
  member.report_time = now_;
  if (outage_seconds > kMinOutageSeconds) member.outage_seconds += outage_seconds;
  member.unanswered_since.reset();
  member.refusal_count = 0;
}

void FaultDetector::record_refusal(NodeId node_id) { ++members_.at(node_id).refusal_count; }

std::optional<Fault> FaultDetector::detect_fault(double elapsed_seconds, const ClusterView& view) {
  elapsed_seconds = std::min(elapsed_seconds, kMaxStepSeconds);
  now_ += elapsed_seconds;
  measure_delays(elapsed_seconds);
  if (auto fault = detect_partition()) return fault;
  if (auto fault = detect_silence(view)) return fault;
  if (auto fault = detect_error()) return fault;
  if (auto fault = detect_broken_link()) return fault;
  if (auto fault = detect_deadlock()) return fault;
  if (auto fault = detect_stuck_workers(view)) return fault;
  if (auto fault = detect_drain()) return fault;
  if (auto fault = detect_flapping(elapsed_seconds)) return fault;
  if (auto fault = detect_slowness(elapsed_seconds)) return fault;
  return detect_stalled_disks(view);  // Last, because the caller may ignore it.
}

bool FaultDetector::are_all_computing() const {
  return std::ranges::all_of(members_, [](const auto& entry) {
    return entry.second.report.has_joined && entry.second.report.error.message.empty();
  });
}

UsageSummary FaultDetector::get_usage() const {
  std::vector<WorkerUsage> usages;
  usages.reserve(members_.size());
  for (const auto& [node_id, member] : members_) usages.push_back(member.report.usage);
  UsageSummary usage = summarize_usage(usages);
  for (const auto& [node_id, member] : members_) {
    if (member.delay_seconds > kMinReportedDelaySeconds || delay_meter_.is_delaying(node_id))
      usage.slow_nodes.push_back(node_id);
  }
  usage.node_delays = delay_meter_.list_delays();
  return usage;
}

void FaultDetector::measure_delays(double elapsed_seconds) {
  std::map<NodeId, double> waiting_fractions;
  for (const auto& [node_id, member] : members_) {
    if (!member.report.has_joined || member.report.is_paused) return;
    waiting_fractions[node_id] = get_running_wait_fraction(member);
  }
  delay_meter_.record_interval(elapsed_seconds, waiting_fractions);
}

// A stopped process cannot tell its pause from a wait.
double FaultDetector::get_running_wait_fraction(const EpochMember& member) {
  return std::max(0.0, member.waiting_fraction - member.paused_fraction);
}

std::optional<double> FaultDetector::get_processor_share(const EpochMember& member) {
  const double active_count = member.running_rank_count + member.runnable_rank_count;
  if (active_count < kMinActiveRankCount) return std::nullopt;
  return std::min(1.0, member.running_thread_count / active_count);
}

double FaultDetector::compute_median(const std::function<double(const EpochMember&)>& get_value) const {
  std::vector<double> values;
  values.reserve(members_.size());
  for (const auto& [node_id, member] : members_) values.push_back(get_value(member));
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// The bandwidth is a peak, so a high one does not prove that less traffic causes no queues.
double FaultDetector::compute_queueing_rate() const {
  const double bandwidth =
      compute_median([](const EpochMember& member) { return member.report.bytes_per_second; });
  return std::min(bandwidth, NetworkEstimate().bytes_per_second) / kSlowFactor;
}

std::optional<Fault> FaultDetector::detect_member_fault(
    FaultKind kind, std::string_view symptom,
    const std::function<bool(NodeId, const EpochMember&)>& is_faulty) const {
  std::vector<NodeId> suspects;
  for (const auto& [node_id, member] : members_) {
    if (is_faulty(node_id, member)) suspects.push_back(node_id);
  }
  if (suspects.empty()) return std::nullopt;
  return Fault{kind, suspects, fmt::format("{} {}", describe_nodes(suspects), symptom)};
}

std::optional<Fault> FaultDetector::detect_silence(const ClusterView& view) const {
  const auto has_stopped = [&](NodeId node_id, const EpochMember& member) {
    return member.refusal_count >= (view.is_healthy(node_id) ? kMaxRefusalCount : 1) ||
           member.report.incarnation != member.incarnation;
  };
  const auto has_expired = [&](NodeId node_id, const EpochMember& member) {
    return !view.is_healthy(node_id) && get_silence(member) > kSilenceWithoutLeaseSeconds;
  };
  const auto is_unreachable = [&](NodeId /*node_id*/, const EpochMember& member) {
    return get_silence(member) > kSilenceWithLeaseSeconds;
  };
  const auto has_missed_epoch = [&](NodeId /*node_id*/, const EpochMember& member) {
    return member.report_time > kJoinTimeoutSeconds && member.report.mirror_revision < epoch_;
  };
  if (auto fault = detect_member_fault(FaultKind::kLost, "stopped or restarted", has_stopped)) return fault;
  if (auto fault = detect_member_fault(FaultKind::kLost, "stopped answering and lost the lease", has_expired))
    return fault;
  if (auto fault =
          detect_member_fault(FaultKind::kUnreachable, "did not answer the coordinator", is_unreachable))
    return fault;
  return detect_member_fault(FaultKind::kCutOff, "did not receive the epoch from etcd", has_missed_epoch);
}

// A node that gives up its lease (see DiskMonitor) still answers polls.
std::optional<Fault> FaultDetector::detect_stalled_disks(const ClusterView& view) const {
  std::optional<Fault> fault = detect_member_fault(
      FaultKind::kStalledDisk, "made no progress on a failed or hung disk",
      [&](NodeId node_id, const EpochMember& member) {
        const bool is_blocked = member.report_time - member.activity_time > kStalledDiskTimeoutSeconds;
        return member.report.has_stalled_disk && (is_blocked || !view.is_healthy(node_id));
      });
  return fault && 2 * fault->suspects.size() <= view.get_healthy_node_ids().size() ? fault : std::nullopt;
}

std::optional<Fault> FaultDetector::detect_partition() const {
  const std::size_t silent_count = std::ranges::count_if(
      members_, [&](const auto& entry) { return get_silence(entry.second) > kPartitionSeconds; });
  if (silent_count < std::max(kMinPartitionedCount, members_.size() / kMaxNodesPerPartitionedNode))
    return std::nullopt;
  // The polls are staggered, so the other nodes of the partition have been silent for a shorter time.
  std::optional<Fault> fault = detect_member_fault(
      FaultKind::kPartitioned, "stopped answering together",
      [&](NodeId /*node_id*/, const EpochMember& member) { return get_silence(member) > kMinOutageSeconds; });
  return fault && 2 * fault->suspects.size() < members_.size() ? fault : std::nullopt;
}

std::optional<Fault> FaultDetector::detect_error() const {
  for (const auto& [node_id, member] : members_) {
    const EpochError& error = member.report.error;
    if (error.message.empty()) continue;
    Fault fault{.kind = get_fault_kind(error.kind),
                .cause = fmt::format("node {}: {}", node_id, error.message),
                .reporter = node_id};
    if (error.kind == ErrorKind::kTransient || error.kind == ErrorKind::kDamagedScratch)
      fault.suspects = {node_id};
    return fault;
  }
  return std::nullopt;
}

// A link is broken if a message was sent long ago, and its idle receiver has not received a byte since.
std::optional<Fault> FaultDetector::detect_broken_link() const {
  std::map<NodeId, std::set<NodeId>> broken_links;
  bool has_timed_out = false;
  const double queueing_rate = compute_queueing_rate();
  for (const auto& [receiver_id, receiver] : members_) {
    const double idle_time = std::max(receiver.receive_time, receiver.operation_time);
    if (receiver.report_time - idle_time < kLinkTimeoutSeconds / 2) continue;
    for (const NodeId sender_id : receiver.report.awaited_nodes) {
      const EpochMember& sender = members_.at(sender_id);
      const bool is_sent = sender.report.operation_count == receiver.report.operation_count
                               ? !contains_node(sender.report.unsent_nodes, receiver_id)
                               : sender.report.operation_count > receiver.report.operation_count;
      if (!is_sent || sender.traffic_rate > queueing_rate) continue;
      has_timed_out |=
          receiver.report_time - std::max(idle_time, sender.operation_time) > kLinkTimeoutSeconds;
      broken_links[receiver_id].insert(sender_id);
      broken_links[sender_id].insert(receiver_id);
    }
  }
  if (!has_timed_out) return std::nullopt;
  const auto& [suspect, peers] = *std::ranges::max_element(broken_links, {}, [&](const auto& entry) {
    return std::pair(entry.second.size(), members_.at(entry.first).report.round_trip_seconds);
  });
  return Fault{FaultKind::kCutOff,
               {suspect},
               fmt::format("messages are lost between node {} and {}", suspect,
                           describe_nodes(std::vector(peers.begin(), peers.end()))),
               *peers.begin()};
}

std::optional<Fault> FaultDetector::detect_deadlock() const {
  for (const auto& [node_id, member] : members_) {
    const double idle_time = std::max(member.receive_time, member.operation_time);
    if (member.report_time - idle_time < kDeadlockTimeoutSeconds) return std::nullopt;
  }
  return Fault{FaultKind::kTransientError, {}, "all nodes were waiting for each other"};
}

// Covers any cause that no other rule knows, such as hung disks on most nodes. The error stalls the
// job if it recurs.
std::optional<Fault> FaultDetector::detect_stuck_workers(const ClusterView& view) const {
  std::optional<Fault> fault = detect_member_fault(
      FaultKind::kTransientError, "answered but made no progress, as with a hung disk",
      [](NodeId /*node_id*/, const EpochMember& member) {
        return member.report_time - member.activity_time >
               (member.report.has_joined ? kInactivityTimeoutSeconds : kStartTimeoutSeconds);
      });
  if (fault && 2 * fault->suspects.size() > view.get_healthy_node_ids().size()) fault->suspects.clear();
  return fault;
}

// The node is no suspect, because the probes leave it out, and its next process must not be excluded.
std::optional<Fault> FaultDetector::detect_drain() {
  std::optional<Fault> fault = detect_member_fault(
      FaultKind::kDraining, "got SIGTERM and drained",
      [](NodeId /*node_id*/, const EpochMember& member) { return member.report.is_draining; });
  if (!fault) return std::nullopt;
  const WorkerReport& root = members_.at(root_node_).report;
  if (!drain_start_time_) {
    drain_start_time_ = now_;
    drain_commit_count_ = root.age.commit_count;
  }
  if (root.age.commit_count == drain_commit_count_ && !root.is_paused &&
      now_ < *drain_start_time_ + kDrainCommitTimeoutSeconds)
    return std::nullopt;
  fault->suspects.clear();
  return fault;
}

std::optional<Fault> FaultDetector::detect_flapping(double elapsed_seconds) {
  for (auto& [node_id, member] : members_) {
    member.outage_seconds = std::max(0.0, member.outage_seconds - kToleratedOutageFraction * elapsed_seconds);
  }
  const double limit_seconds = kMaxOutageSeconds + kSkewFactor * compute_median(&EpochMember::outage_seconds);
  return detect_member_fault(
      FaultKind::kSlow, "repeatedly stopped answering",
      [&](NodeId /*node_id*/, const EpochMember& member) { return member.outage_seconds > limit_seconds; });
}

// That the others wait for a node proves nothing, because it may have more work. Each test below therefore
// needs evidence that the node gets less from its processor or network than the others do.
std::optional<Fault> FaultDetector::detect_slowness(double elapsed_seconds) {
  const double running_fraction = 1 - compute_median(&EpochMember::paused_fraction);
  const double unstolen_fraction = 1 - compute_median(&EpochMember::steal_fraction);
  const double processor_share = compute_median(&EpochMember::active_processor_share);
  const double cpu_load = compute_median(&EpochMember::cpu_load);
  const double peak_cpu_load = std::min(1.0, compute_median(&EpochMember::peak_cpu_load));
  const double traffic_rate = compute_median(&EpochMember::traffic_rate);
  const double peak_traffic_rate = compute_median(&EpochMember::peak_traffic_rate);
  const double queueing_rate = compute_queueing_rate();
  const double slow_round_trip =
      std::max(kMinSlowRoundTripSeconds, kSlowRoundTripFactor * compute_median([](const EpochMember& member) {
                                           return member.report.round_trip_seconds;
                                         }));
  const std::vector<NodeId> stragglers = find_stragglers();

  // The upper median, because a slow node waits least, and may be one of only two.
  const double waiting_fraction =
      -compute_median([](const EpochMember& member) { return -member.waiting_fraction; });
  EpochSample sample{elapsed_seconds, waiting_fraction, members_.at(root_node_).report.commit_count};
  sample.age = get_age();
  for (auto& [node_id, member] : members_) {
    const bool is_throttled = (1 - member.paused_fraction) * kThrottledFactor < running_fraction;
    const bool has_busy_host = (1 - member.steal_fraction) * kContentionFactor < unstolen_fraction;
    const bool shares_processor =
        processor_share > kMinUsualProcessorShare &&
        get_processor_share(member).value_or(1) * kContentionFactor < processor_share;
    const bool is_loaded = member.cpu_load > std::max(kSkewFactor * cpu_load, 1 / kSlowFactor) ||
                           member.traffic_rate > std::max(kSkewFactor * traffic_rate, queueing_rate);
    const bool is_delayed = member.report.round_trip_seconds > slow_round_trip && !is_loaded;
    const bool is_starved = contains_node(stragglers, node_id) &&
                            member.cpu_load * kSlowFactor < peak_cpu_load &&
                            member.traffic_rate * kSlowFactor < peak_traffic_rate;
    Slowness& slowness = sample.nodes[node_id];
    if (has_busy_host || is_delayed || is_starved) slowness = Slowness::kLikely;
    if (is_throttled || shares_processor) slowness = Slowness::kCertain;
    if (has_busy_host || shares_processor || !(is_delayed || is_starved))
      sample.node_waiting_fractions[node_id] = get_running_wait_fraction(member);
    const bool delays_others = slowness != Slowness::kNone || contains_node(stragglers, node_id);
    member.delay_seconds =
        std::clamp(member.delay_seconds + (delays_others ? elapsed_seconds : -elapsed_seconds / 2), 0.0,
                   kMaxReportedDelaySeconds);
  }
  const std::vector<NodeId> slow_nodes = slow_node_policy_.select_slow_nodes(sample);
  return detect_member_fault(
      FaultKind::kSlow, kSlownessSymptom,
      [&](NodeId node_id, const EpochMember& /*member*/) { return contains_node(slow_nodes, node_id); });
}

/// Returns the few nodes for which most others have been waiting, if there are such.
std::vector<NodeId> FaultDetector::find_stragglers() const {
  std::vector<NodeId> stragglers;
  std::map<NodeId, std::size_t> waiter_counts;
  std::size_t waiting_count = 0;
  const std::size_t max_count = std::max<std::size_t>(1, members_.size() / 10);
  for (const auto& [node_id, member] : members_) {
    const WorkerReport& report = member.report;
    if (!report.has_joined || report.is_paused) return {};
    if (report.awaited_nodes.empty()) stragglers.push_back(node_id);
    if (report.wait_seconds < kMinStragglerWaitSeconds) continue;
    ++waiting_count;
    if (report.awaited_nodes.size() > max_count) continue;
    for (const NodeId awaited : report.awaited_nodes) ++waiter_counts[awaited];
  }
  if (stragglers.empty()) {  // No node is computing, so the wait is for a transfer.
    for (const auto& [node_id, count] : waiter_counts) {
      if (2 * count > members_.size()) stragglers.push_back(node_id);
    }
  }
  return 2 * waiting_count >= members_.size() && stragglers.size() <= max_count ? stragglers
                                                                                : std::vector<NodeId>{};
}

}  // namespace dfamin
