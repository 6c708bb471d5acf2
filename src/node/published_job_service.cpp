#include "node/published_job_service.h"

#include <fmt/core.h>

#include "api/job_name.h"
#include "api/protocol.h"

namespace dfamin {
namespace {

using nlohmann::json;

/// Each further attempt needs another concurrent change of the job's stage, or another adoption.
constexpr int kMaxAttemptCount = 5;
constexpr const char* kRestorationMessage = "the records of the jobs are being restored in etcd";

/// Such an answer comes from a linearizable read that two etcd members have confirmed.
template <typename Answer>
std::optional<Claim> make_claim(const Answer& /*answer*/) {
  return std::nullopt;
}

std::optional<Claim> make_claim(const json& status) {
  const std::string state = status.at("state");
  const bool has_ended = state == "complete" || state == "failed" || state == "cancelled";
  const RecordStage unfinished_stage = state == "uploading" ? RecordStage::kUploading : RecordStage::kSealed;
  const RecordStage stage = has_ended ? RecordStage::kEnded : unfinished_stage;
  return Claim{status.at("job_id"), stage, stage, status.at("revision").get<Revision>(), state == "queued"};
}

std::optional<Claim> make_claim(const PartCheckResult& result) {
  if (result.job_id == 0) return Claim{};
  return result.is_sealed ? Claim{result.job_id, RecordStage::kSealed}
                          : Claim{result.job_id, RecordStage::kUploading, RecordStage::kUploading};
}

std::optional<Claim> make_claim(const UploadSession& session) {
  return Claim{session.job_id, RecordStage::kUploading,
               session.is_stored ? RecordStage::kEnded : RecordStage::kUploading};
}

/// Whether `status` is of the sealed job that `accepted` shows.
bool has_same_submission(const json& status, const json& accepted) {
  return status.at("state") != "uploading" &&
         std::ranges::all_of(std::array{"job_id", "input_digest", "priority"},
                             [&](const char* field) { return status.at(field) == accepted.at(field); });
}

struct Outcome {
  std::optional<Claim> claim;
  std::exception_ptr refusal;  ///< An error that depends on the job's records.
  bool is_not_found = false;
};

using ClaimingOperation = std::function<std::optional<Claim>()>;

Outcome run_operation(const ClaimingOperation& operation) try {
  return {operation()};
} catch (const JobNotFoundError&) {
  return {.refusal = std::current_exception(), .is_not_found = true};
} catch (const InvalidInputError&) {
  return {.refusal = std::current_exception()};
} catch (const JobRefusedError&) {
  return {.refusal = std::current_exception()};
}

class PublishedJobService : public JobService {
 public:
  PublishedJobService(std::unique_ptr<JobService> service, const NodeContext& node,
                      PublicationClient& publications)
      : service_(std::move(service)), node_(node), publications_(publications) {}

  json create_job(const std::string& name, JobId job_id, std::optional<JobId> replaced_job_id) override {
    validate_job_name(name);
    // If etcd has lost the job's seal, that must be adopted first.
    if (node_.membership.is_connected()) publications_.await_publication({{name}});
    return get_published_answer(name, [&] { return service_->create_job(name, job_id, replaced_job_id); });
  }

  PartCheckResult check_parts(const std::string& name, JobId job_id, const PartCheck& check) override {
    PartCheckResult result;
    const auto operation = [&] { return make_claim(result = service_->check_parts(name, job_id, check)); };
    const auto shows_only_head = [&] {
      return !result.is_sealed && result.part_count == 0 && result.symbol_hash.empty() &&
             result.conflict.empty();
    };
    run_until_published(name, operation, Access::kOther, shows_only_head);
    return result;
  }

  UploadSession begin_upload(const std::string& name, const PartRange& part, JobId job_id) override {
    if (job_id == 0) adopt_before_creation(name);
    UploadSession session;
    const auto operation = [&] { return make_claim(session = service_->begin_upload(name, part, job_id)); };
    run_until_published(name, operation, Access::kOther, [&] { return !session.is_stored; });
    return session;
  }

  SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                               std::uint64_t checksum, Bytes segment) override {
    return transfer_segment(
        name, [&] { return service_->store_segment(name, job_id, part, checksum, std::move(segment)); });
  }

  void store_symbols(const std::string& name, JobId job_id, const JobSymbols& symbols) override {
    run_published_operation(name, [&] { service_->store_symbols(name, job_id, symbols); });
  }

  JobSymbols get_symbols(const std::string& name, JobId job_id) override {
    return get_published_answer(name, [&] { return service_->get_symbols(name, job_id); });
  }

  void finish_parts(const std::string& name, const FinishOptions& options,
                    std::span<const FinishedPart> parts) override {
    run_published_operation(name, [&] { service_->finish_parts(name, options, parts); });
  }

  std::vector<PartRange> list_parts(const std::string& name, StateNumber first_state,
                                    std::size_t limit) override {
    return get_published_answer(name, [&] { return service_->list_parts(name, first_state, limit); });
  }

  void record_refusal(const std::string& name, JobId job_id, const Refusal& refusal) override {
    if (job_id == 0) adopt_before_creation(name);
    run_published_operation(name, [&] { service_->record_refusal(name, job_id, refusal); });
  }

  json submit_job(const std::string& name, const SubmitOptions& options) override {
    json accepted;
    return get_published_answer(name, [&] {
      // If the job has refused another input since the seal, it may refuse a repetition of the submission.
      if (!accepted.is_null()) {
        json status = service_->get_status(name);
        if (has_same_submission(status, accepted)) return status;
      }
      return accepted = service_->submit_job(name, options);
    });
  }

  json get_status(const std::string& name) override {
    return get_published_answer(
        name, [&] { return service_->get_status(name); }, Access::kStatus);
  }

  json wait_for_status(const std::string& name, std::int64_t revision,
                       std::chrono::milliseconds timeout) override {
    return get_published_answer(
        name, [&] { return service_->wait_for_status(name, revision, std::exchange(timeout, {})); },
        Access::kStatus);
  }

  json list_jobs() override {
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      const Revision known_revision = publications_.get_known_revision();
      json statuses = service_->list_jobs();
      PublicationDemand demand{.compares_all_jobs = true};
      for (const json& status : statuses) {
        if (status.at("state") == "running" || status.at("state") == "stalled")
          demand.job_names.push_back(status.at("name"));
      }
      if (publications_.await_publication(std::move(demand)).restoration_revision <= known_revision)
        return statuses;
    }
    throw UnavailableError(kRestorationMessage);
  }

  json cancel_job(const std::string& name, JobId job_id) override {
    return get_published_answer(name, [&] { return service_->cancel_job(name, job_id); });
  }

  void delete_job(const std::string& name, JobId job_id) override {
    run_published_operation(name, [&] { service_->delete_job(name, job_id); });
  }

  void delete_fragments(JobId job_id) override {
    // If the job can be adopted, it gets its record first, and so keeps its fragments.
    publications_.await_publication({.compares_all_jobs = true});
    service_->delete_fragments(job_id);
    publications_.await_publication({.compares_all_jobs = true});
  }

  std::vector<ResultPiece> read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                       StateNumber first_state, StateNumber end_state,
                                       PieceVersion version) override {
    return transfer_segment(
        name, [&] { return service_->read_result(name, job_id, dataset, first_state, end_state, version); });
  }

  json get_cluster_status() override {
    json status = service_->get_cluster_status();
    if (node_.membership.is_connected()) {
      for (const std::string& problem : publications_.fetch_problems()) status["problems"].push_back(problem);
    }
    return status;
  }

  std::vector<MetricSample> collect_metrics() override { return service_->collect_metrics(); }
  bool is_coordinator() const override { return service_->is_coordinator(); }

 private:
  enum class Access : std::uint8_t { kStatus, kOther };

  template <typename Operation>
  std::invoke_result_t<Operation> get_published_answer(const std::string& name, const Operation& operation,
                                                       Access access = Access::kOther) {
    std::invoke_result_t<Operation> answer{};
    run_until_published(
        name, [&] { return make_claim(answer = operation()); }, access);
    return answer;
  }

  void run_published_operation(const std::string& name, const std::function<void()>& operation) {
    const auto run_without_claim = [&] {
      operation();
      return std::nullopt;
    };
    run_until_published(name, run_without_claim, Access::kOther);
  }

  /// Calls `operation`, which must be idempotent, and then publishes the job. Repeats both if the answer is
  /// older than the first publication, or if a publication has adopted records that etcd had lost.
  /// If `shows_only_head` holds for the answer, the job need not be read once its head is published.
  void run_until_published(const std::string& name, const ClaimingOperation& operation, Access access,
                           const std::function<bool()>& shows_only_head = {}) {
    validate_job_name(name);
    PublicationResult first_result;
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      const Revision known_revision = publications_.get_known_revision();
      auto [claim, refusal, is_not_found] = run_operation(operation);
      if (access == Access::kStatus && is_not_found) claim = Claim{};
      PublicationDemand demand{{name}};
      if (attempt == 0 && !refusal && shows_only_head && shows_only_head())
        demand = make_head_demand(name, claim->job_id);
      if (access == Access::kStatus && !refusal) {
        if (attempt == 0) {
          demand.sufficient_head_revision = find_sufficient_head_revision(name, *claim);
        } else if (claim->has_same_job(first_result) &&
                   claim->status_revision == claim->get_required_revision(first_result)) {
          return;
        }
      }
      const PublicationResult result = publications_.await_publication(std::move(demand));
      if (attempt == 0) first_result = result;
      if (is_answer_published(claim, known_revision, first_result, result)) {
        if (refusal) std::rethrow_exception(refusal);
        return;
      }
      // Some answers come from the mirror, and would otherwise be repeated unchanged.
      node_.mirror.wait_for_revision(result.latest_change_revision);
    }
    throw UnavailableError(fmt::format("etcd and the members disagree about job {}", name));
  }

  /// A refusal ends the client's command, so only that waits. `operation` is called once.
  template <typename Operation>
  std::invoke_result_t<Operation> transfer_segment(const std::string& name, const Operation& operation) {
    validate_job_name(name);
    const Revision known_revision = publications_.get_known_revision();
    std::invoke_result_t<Operation> answer{};
    const Outcome outcome = run_operation([&] {
      answer = operation();
      return std::nullopt;
    });
    if (!outcome.refusal) return answer;
    if (publications_.await_publication({{name}}).restoration_revision > known_revision)
      throw UnavailableError(kRestorationMessage);
    std::rethrow_exception(outcome.refusal);
  }

  /// The progress of a queued or ended job is constant, so its head tells whether it is published.
  Revision find_sufficient_head_revision(const std::string& name, const Claim& claim) const {
    const auto snapshot = node_.mirror.get_snapshot();
    const Job* job = snapshot->find_job(name);
    if (job == nullptr || job->id != claim.job_id) return 0;
    const bool is_constant = claim.is_queued
                                 ? job->record.state == JobState::kQueued
                                 : claim.min_stage == RecordStage::kEnded && job->record.has_ended();
    return is_constant ? job->revision : 0;
  }

  /// For an answer that shows only that the job has `job_id` and is uploading, or for 0 that there is none.
  PublicationDemand make_head_demand(const std::string& name, JobId job_id) const {
    if (job_id == 0) return {{name}, kAbsentHeadRevision};
    const auto snapshot = node_.mirror.get_snapshot();
    const Job* job = snapshot->find_job(name);
    return {{name}, job != nullptr && job->id == job_id ? job->revision : 0};
  }

  /// If etcd has lost a job, its adoption must come first: a new job would take its name and its other keys.
  void adopt_before_creation(const std::string& name) {
    validate_job_name(name);
    if (node_.membership.is_connected() && node_.mirror.get_snapshot()->find_job(name) == nullptr)
      publications_.await_publication(make_head_demand(name, 0));
  }

  const std::unique_ptr<JobService> service_;
  const NodeContext node_;
  PublicationClient& publications_;
};

}  // namespace

std::unique_ptr<JobService> create_published_job_service(std::unique_ptr<JobService> service,
                                                         const NodeContext& node,
                                                         PublicationClient& publications) {
  return std::make_unique<PublishedJobService>(std::move(service), node, publications);
}

}  // namespace dfamin
