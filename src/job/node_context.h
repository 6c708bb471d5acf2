#pragma once

#include "cluster/membership/membership.h"
#include "job/records/job_mirror.h"
#include "storage/storage_service.h"

namespace dfamin {

/// The services of the local node that the classes of this module use. They outlive those classes.
struct NodeContext {
  const NodeConfig& config;
  Transport& transport;
  Membership& membership;
  EtcdClient& etcd;
  StorageService& storage;
  JobMirror& mirror;

  /// A belief: only Coordinator::get_fence proves it.
  bool is_coordinator() const {
    const auto view = membership.get_view();
    return view->coordinator && view->coordinator->node_id == config.address.id && membership.is_connected();
  }
};

}  // namespace dfamin
