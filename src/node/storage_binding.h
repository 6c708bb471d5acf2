// What the storage service needs to know from etcd, the membership and the job records.
#pragma once

#include "job/node_context.h"

namespace dfamin {

/// Reads the mirror, and writes to etcd. Only a published value is loaded, and a swap waits for that.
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

}  // namespace dfamin
