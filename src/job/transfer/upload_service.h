#pragma once

#include "api/job_service.h"
#include "job/scheduler/status_poller.h"
#include "job/transfer/input_comparison.h"
#include "job/transfer/label_checker.h"

namespace dfamin {

/// The node's side of the upload protocol. JobService has the contracts. Thread-safe.
class UploadService {
 public:
  UploadService(const NodeContext& node, StatusPoller& poller, RequestStores& stores,
                const LabelChecker& labels)
      : node_(node), poller_(poller), stores_(stores), labels_(labels), coordinator_(node) {}

  PartCheckResult check_parts(const std::string& name, JobId job_id, const PartCheck& check) const;
  UploadSession begin_upload(const std::string& name, const PartRange& part, JobId job_id);
  SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                               std::uint64_t checksum, Bytes segment);
  void store_symbols(const std::string& name, JobId job_id, const JobSymbols& symbols) const;
  /// Does nothing unless the job is uploading.
  void save_receipts(const std::string& name, JobId job_id) const;
  void finish_parts(const std::string& name, const FinishOptions& options,
                    std::span<const FinishedPart> parts) const;

 private:
  /// By first state.
  using RecordMap = std::map<StateNumber, PartRecord>;

  /// Returns the job from the mirror, which may be stale, if that is uploading and accepts `job_id`.
  std::optional<Job> find_mirrored_upload(const std::string& name, JobId job_id) const;
  /// Returns the result of `serve` for the result of find_mirrored_upload. While that throws JobChangedError,
  /// repeats it for no job, so that it reads one from etcd.
  auto serve_upload(const std::string& name, JobId job_id, auto serve) const;
  /// Returns the receipts of earlier uploads of `part`, if their segments are readable.
  std::vector<SegmentReceipt> collect_receipts(const Job& job, const PartRange& part,
                                               UploadReply reply) const;
  RowHashKey get_hash_key(const Job& job);
  /// Adds those of `parts` that `records` lacks, with durable manifests and member lists.
  void assemble_records(const Job& job, const PartList& parts, const FinishOptions& options,
                        RecordMap& records) const;
  /// Whether an uploaded segment can be unreadable, although no more disks have failed than are tolerated.
  bool needs_upload_probe() const;
  /// Checks the tables with `symbol_hash` against the readable stored parts, unless `parts` are the whole
  /// input.
  void check_earlier_parts(const Job& job, const PartList& parts, const std::string& symbol_hash) const;
  /// Adds the new ones of `parts`, and the symbol names. `records` are those of earlier attempts.
  void record_parts(Job& job, const PartList& parts, const FinishOptions& options, bool only_compares,
                    RecordMap& records) const;

  NodeContext node_;
  StatusPoller& poller_;
  RequestStores& stores_;
  const LabelChecker& labels_;
  UploadCoordinator coordinator_;
  const UploadContext context_{node_, stores_, coordinator_};
  std::mutex mutex_;                       ///< Guards `hash_keys_`.
  std::map<JobId, RowHashKey> hash_keys_;  ///< A cache.
};

}  // namespace dfamin
