#include "records/record_offer.h"

namespace dfamin {
namespace {

constexpr std::size_t kHeaderBytes = 96;
constexpr std::size_t kEntryOverheadBytes = 24;

}  // namespace

std::size_t estimate_size(const StoredJob& job) {
  std::size_t size = kHeaderBytes + job.header.name.size();
  for (const auto& [key, entry] : job.entries) size += kEntryOverheadBytes + key.size() + entry.value.size();
  return size;
}

std::size_t estimate_size(const RecordChange& change) {
  if (const auto* job_change = std::get_if<JobChange>(&change)) return estimate_size(job_change->job);
  return encode_message(change).size();
}

std::vector<JobId> merge_offer(const RecordOffer& offer, RecordSet& records, RecordChanges& changes) {
  if (offer.placement) records.merge_placement(*offer.placement, changes);
  if (offer.cluster_record) records.merge_cluster_record(*offer.cluster_record, changes);
  std::vector<JobId> changed_ids;
  for (const StoredJob& job : offer.jobs) {
    if (records.merge_job(job, changes)) changed_ids.push_back(job.header.id);
  }
  return changed_ids;
}

}  // namespace dfamin
