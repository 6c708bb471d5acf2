// What a Rebuild asks of the record store of each node.
#pragma once

#include <limits>

#include "config/disk_state.h"
#include "records/record_store.h"

namespace dfamin {

struct StoreQuery {
  enum Kind : std::uint8_t { kReport, kPromise, kClusterRecords, kJobs };
  Kind kind = kReport;
  Generation generation;   ///< For kPromise.
  JobId first_job_id = 0;  ///< For kJobs.
};

struct StoreReport {
  std::uint64_t incarnation = 0;  ///< Of the node's process.
  DiskState disk = DiskState::kEmpty;
  StoreState state;
  std::uint64_t digest = 0;
  MemberList members;
  std::size_t job_count = 0;  ///< Includes the tombstones.
  RecordOffer records;  ///< The placement and the cluster record for kClusterRecords, or a page for kJobs.
  std::optional<JobId> next_job_id;  ///< Of the next page.
  /// Of the nodes that the records or the configuration name. The caller of answer_store_query sets it.
  NodeId highest_node_id = std::numeric_limits<NodeId>::max();
};

/// `disk` is the verdict of the store's seal. Throws the errors of `store`.
StoreReport answer_store_query(RecordStore& store, const StoreQuery& query, std::uint64_t incarnation,
                               DiskState disk);

}  // namespace dfamin
