#pragma once

#include <boost/asio/thread_pool.hpp>

#include "storage/storage_node.h"

namespace dfamin::storage {

/// Serves each WideCopyRequest in turn, at the rate of repair. It reads a segment once for all nodes that
/// lack a fragment of it, whereas each of them would have to read it to rebuild its own.
class WideCopyWriter {
 public:
  explicit WideCopyWriter(StorageNode& node);
  ~WideCopyWriter();

 private:
  StorageNode& node_;
  Session session_;
  TransferThrottle throttle_{node_};
  boost::asio::thread_pool pool_{1};
};

}  // namespace dfamin::storage
