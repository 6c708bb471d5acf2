// What the storage service needs to know from etcd, the membership and the job records.
#pragma once

#include "job/node_context.h"

namespace dfamin {

/// Reads the mirror, and writes to etcd.
class EtcdPlacementRegister : public PlacementRegister {
 public:
  explicit EtcdPlacementRegister(Membership& membership) : membership_(membership) {}

  Snapshot load_value() override;
  bool compare_and_swap(std::int64_t expected_version, const std::string& value) override;

 private:
  Membership& membership_;
};

StorageOptions make_storage_options(const NodeConfig& config);

std::vector<StorageMember> list_storage_members(const ClusterView& view);

/// `records` are entries under kRecordPrefix, and `tombstones` under kTombstonePrefix.
EndedJobs list_ended_jobs(std::span<const KeyValue> records, std::span<const KeyValue> tombstones);

}  // namespace dfamin
