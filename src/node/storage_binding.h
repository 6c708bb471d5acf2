// What the storage service needs to know from etcd, the membership and the job records.
#pragma once

#include "job/publication/write_barrier.h"

namespace dfamin {

/// Reads the mirror, and writes to etcd. Only a published value is loaded, and a swap waits for that.
class EtcdPlacementRegister : public PlacementRegister {
 public:
  EtcdPlacementRegister(Membership& membership, WriteBarrier& write_barrier)
      : membership_(membership), write_barrier_(write_barrier) {}

  Snapshot load_value() override;
  bool compare_and_swap(std::int64_t expected_version, const std::string& value) override;

 private:
  Membership& membership_;
  WriteBarrier& write_barrier_;
};

StorageOptions make_storage_options(const NodeConfig& config);

/// Returns the argument of StorageService::set_former_placements.
std::map<std::uint64_t, std::string> list_former_placements(const MirrorSnapshot& mirror);

std::vector<StorageMember> list_storage_members(const ClusterView& view);

}  // namespace dfamin
