// Reads of the parts and receipts of a job, whose number is not bounded by one reply of etcd.
#pragma once

#include <functional>

#include "job/records/job_record.h"

namespace dfamin {

/// Admits the read of up to kMaxCheckedPartCount records, within a share of the process's memory limit.
class PagePermit {
 public:
  /// Throws HttpError 429 if the share stays in use for several seconds.
  PagePermit();
  ~PagePermit();
  PagePermit(const PagePermit&) = delete;
  PagePermit& operator=(const PagePermit&) = delete;
};

/// Receives decoded records in the order of their keys, and returns whether to continue. Must not block.
using RecordVisitor = std::function<bool(nlohmann::json& fields)>;

// Both visit at least the records that exist during the whole call.
void visit_records(EtcdClient& etcd, const std::string& prefix, const RecordVisitor& visit);
/// Visits the parts that end after `first_state`.
void visit_part_records(EtcdClient& etcd, const std::string& name, StateNumber first_state,
                        const RecordVisitor& visit);

}  // namespace dfamin
