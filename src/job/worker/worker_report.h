// The calls between nodes that this module makes.
#pragma once

#include <chrono>

#include "base/clock.h"
#include "collective/network_meter.h"
#include "job/worker/epoch_age.h"
#include "job/worker/usage_meter.h"
#include "net/rpc.h"

namespace dfamin {

inline constexpr MethodId kPingMethod = 300;          ///< Empty request and reply.
inline constexpr MethodId kWorkerReportMethod = 301;  ///< ReportRequest to WorkerReport.
inline constexpr MethodId kNodeStatusMethod = 302;    ///< Empty request to NodeStatus.
inline constexpr MethodId kSurveyMethod = 303;        ///< Node IDs to the unreachable ones among them.
inline constexpr MethodId kUploadMethod = 304;        ///< UploadRequest to UploadReply.

/// Of the monotonic clock.
inline double get_clock_seconds() {
  return std::chrono::duration<double>(Clock::now().time_since_epoch()).count();
}

struct ReportRequest {
  Revision epoch = 0;  ///< 0 for the probe before an epoch.
  UsageSummary usage;  ///< From the previous reports, for the node of rank 0 to publish.
};

/// Only the differences between two samples of one epoch are meaningful.
struct ActivityCounters {
  double clock_seconds = 0;
  double cpu_seconds = 0;
  double rank_cpu_seconds = 0;       ///< Of the ranks that have not ended.
  double rank_runnable_seconds = 0;  ///< In which those ranks waited for a processor.
  std::uint64_t storage_bytes = 0;   ///< That the epoch has sent to or received from storage.
  double paused_seconds = 0;         ///< In which the process could not run at all.
  double steal_seconds = 0;          ///< See MachineDelays.
  double waiting_seconds = 0;        ///< See GroupProgress::total_wait_time.
  std::uint64_t traffic_bytes = 0;
  std::uint64_t collective_bytes_received = 0;
};

enum class ErrorKind : std::uint8_t {
  kInternal,
  kTransient,         ///< Storage, etcd or the kernel's memory was unavailable.
  kMemoryShortage,    ///< The job would exceed memory_limit_mib.
  kMemoryContention,  ///< The job and the transfers of clients together would.
  kLostSegment,       ///< See LostSegmentError.
  kDamagedScratch,    ///< See ScratchError.
  kRefusedScratch,    ///< The job would exceed memory_limit_mib after its disk refused a scratch file.
};

struct EpochError {
  std::string message;  ///< Empty if there is no error.
  ErrorKind kind = ErrorKind::kInternal;
};

/// The epoch in which the kernel killed a node for lack of memory.
struct OomKill {
  JobId job_id = 0;
  Revision epoch = 0;
};

struct WorkerReport {
  std::uint64_t incarnation = 0;
  Revision mirror_revision = 0;
  bool has_stalled_disk = false;  ///< See DiskProbe::is_stalled.
  bool is_draining = false;       ///< See Worker::begin_drain.
  // The next four fields are set only for a probe.
  bool declines_work = false;  ///< Its disk is full or stalled, it is blocked, or it reaches few nodes.
  std::set<NodeId> stalled_peers;
  std::optional<OomKill> oom_kill;    ///< Of the previous process of this node.
  std::optional<double> steal_share;  ///< See StealMeter.
  bool has_joined = false;  ///< The node runs the requested epoch. Otherwise the fields below are unset.

  EpochError error;
  bool is_paused = false;          ///< See PausePoint.
  std::uint64_t commit_count = 0;  ///< Of the epoch. Only the node of rank 0 counts them.
  EpochAge age;                    ///< Likewise.
  WorkerUsage usage;
  ActivityCounters counters;
  double round_trip_seconds = 0;  ///< The lowest recent mean among a few other nodes.
  // See GroupProgress.
  std::uint64_t operation_count = 0;
  double wait_seconds = 0;
  double bytes_per_second = NetworkEstimate().bytes_per_second;
  std::vector<NodeId> awaited_nodes;
  std::vector<NodeId> unsent_nodes;
};

}  // namespace dfamin
