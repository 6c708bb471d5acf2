// What a Rebuild asks of the record store of each node.
#pragma once

#include <limits>

#include "records/record_store.h"

namespace dfamin {

struct StoreQuery {
  enum Kind : std::uint8_t { kReport, kPromise, kConfirm, kClusterRecords, kJobs };
  Kind kind = kReport;
  Generation generation;          ///< For kPromise and kConfirm.
  JobId first_job_id = 0;         ///< For kJobs.
  std::uint64_t incarnation = 0;  ///< For kConfirm: that of the promise.
};

struct StoreReport {
  std::uint64_t incarnation = 0;  ///< Of the store.
  StoreState state;
  std::uint64_t digest = 0;
  MemberList members;
  std::size_t job_count = 0;  ///< Includes the tombstones.
  RecordOffer records;  ///< The placement and the cluster record for kClusterRecords, or a page for kJobs.
  std::optional<JobId> next_job_id;  ///< Of the next page.
  /// Of the nodes that the records or the configuration name. The caller of answer_store_query sets it.
  NodeId highest_node_id = std::numeric_limits<NodeId>::max();
  NodeId highest_started_id = 0;        ///< Likewise of the registered and the removed nodes in the records.
  std::uint64_t required_id_count = 0;  ///< Likewise; see VoterList::get_required_id_count.
};

/// Throws the errors of `store`.
StoreReport answer_store_query(RecordStore& store, const StoreQuery& query);

}  // namespace dfamin
