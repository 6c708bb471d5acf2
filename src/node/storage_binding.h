// What the storage service needs to know from etcd, the membership and the job records.
#pragma once

#include "job/node_context.h"

namespace dfamin {

class EtcdPlacementRegister : public PlacementRegister {
 public:
  explicit EtcdPlacementRegister(EtcdClient& etcd) : etcd_(etcd) {}

  Snapshot load_value() override;
  bool compare_and_swap(std::int64_t expected_version, const std::string& value) override;

 private:
  EtcdClient& etcd_;
};

std::vector<StorageMember> list_storage_members(const ClusterView& view);

/// An unfinished job keeps all its segments, a complete one its result, and any other none.
/// Does not use the mirror, because a watch event that etcd dropped would delete a job's data.
LiveGroups fetch_live_groups(EtcdClient& etcd);

}  // namespace dfamin
