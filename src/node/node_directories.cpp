#include "node/node_directories.h"

#include <sys/stat.h>

#include "base/pinned_directory.h"
#include "config/node_files.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr auto kCheckInterval = 500ms;
/// The log is asynchronous, and may be blocked for good.
constexpr auto kLogDrainTime = 1s;

/// Whether `configured_path` is missing or leads to another directory. Other errors are faults of the disk.
bool is_replaced(const fs::path& configured_path, const fs::path& pinned_path) {
  struct stat pinned {};
  struct stat current {};
  if (stat(pinned_path.c_str(), &pinned) != 0) return false;
  if (stat(configured_path.c_str(), &current) != 0) return errno == ENOENT;
  return pinned.st_dev != current.st_dev || pinned.st_ino != current.st_ino;
}

[[noreturn]] void exit_after_replacement(const fs::path& path) {
  spdlog::critical("event=data_directory_replaced path={}: the node exits; start it again", path.string());
  std::this_thread::sleep_for(kLogDrainTime);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

NodeDirectories::Directory::Directory(fs::path& path)
    : configured_path(path), pinned_path(pin_directory(path)) {
  path = pinned_path;
}

NodeDirectories::NodeDirectories(NodeConfig& config)
    : lock_(lock_node_directories(config)),
      data_directory_(config.data_directory),
      runtime_directory_(config.runtime_directory),
      check_task_("checking the directories", kCheckInterval, [this] { check_directories(); }) {}

void NodeDirectories::check_directories() const {
  if (is_replaced(data_directory_.configured_path, data_directory_.pinned_path))
    exit_after_replacement(data_directory_.configured_path);
  // A node can work without a runtime directory, but a new one would let a second process start.
  if (is_replaced(runtime_directory_.configured_path, runtime_directory_.pinned_path) &&
      fs::exists(runtime_directory_.configured_path))
    exit_after_replacement(runtime_directory_.configured_path);
}

}  // namespace dfamin
