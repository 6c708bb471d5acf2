// What a Rebuild asks of the record store of each node.
#pragma once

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
};

/// `disk` is the verdict of the store's seal. Throws the errors of `store`.
StoreReport answer_store_query(RecordStore& store, const StoreQuery& query, std::uint64_t incarnation,
                               DiskState disk);

}  // namespace dfamin
