// Decides from the participants' reports whether an epoch must be replaced, and without which nodes. It has
// no clock and no sockets. A wrong decision costs time, never correctness. See journal/recovery.md.
#pragma once

#include <map>
#include <optional>

#include "cluster/membership/cluster_view.h"
#include "job/scheduler/delay_meter.h"
#include "job/scheduler/slow_node_policy.h"
#include "job/worker/worker_report.h"

namespace dfamin {

enum class FaultKind : std::uint8_t {
  kLost,         ///< The process has ended, or is silent and has lost its lease.
  kUnreachable,  ///< The node holds its lease but does not answer the coordinator.
  kPartitioned,  ///< Many nodes, but a minority, fell silent together.
  kCutOff,       ///< The node lacks a link to another participant or to etcd.
  kSlow,         ///< The node is slow or flaps. The epoch could finish, but much later.
  kStalledDisk,  ///< The node's disk blocks it. That disk may be merely slow.
  kDraining,     ///< A node is about to stop, and the epoch has committed since it said so.
  // See ErrorKind.
  kTransientError,
  kInternalError,
  kMemoryShortage,
  kMemoryContention,
  kLostSegment,
  kDamagedScratch,
  kRefusedScratch,
};

struct Fault {
  FaultKind kind = FaultKind::kLost;
  std::vector<NodeId> suspects;  ///< The nodes to exclude.
  std::string cause;
  /// Of a broken link, whose first end is the only suspect.
  std::optional<NodeId> other_end;
  NodeId reporter = 0;  ///< Of an error.
};

/// Returns for example "node 3" or "2 nodes (3, 4)".
std::string describe_nodes(std::span<const NodeId> node_ids);

class FaultDetector {
 public:
  /// For the epoch of `job`, which begins at `unix_time`. Each participant is polled every
  /// `poll_interval_seconds`.
  FaultDetector(const Job& job, double unix_time, double poll_interval_seconds);

  void record_poll(NodeId node_id);
  void record_report(NodeId node_id, WorkerReport report);
  /// A poll failed before its timeout, because the connection was refused or reset.
  void record_refusal(NodeId node_id);

  /// Advances the detector's time. Of a long `elapsed_seconds` only a part counts, because then the caller
  /// was paused itself and could not receive reports.
  std::optional<Fault> detect_fault(double elapsed_seconds, const ClusterView& view);

  /// Whether the latest report of each participant shows it computing, without an error.
  bool are_all_computing() const;

  UsageSummary get_usage() const;
  EpochAge get_age() const { return members_.at(root_node_).report.age; }

 private:
  struct EpochMember {
    std::uint64_t incarnation = 0;
    WorkerReport report;  ///< The latest.
    double report_time = 0;
    std::optional<double> unanswered_since;
    int refusal_count = 0;
    /// Since then the node has started no operation and released no message.
    double operation_time = 0;
    double receive_time = 0;   ///< Since then it has received no collective byte.
    double activity_time = 0;  ///< Since then its ranks have neither worked nor waited for another node.
    double activity_cpu_seconds = 0;  ///< The `rank_cpu_seconds` at that time.
    // Rates between the last two reports.
    double cpu_load = 0;
    double paused_fraction = 0;
    double steal_fraction = 0;
    double waiting_fraction = 0;
    double traffic_rate = 0;
    double peak_cpu_load = 0;
    double peak_traffic_rate = 0;
    // Moving averages of the number of its ranks that run, and of those that wait for a processor.
    double running_rank_count = 0;
    double runnable_rank_count = 0;
    double running_thread_count = 0;  ///< Likewise, with those that serve transfers and repairs.
    double active_processor_share =
        0;                      ///< The latest result of get_processor_share. It outlasts a long wait.
    double outage_seconds = 0;  ///< The sum of its recent silences.
    /// Grows while the node looks slow or the others wait for it, and shrinks otherwise. For display only.
    double delay_seconds = 0;
  };

  static double get_running_wait_fraction(const EpochMember& member);
  /// Returns the part of the processor time that its ranks ask for and its process gets, or nothing if they
  /// are nearly idle.
  static std::optional<double> get_processor_share(const EpochMember& member);
  double get_silence(const EpochMember& member) const {
    return now_ - member.unanswered_since.value_or(now_);
  }
  /// Returns the traffic, in bytes per second, above which a delay may be queueing.
  double compute_queueing_rate() const;
  double compute_median(const std::function<double(const EpochMember&)>& get_value) const;
  std::optional<Fault> detect_member_fault(
      FaultKind kind, std::string_view symptom,
      const std::function<bool(NodeId, const EpochMember&)>& is_faulty) const;
  void measure_delays(double elapsed_seconds);
  std::optional<Fault> detect_silence(const ClusterView& view) const;
  std::optional<Fault> detect_stalled_disks(const ClusterView& view) const;
  std::optional<Fault> detect_partition() const;
  std::optional<Fault> detect_error() const;
  std::optional<Fault> detect_broken_link() const;
  std::optional<Fault> detect_deadlock() const;
  std::optional<Fault> detect_stuck_workers(const ClusterView& view) const;
  std::optional<Fault> detect_drain();
  std::optional<Fault> detect_flapping(double elapsed_seconds);
  std::optional<Fault> detect_slowness(double elapsed_seconds);
  std::vector<NodeId> find_stragglers() const;

  Revision epoch_;
  NodeId root_node_;
  SlowNodePolicy slow_node_policy_;
  DelayMeter delay_meter_;
  double now_ = 0;
  std::optional<double> drain_start_time_;
  std::uint64_t drain_commit_count_ = 0;  ///< At that time.
  std::map<NodeId, EpochMember> members_;
};

}  // namespace dfamin
