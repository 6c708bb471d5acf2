#pragma once

#include "job/records/job_table.h"

namespace dfamin {

/// Makes `update`, which starts an epoch, fail if any epoch has started since `snapshot_revision`, at which
/// the caller saw its nodes in no other one. So no two epochs share a node, even if a write is applied late.
inline void fence_epoch_start(JobUpdate& update, Revision snapshot_revision) {
  const std::string key = "job/latest-epoch";
  update.conditions.push_back(compare_no_write_after(key, key + '\0', snapshot_revision));
  update.operations.push_back(make_put(key, encode_record({})));
}

}  // namespace dfamin
