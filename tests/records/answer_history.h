#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "tests/records/simulated_etcd.h"

namespace dfamin {

class ProtocolViolation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

/// The most that clients have learned about each job. A deletion of fragments counts as an answer.
class AnswerHistory {
 public:
  const std::map<JobId, StoredJob>& get_jobs() const { return jobs_; }

  /// Throws ProtocolViolation if an earlier answer has another end.
  void add_answer(const StoredJob& answer) {
    StoredJob& known = jobs_.try_emplace(answer.header.id, answer).first->second;
    if (known.header.end_id != 0 && answer.header.end_id != 0 && known.header.end_id != answer.header.end_id)
      throw ProtocolViolation(fmt::format("job {} has two ends", answer.header.id));
    if (answer.header.stage > known.header.stage) {
      known.header.stage = answer.header.stage;
      known.header.end_id = std::max(known.header.end_id, answer.header.end_id);
    }
    for (const auto& [key, entry] : answer.entries)
      known.entries[key].value = std::max(known.entries[key].value, entry.value);
  }

  /// Throws ProtocolViolation if `job` lacks anything of the answers. The values of an entry only increase.
  void require_included(const StoredJob& job) const {
    const auto known = jobs_.find(job.header.id);
    if (known == jobs_.end() || job.header.stage == RecordStage::kDeleted) return;
    const JobHeader& header = known->second.header;
    if (job.header.stage < header.stage || (header.end_id != 0 && header.end_id != job.header.end_id))
      throw ProtocolViolation(fmt::format("the stage or end of job {} is taken back", header.id));
    for (const auto& [key, entry] : known->second.entries) {
      if (!job.entries.contains(key) || job.entries.at(key).value < entry.value)
        throw ProtocolViolation(fmt::format("the entry {} of job {} is taken back", key, header.id));
    }
  }

  /// Throws ProtocolViolation unless `etcd` has all answers.
  void require_included(const SimulatedEtcd& etcd) const {
    for (const auto& [job_id, known] : jobs_) {
      const StoredJob* job = etcd.find_job(job_id);
      if (job == nullptr && !etcd.tombstones.contains(job_id))
        throw ProtocolViolation(fmt::format("job {} is lost", job_id));
      if (job != nullptr) require_included(*job);
    }
  }

 private:
  std::map<JobId, StoredJob> jobs_;
};

}  // namespace dfamin
