#pragma once

#include "base/file.h"
#include "base/periodic_task.h"
#include "config/node_config.h"

namespace dfamin {

/// Binds a node process to the data and runtime directories that it has found at its start, so that it never
/// touches others that replace them, as by a late mount. The process exits after such a replacement: its
/// records, its etcd member and its lock are in the earlier directories.
class NodeDirectories {
 public:
  /// Creates and locks the directories of `config`, and replaces their paths there by those of pin_directory.
  explicit NodeDirectories(NodeConfig& config);

 private:
  struct Directory {
    /// Replaces `path` by `pinned_path`.
    explicit Directory(std::filesystem::path& path);

    const std::filesystem::path configured_path;
    const std::filesystem::path pinned_path;
  };

  void check_directories() const;

  const File lock_;
  const Directory data_directory_;
  const Directory runtime_directory_;
  PeriodicTask check_task_;
};

}  // namespace dfamin
