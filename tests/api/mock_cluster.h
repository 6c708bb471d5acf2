#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "api/client_config.h"
#include "config/credentials.h"
#include "config/node_config.h"
#include "server/api_server.h"

namespace dfamin {

class MockJobService : public JobService {
 public:
  MockJobService();
  ~MockJobService() override;

  MOCK_METHOD(nlohmann::json, create_job, (const std::string&, JobId, std::optional<JobId>), (override));
  MOCK_METHOD(PartCheckResult, check_parts, (const std::string&, JobId, const PartCheck&), (override));
  MOCK_METHOD(void, store_symbols, (const std::string&, JobId, const JobSymbols&), (override));
  MOCK_METHOD(JobSymbols, get_symbols, (const std::string&, JobId), (override));
  MOCK_METHOD(UploadSession, begin_upload, (const std::string&, const PartRange&, JobId), (override));
  MOCK_METHOD(SegmentReceipt, store_segment,
              (const std::string&, JobId, const PartRange&, std::uint64_t, Bytes), (override));
  MOCK_METHOD(void, finish_parts, (const std::string&, const FinishOptions&, std::span<const FinishedPart>),
              (override));
  MOCK_METHOD(std::vector<PartRange>, list_parts, (const std::string&, StateNumber, std::size_t), (override));
  MOCK_METHOD(void, record_refusal, (const std::string&, JobId, const Refusal&), (override));
  MOCK_METHOD(nlohmann::json, submit_job, (const std::string&, const SubmitOptions&), (override));
  MOCK_METHOD(nlohmann::json, get_status, (const std::string&), (override));
  MOCK_METHOD(nlohmann::json, wait_for_status, (const std::string&, std::int64_t, std::chrono::milliseconds),
              (override));
  MOCK_METHOD(nlohmann::json, list_jobs, (), (override));
  MOCK_METHOD(nlohmann::json, cancel_job, (const std::string&, JobId), (override));
  MOCK_METHOD(void, delete_fragments, (JobId), (override));
  MOCK_METHOD(void, delete_job, (const std::string&, JobId), (override));
  MOCK_METHOD(std::vector<ResultPiece>, read_result,
              (const std::string&, JobId, ResultDataset, StateNumber, StateNumber, PieceVersion), (override));
  MOCK_METHOD(nlohmann::json, get_cluster_status, (), (override));
  MOCK_METHOD(std::vector<MetricSample>, collect_metrics, (), (override));
  MOCK_METHOD(bool, is_coordinator, (), (const, override));
};

/// Real servers on loopback ports, each over a mock service.
class MockCluster {
 public:
  explicit MockCluster(std::size_t node_count);

  MockJobService& get_service(std::size_t node) { return services_.at(node); }
  const ClientConfig& get_config() const { return config_; }

 private:
  ClientConfig config_;
  std::deque<testing::NiceMock<MockJobService>> services_;
  AccessControl access_{{}};
  std::deque<ApiServer> servers_;
};

}  // namespace dfamin
