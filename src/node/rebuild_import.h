#pragma once

#include "etcd/client/etcd_client.h"
#include "records/rebuild.h"

namespace dfamin {

/// Writes `records` to a new `etcd`, and makes `version` that of the cluster. Throws RebuildRefusedError if
/// the records are of a newer version, and UnavailableError.
void import_records(EtcdClient& etcd, const RebuiltRecords& records, const std::string& version);

}  // namespace dfamin
