#include "records/store_query.h"

#include "records/record_offer.h"

namespace dfamin {

StoreReport answer_store_query(RecordStore& store, const StoreQuery& query) {
  if (query.kind == StoreQuery::kPromise) store.save_promise(query.generation);
  if (query.kind == StoreQuery::kConfirm && query.incarnation == store.get_incarnation())
    store.expect_import(query.generation);
  return store.read_content([&](const StoreContent& content) {
    const RecordSet& records = content.records;
    StoreReport report{store.get_incarnation(), content.state, records.get_digest(), records.get_members(),
                       records.get_jobs().size()};
    if (query.kind == StoreQuery::kClusterRecords)
      report.records = {records.get_placement(), records.get_cluster_record()};
    if (query.kind != StoreQuery::kJobs) return report;
    auto job = records.get_jobs().lower_bound(query.first_job_id);
    for (std::size_t size = 0; job != records.get_jobs().end() && size < kMaxOfferBytes; ++job)
      size += estimate_size(report.records.jobs.emplace_back(job->second));
    if (job != records.get_jobs().end()) report.next_job_id = job->first;
    return report;
  });
}

}  // namespace dfamin
