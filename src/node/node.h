#pragma once

#include <absl/random/random.h>

#include "job/publication/member_service.h"
#include "job/publication/publication_service.h"
#include "job/scheduler/scheduler.h"
#include "job/scheduler/status_poller.h"
#include "job/transfer/upload_expiry.h"
#include "job/worker/worker.h"
#include "node/data_auditor.h"
#include "node/disk_monitor.h"
#include "node/marked_record_log.h"
#include "node/node_drainer.h"
#include "node/peer_connector.h"
#include "node/rebuild_service.h"
#include "node/segment_collector.h"
#include "node/storage_binding.h"
#include "records/record_file.h"
#include "server/api_server.h"

namespace dfamin {

/// All services of a node process. They run from construction, which does not wait for the cluster, to
/// destruction. Each member uses only earlier ones.
class Node {
 public:
  /// `rebuild_failures` must outlive the node.
  Node(NodeConfig config, RebuildFailures& rebuild_failures);
  ~Node();

  /// See Membership::needs_restart.
  bool needs_restart() const { return membership_.needs_restart(); }
  /// The last valid ones of node.toml.
  AccessTokens get_tokens() { return access_.get_tokens(); }

  /// Precedes a stop. See Worker::begin_drain.
  void begin_drain();
  /// Whether the node computes in no epoch, or cannot learn of the next one.
  bool can_stop() const;

 private:
  /// Whether the node serves requests about jobs, counts in majorities, and is not about to stop.
  bool is_healthy() const;
  void collect_garbage();
  void run_coordinator_maintenance();

  const NodeConfig config_;
  Transport transport_;
  GroupRegistry groups_;
  RecordFile record_file_{config_.data_directory / "records"};
  MarkedRecordLog record_log_{config_, record_file_};
  RecordStore record_store_{record_log_, absl::BitGen()() | 1};
  PeriodicTask record_scrub_{"scrubbing the records", RecordFile::kScrubInterval,
                             [this] { record_file_.scrub_file(); }};
  Membership membership_;
  RebuildService rebuild_service_;
  MemberService member_service_{transport_, membership_, record_store_};
  PeerConnector connector_{config_, transport_, membership_};
  WriteBarrier write_barrier_{config_, transport_, membership_};
  EtcdPlacementRegister placement_register_;
  StorageService storage_;
  Subscription view_subscription_;
  Subscription placement_subscription_;  ///< Runs before `mirror_` shows an adopted job.
  JobMirror mirror_;
  const NodeContext context_;
  PublicationService publication_service_{context_, record_store_};
  PublicationClient publications_{context_, &write_barrier_};
  Worker worker_;
  StatusPoller status_poller_;
  Scheduler scheduler_;
  DataAuditor data_auditor_{context_, status_poller_};
  NodeDrainer node_drainer_{context_, status_poller_, publications_};
  SegmentCollector segment_collector_{context_, publications_};
  DiskMonitor disk_monitor_{context_, status_poller_};
  std::uint64_t collected_end_count_ = 0;  ///< Only `garbage_collection_` uses it.
  std::uint64_t completion_count_ = 0;     ///< Likewise.
  PeriodicTask garbage_collection_;
  UploadExpiry upload_expiry_{context_, publications_};
  PeriodicTask maintenance_;
  const std::unique_ptr<JobService> job_service_;
  AccessControl access_{config_.tokens, [this] { return membership_.is_drained(); },
                        [this](NodeId node_id) { membership_.require_added_node(node_id); }};
  PeriodicTask token_reload_;
  ApiServer api_server_;
};

}  // namespace dfamin
