#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "base/clock.h"
#include "job/records/job_table.h"
#include "job/transfer/upload_messages.h"

namespace dfamin {

/// Bounds one transaction. A request may exceed it, and still stays within the limits of etcd.
struct WriteBudget {
  bool is_exhausted() const { return operation_count >= 384 || byte_count >= kMaxTransactionBytes / 2; }

  std::size_t operation_count = 0;
  std::size_t byte_count = 0;
};

/// The coordinator's copy of the uploads of one job, for one revision of its record. A request changes it at
/// once, so it must be discarded unless the pending writes are committed. Not thread-safe.
class UploadTable {
 public:
  /// Returns the reads whose results the constructor needs. The first one is of the record.
  static std::vector<Operation> make_reads(const std::string& job_name);

  /// Requires that the job exists. Reads the parts and receipts from `etcd` if `entries` show any.
  UploadTable(EtcdClient& etcd, std::span<const std::vector<KeyValue>> entries);

  const Job& get_job() const { return job_; }
  Clock::time_point get_use_time() const { return use_time_; }

  /// BeginPart writes nothing if the job's activity was written within `activity_interval`.
  UploadReply apply_action(UploadAction action, Clock::duration activity_interval, WriteBudget& budget);

  /// Returns when the oldest unsaved receipt arrived, if there is one.
  std::optional<Clock::time_point> find_oldest_receipt_time() const;
  /// Turns unsaved receipts into pending writes, while `budget` lasts.
  void write_receipts(WriteBudget& budget);

  /// By key. They must be conditional on the record of get_job.
  const std::map<std::string, Operation>& get_pending_writes() const { return pending_writes_; }
  void clear_pending_writes() { pending_writes_.clear(); }

 private:
  struct ReceiptBatch {
    PartRange part;
    Clock::time_point arrival_time;
    std::vector<SegmentReceipt> receipts;
  };

  UploadReply find_parts(const FindParts& query) const;
  UploadReply begin_part(const PartRange& part, Clock::duration activity_interval, WriteBudget& budget);
  void add_receipt(AddReceipt addition);
  void add_symbols(const AddSymbols& symbols, WriteBudget& budget);
  UploadOutcome add_parts(AddParts addition, WriteBudget& budget);
  UploadOutcome replace_part(PartRecord part, WriteBudget& budget);
  void insert_part(PartRecord part);
  /// Returns the first part that overlaps `range`, or null.
  const PartRecord* find_overlap(const PartRange& range) const;
  bool has_symbols(const std::string& hash) const;
  void add_write(Operation operation, WriteBudget& budget);
  void write_activity(WriteBudget& budget);

  Job job_;
  JobKeys keys_;
  absl::btree_map<StateNumber, PartRecord> parts_;  ///< By end state.
  std::string result_digest_;                       ///< Of those `parts_` that have one.
  std::set<std::string> added_symbol_hashes_;
  std::set<StateNumber> saved_receipt_states_;  ///< The first states of the parts with receipts in etcd.
  std::list<ReceiptBatch> unsaved_receipts_;    ///< Oldest first.
  std::map<std::string, Operation> pending_writes_;
  std::optional<Clock::time_point> activity_time_;  ///< Of the last write of the activity.
  Clock::time_point use_time_ = Clock::now();
};

}  // namespace dfamin
