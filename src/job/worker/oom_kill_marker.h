#pragma once

#include <filesystem>
#include <optional>

#include "job/worker/worker_report.h"

namespace dfamin {

/// A file that exists while this node computes in an epoch, and holds the kernel's count of out-of-memory
/// kills. If the next process finds it, and the count has risen, the kernel has probably killed this one.
/// A file that cannot be written or read only loses that evidence. `root` contains proc/.
class OomKillMarker {
 public:
  OomKillMarker(std::filesystem::path file, const OomKill& epoch, const std::filesystem::path& root = "/");
  OomKillMarker(const OomKillMarker&) = delete;
  OomKillMarker& operator=(const OomKillMarker&) = delete;
  ~OomKillMarker();

 private:
  std::filesystem::path file_;
};

/// Removes the marker that a previous process has left in `file`, and returns its epoch if the kernel has
/// killed a process for lack of memory since.
std::optional<OomKill> take_oom_kill(const std::filesystem::path& file,
                                     const std::filesystem::path& root = "/");

}  // namespace dfamin
