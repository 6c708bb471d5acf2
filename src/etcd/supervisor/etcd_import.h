#pragma once

#include <functional>

#include "config/etcd_history.h"
#include "etcd/client/etcd_client.h"

namespace dfamin {

/// The content of a new etcd.
struct EtcdImport {
  EtcdHistory history;
  std::function<void(EtcdClient&)> write_records;
};

/// Is called once the new etcd has started, empty, because preparing its content ends the old one.
using ImportSource = std::function<EtcdImport()>;

}  // namespace dfamin
