// The calls between `cluster recover` and the nodes. See RebuildService.
#pragma once

#include <set>

#include "config/generation.h"
#include "config/node_config.h"

namespace dfamin {

inline constexpr MethodId kRebuildStatusMethod = 220;  ///< Empty request to RebuildStatus.
inline constexpr MethodId kStartRebuildMethod = 221;   ///< RebuildRequest to an optional RebuildError.
inline constexpr MethodId kStoreQueryMethod = 222;     ///< StoreQuery to StoreReport.
/// Like kRebuildStatusMethod, and states that no reboot has hidden a rollback of the node's record store.
inline constexpr MethodId kConfirmDiskMethod = 224;

/// Idempotent, so its sender repeats it until it gets an error or sees a later generation.
struct RebuildRequest {
  std::uint64_t id = 0;
  Generation generation;  ///< The request is fulfilled by any later one.
  std::vector<NodeAddress> nodes;
  /// How long to wait for more nodes, before the rebuild is refused or accepts a loss.
  std::chrono::seconds wait_time{};
  bool accepts_data_loss = false;
  bool no_disk_rollback = false;
  bool is_automatic = false;      ///< See RebuildOptions.
  std::set<NodeId> silent_nodes;  ///< They have just missed a call, so they count as silent without another.
};

struct RebuildError {
  std::string message;
  bool is_local = false;  ///< Another node may succeed.
};

struct RebuildStatus {
  Generation generation;      ///< Of the etcd that the node uses, or waits for.
  bool is_published = false;  ///< The node has stored a completed publication of that generation.
  bool is_member = false;     ///< By the node's own store.
  bool is_rebuilding = false;
};

}  // namespace dfamin
