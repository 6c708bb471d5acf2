#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "api/job_service.h"
#include "job/transfer/request_stores.h"

namespace dfamin {

/// Serves downloads. Caches the index segments that recent requests needed. Thread-safe.
class ResultReader {
 public:
  ResultReader(const NodeContext& node, RequestStores& stores) : node_(node), stores_(stores) {}

  /// JobService has the contract.
  std::vector<ResultPiece> read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                       StateNumber first_state, StateNumber end_state, PieceVersion version);

 private:
  class PieceIndex;
  struct CacheEntry {
    JobId job_id;
    ResultDataset dataset;
    std::shared_ptr<PieceIndex> index;
  };

  Job read_complete_job(const std::string& name, JobId job_id);
  std::shared_ptr<PieceIndex> open_index(const Job& job, ResultDataset dataset);

  NodeContext node_;
  RequestStores& stores_;
  std::mutex mutex_;              ///< Guards `cache_`.
  std::deque<CacheEntry> cache_;  ///< Oldest first.
};

}  // namespace dfamin
