#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <list>
#include <mutex>

#include "storage/disk_probe.h"
#include "storage/fragment_handover.h"
#include "storage/protocol.h"

namespace dfamin::storage {

/// Answers the calls of `method` on `pool`. An exception of `compute_reply` is sent as an error.
void serve_method(Transport& transport, MethodId method, boost::asio::thread_pool& pool,
                  std::function<Bytes(NodeId, ByteSpan)> compute_reply);

/// Serves a node's disk to the cluster, on its own threads.
class FragmentServer {
 public:
  FragmentServer(const StorageOptions& options, Transport& transport, FragmentDisk& disk,
                 DiskProbe& disk_probe, const PlacementTracker& tracker, FragmentHandover& handover);
  ~FragmentServer();

  /// Runs FragmentDisk::delete_ended_jobs in the background.
  void delete_ended_jobs(EndedJobs ended_jobs);

  /// See StorageService::set_jobs_before_restart.
  void set_jobs_before_restart(std::set<std::uint64_t> job_ids);

  /// The arrival time of the last write, which indicates a running job.
  Clock::time_point get_last_write_time() const { return last_write_time_; }

 private:
  struct QueuedWrite {
    SegmentGroup group;
    std::vector<Bytes> records;
    Responder responder;
  };

  void post_deletion(std::function<void()> deletion);
  Bytes read_fragments(ByteSpan request);
  Bytes probe_fragments(ByteSpan request);
  Bytes probe_wide_copies(ByteSpan request);
  Bytes read_wide_copies(ByteSpan request);
  void prune_wide_copies(ByteSpan request);
  FragmentPresence probe_fragment(const FragmentId& fragment);
  bool has_restarted_since(std::uint64_t job_id);
  /// `records` are well-formed and of one group.
  void enqueue_write(std::vector<Bytes> records, Responder responder);
  /// Group commit: stores the oldest queued write together with others of its group.
  void commit_batch();

  const StorageOptions& options_;
  Transport& transport_;
  FragmentDisk& disk_;
  DiskProbe& disk_probe_;
  std::atomic<Clock::time_point> last_write_time_{};
  std::mutex mutex_;  ///< Guards the next four members.
  std::optional<std::set<std::uint64_t>> jobs_before_restart_;
  std::list<QueuedWrite> queued_writes_;
  std::uint64_t queued_bytes_ = 0;   ///< Includes the batch that is being written.
  Clock::time_point progress_time_;  ///< When the queue last became non-empty, or a batch ended.
  boost::asio::thread_pool write_pool_{1};
  boost::asio::thread_pool read_pool_{2};
  boost::asio::thread_pool maintenance_pool_{1};
  boost::asio::thread_pool deletion_pool_{1};
};

}  // namespace dfamin::storage
