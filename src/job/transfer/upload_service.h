#pragma once

#include "api/job_service.h"
#include "job/transfer/input_comparison.h"
#include "job/transfer/receipt_log.h"
#include "job/transfer/request_stores.h"

namespace dfamin {

/// The node's side of the upload protocol. JobService has the contracts. Thread-safe.
class UploadService {
 public:
  UploadService(const NodeContext& node, RequestStores& stores)
      : node_(node), stores_(stores), receipt_log_(node) {}

  PartCheckResult check_parts(const std::string& name, JobId job_id, const PartCheck& check) const;
  UploadSession begin_upload(const std::string& name, const PartRange& part, const BeginOptions& options);
  SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                               std::uint64_t checksum, Bytes segment);
  void finish_parts(const std::string& name, const FinishOptions& options,
                    std::span<const FinishedPart> parts) const;

 private:
  /// By first state.
  using RecordMap = std::map<StateNumber, PartRecord>;

  /// Returns the receipts of earlier uploads of `part`, if their segments are readable.
  std::vector<SegmentReceipt> collect_receipts(const Job& job, const PartRange& part,
                                               bool has_saved_receipts);
  RowHashKey get_hash_key(const Job& job);
  /// Adds those of `parts` that `records` lacks, with durable manifests.
  void assemble_records(const Job& job, const PartList& parts, RecordMap& records) const;
  /// Adds `parts`, which fit one transaction, and the symbol names, unless other requests add equal ones
  /// first.
  void record_parts(Job job, const PartList& parts, const std::string& symbol_hash) const;

  NodeContext node_;
  RequestStores& stores_;
  ReceiptLog receipt_log_;
  std::mutex mutex_;                       ///< Guards `hash_keys_`.
  std::map<JobId, RowHashKey> hash_keys_;  ///< A cache.
};

}  // namespace dfamin
