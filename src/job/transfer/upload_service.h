#pragma once

#include "api/job_service.h"
#include "job/transfer/receipt_log.h"

namespace dfamin {

/// The node's side of the upload protocol. JobService has the contracts. Thread-safe.
class UploadService {
 public:
  explicit UploadService(const NodeContext& node) : node_(node), receipt_log_(node) {}

  UploadSession begin_upload(const std::string& name, const PartRange& part);
  SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                               std::uint64_t checksum, Bytes segment);
  void finish_parts(const std::string& name, JobId job_id, std::span<const FinishedPart> parts);

 private:
  UploadSession open_session(const std::string& name, const PartRange& part);
  RowHashKey get_hash_key(const std::string& name, JobId job_id);
  /// Returns false if another request has changed the job or invalidated `neighbors_are_current`.
  bool try_record_parts(const Job& job, std::span<const FinishedPart> parts,
                        const Compare& neighbors_are_current) const;

  NodeContext node_;
  ReceiptLog receipt_log_;
  std::mutex mutex_;                       ///< Guards `hash_keys_`.
  std::map<JobId, RowHashKey> hash_keys_;  ///< A cache.
};

/// Deletes the uploading jobs that had no upload request for `node.config.upload_expiry`.
void expire_uploads(const NodeContext& node);

}  // namespace dfamin
