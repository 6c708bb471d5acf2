#include "node/inherited_jobs.h"

#include "job/records/job_record.h"

namespace dfamin {

void mark_inherited_jobs(std::vector<StoredJob>& jobs) {
  for (StoredJob& job : jobs) {
    if (job.header.stage >= RecordStage::kEnded) continue;
    std::string& head = job.entries.at(kHeadKey).value;
    auto record = decode_record(head).get<JobRecord>();
    record.may_be_forked = true;
    head = encode_record(record);
  }
}

}  // namespace dfamin
