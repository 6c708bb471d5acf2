// The operations of JobService, over HTTPS, on whichever node answers.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "api/job_service.h"

namespace dfamin {

struct ClientConfig;
class FailoverTransport;

struct RetryPolicy {
  /// A request throws UnavailableError if it still fails this long after its first failure, but not before
  /// it has tried every node, or 16 of them.
  std::chrono::milliseconds timeout = std::chrono::minutes(1);
  /// If set, is called with the cause whenever a request pauses because several nodes in a row failed.
  std::function<void(const std::string& cause)> report_outage;
};

/// Thread-safe. Each call has the contract and the exceptions of its namesake in JobService, and is repeated
/// on other nodes while nodes are unreachable, silent or without a quorum.
class ApiClient {
 public:
  explicit ApiClient(const ClientConfig& config, RetryPolicy policy = {});
  ~ApiClient();

  /// Returns 0 if `name` is free.
  JobId find_job_id(const std::string& name);
  /// Names the job that it replaces, so that a delayed copy of its request cannot replace a later one.
  void create_job(const std::string& name, JobId job_id);
  PartCheckResult check_parts(const std::string& name, JobId job_id, const PartCheck& check);
  UploadSession begin_upload(const std::string& name, const PartRange& part, JobId job_id);
  SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                               std::uint64_t checksum, ByteSpan segment);
  void store_symbols(const std::string& name, JobId job_id, const JobSymbols& symbols);
  JobSymbols get_symbols(const std::string& name, JobId job_id);
  void finish_parts(const std::string& name, const FinishOptions& options,
                    const std::vector<FinishedPart>& parts);
  /// Fetches all pages.
  std::vector<PartRange> list_parts(const std::string& name);
  void record_refusal(const std::string& name, JobId job_id, const Refusal& refusal);
  nlohmann::json submit_job(const std::string& name, const SubmitOptions& options);
  nlohmann::json get_status(const std::string& name);
  nlohmann::json wait_for_status(const std::string& name, std::int64_t revision,
                                 std::chrono::milliseconds timeout);
  nlohmann::json list_jobs();
  nlohmann::json cancel_job(const std::string& name, JobId job_id);
  void delete_job(const std::string& name, JobId job_id);
  void delete_fragments(JobId job_id);
  std::vector<ResultPiece> read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                       StateNumber first_state, StateNumber end_state);
  nlohmann::json get_cluster_status();

  /// Makes the running calls and all later ones throw AbortedError.
  void abort_requests();

 private:
  std::unique_ptr<FailoverTransport> transport_;
};

}  // namespace dfamin
